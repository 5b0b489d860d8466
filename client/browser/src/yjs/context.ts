import type * as Y from "yjs";
import type { GemlogClient } from "../client.js";
import type { SaveProgress } from "./save-progress.js";

/** The delay after a failure that the client does not retry, such as a full disk or a refused token. */
export const RETRY_DELAY_MILLIS = 3000;

/** Tells the log that a document has read from a later one with its name. Empty until the first page. */
export interface LogBinding {
  createdAfter?: number;
}

/** The cluster whose changes a document has restored from IndexedDB, until a server has confirmed it. */
export interface RestoredSource {
  bootstrapId?: string;
}

/** What the parts of one provider share. */
export interface Context {
  client: GemlogClient;
  log: string;
  binding: LogBinding;
  source: RestoredSource;
  doc: Y.Doc;
  /** The origin of the changes that come from the log. */
  origin: unknown;
  progress: SaveProgress;
  snapshotThresholdBytes: number;
  /** Stops the part. */
  signal: AbortSignal;
  onStateChange: () => void;
  /** Reports that the document can never be saved to this log, such as after its delete. It must abort `signal`. */
  onFinalError: (error: Error) => void;
  /** Reports a failure that does not prevent saving. */
  onError: (error: Error) => void;
}
