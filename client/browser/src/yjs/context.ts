import type * as Y from "yjs";
import type { GemlogClient } from "../client.js";
import type { SaveProgress } from "./save-progress.js";

/** The delay after a failure that the client does not retry, such as a full disk or a refused token. */
export const RETRY_DELAY_MILLIS = 3000;

/** Tells the log that a document has read from a later one with its name. Empty until the first page. */
export interface LogBinding {
  createdAfter?: number;
}

/** What the parts of one provider share. */
export interface Context {
  client: GemlogClient;
  log: string;
  binding: LogBinding;
  doc: Y.Doc;
  /** The origin of the changes that come from the log. */
  origin: unknown;
  progress: SaveProgress;
  snapshotThresholdBytes: number;
  /** Stops the part. */
  signal: AbortSignal;
  onStateChange: () => void;
  /** Reports that the log was deleted. It must abort `signal`. */
  onDelete: (error: Error) => void;
  /** Reports a failure that does not prevent saving. */
  onError: (error: Error) => void;
}
