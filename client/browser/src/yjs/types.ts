import type { Awareness } from "y-protocols/awareness";

export interface ProviderOptions {
  /** The default is a new instance, which the provider destroys with itself. */
  awareness?: Awareness;
  /** Whether to connect at once. The default is true. */
  connect?: boolean;
  /** The minimum size of the updates between two snapshots, in which each counts 400 bytes more. The default is 128 KiB; `Infinity` stores no snapshot. */
  snapshotThresholdBytes?: number;
  /** Whether a browser keeps unsaved changes in IndexedDB. The default is true. */
  persist?: boolean;
  /** For a document from local storage, the `createdAfter` of the provider that loaded it. */
  createdAfter?: number;
}

export type ConnectionStatus = "connecting" | "connected" | "disconnected";

/**
 * `saved` means that the whole document is durable, and `saving` that some of it awaits an
 * acknowledgment or the check of a snapshot. `offline` means that the log is not loaded yet, is
 * unreachable, refuses updates or lacks content.
 */
export type SaveState = "saved" | "saving" | "offline";

export interface ProviderEvents {
  status: (event: { status: ConnectionStatus }) => void;
  sync: (synced: boolean) => void;
  /** The same as `sync`. */
  synced: (synced: boolean) => void;
  /** `error` is why the state is `offline`. */
  "save-state": (event: { state: SaveState; error?: Error }) => void;
  "connection-error": (error: Error) => void;
  /** A failure that does not prevent saving: of an entry's format, an observer, a snapshot or awareness. */
  error: (error: Error) => void;
}
