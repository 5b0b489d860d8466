import type * as Y from "yjs";
import type { GemlogClient } from "../client.js";
import type { SaveProgress } from "./save-progress.js";

/** The delay after a failure that the client does not retry, such as a full disk or a refused token. */
export const RETRY_DELAY_MILLIS = 3000;

/** What the parts of one provider share. */
export interface Context {
  client: GemlogClient;
  log: string;
  doc: Y.Doc;
  /** The origin of the changes that come from the log. */
  origin: unknown;
  progress: SaveProgress;
  compactionThresholdBytes: number;
  /** Stops the part. */
  signal: AbortSignal;
  onStateChange: () => void;
  /** Reports that the log has lost entries of the document, which will be stored again. */
  onGap: () => void;
  /** Reports a failure that does not prevent saving. */
  onError: (error: Error) => void;
}
