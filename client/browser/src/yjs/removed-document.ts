import * as Y from "yjs";
import type { GemlogClient } from "../client.js";
import { hasCode } from "../errors.js";
import { addAbortListener } from "../timing.js";
import type { Context } from "./context.js";
import { DocumentSync } from "./document-sync.js";
import { SaveProgress } from "./save-progress.js";
import type { QueuedUpdate } from "./update-queue.js";

/** Where a document's provider has saved it. */
export type Destination = Pick<
  Context,
  "client" | "log" | "binding" | "source"
>;

/**
 * Saves a copy of a subdocument that was removed with unsaved changes. A move to a parent that this
 * editor has not loaded is indistinguishable from a deletion. It also saves what a destroyed provider left.
 */
export class RemovedDocument {
  /** Whether a new instance of the subdocument has taken over the changes. */
  returned = false;
  private readonly progress = new SaveProgress();
  private readonly doc: Y.Doc;
  private connection?: { controller: AbortController; sync: DocumentSync };
  /** Why there is no connection. */
  private stopError?: Error;
  /** Takes precedence over `progress`, which a page that was already received can still change. */
  private discarded = false;

  /**
   * `destination` is an error if the log is unknown. If the removal is `local`, changes that cannot
   * be saved are discarded, as a deletion of refused content in any document discards it.
   */
  constructor(
    original: Y.Doc,
    private readonly queuedUpdates: QueuedUpdate[],
    private destination: Destination | Error,
    private readonly local: boolean,
    private readonly onChange: () => void,
  ) {
    this.doc = new Y.Doc({ gc: original.gc, gcFilter: original.gcFilter });
    this.doc.transact((transaction) => {
      Y.applyUpdate(this.doc, Y.encodeStateAsUpdate(original));
      transaction.local = true; // Prevents Yjs's cleanup of format marks, which `queuedUpdates` lack.
    });
    this.progress.recordChange();
    this.connect();
  }

  hasUnsavedChanges(): boolean {
    return !this.discarded && this.progress.hasUnsavedChanges();
  }

  /** Whether the log has the changes. */
  isSaved(): boolean {
    return !this.discarded && !this.progress.hasUnsavedChanges();
  }

  findError(): Error | undefined {
    if (this.stopError || this.destination instanceof Error) {
      return this.stopError;
    }
    const { state, error } = this.destination.client.getStatus();
    return state === "offline" ? error : this.connection?.sync.getError();
  }

  /** Also resolves after `recordReturn`. Fails instead of waiting for a log that refuses the changes. */
  async flushDocument(): Promise<void> {
    if (this.stopError) {
      throw this.stopError;
    }
    await this.progress.waitUntilSaved();
  }

  /** Resumes with `next` if this document was being saved through `previous`, and that is closed. */
  replaceClient(previous: GemlogClient, next: GemlogClient): void {
    if (
      !(this.destination instanceof Error) &&
      this.destination.client === previous &&
      this.stopError &&
      this.hasUnsavedChanges()
    ) {
      this.destination = { ...this.destination, client: next };
      this.connect();
    }
  }

  recordReturn(): void {
    this.returned = true;
    this.discardChanges();
  }

  private discardChanges(): void {
    this.discarded = true;
    this.disconnect();
    this.progress.recordSave(this.progress.version);
    this.onChange();
  }

  stopSaving(error: Error): void {
    this.stopError = error;
    this.progress.rejectWaiters(error);
    if (this.local) {
      this.discardChanges();
    } else {
      this.disconnect();
      this.onChange();
    }
  }

  private connect(): void {
    if (this.destination instanceof Error) {
      this.stopSaving(this.destination);
      return;
    }
    const { client } = this.destination;
    const controller = new AbortController();
    const handleChange = () => {
      if (!controller.signal.aborted) {
        this.handleChange(client);
      }
    };
    this.stopError = undefined;
    this.connection = {
      controller,
      sync: new DocumentSync({
        ...this.destination,
        doc: this.doc,
        origin: this,
        progress: this.progress,
        snapshotThresholdBytes: Infinity,
        signal: controller.signal,
        onStateChange: handleChange,
        onFinalError: (error) => this.stopSaving(error),
        onError: () => undefined,
      }),
    };
    this.connection.sync.inheritUpdates(this.queuedUpdates);
    addAbortListener(controller.signal, client.addStatusListener(handleChange));
    handleChange();
  }

  private disconnect(): void {
    this.connection?.controller.abort();
    this.connection = undefined;
  }

  private handleChange(client: GemlogClient): void {
    const status = client.getStatus();
    const error = this.connection?.sync.getError();
    if (!this.hasUnsavedChanges()) {
      this.disconnect();
    } else if (status.state === "closed" && status.error) {
      this.stopSaving(status.error);
    } else if (error && isRefusal(error)) {
      if (this.local) {
        this.discardChanges();
      } else {
        this.progress.rejectWaiters(error);
      }
    }
    this.onChange();
  }
}

/** A quota or a full disk is temporary, and no refusal. */
export function isRefusal(error: Error): boolean {
  return hasCode(
    error,
    "forbidden",
    "too-large",
    "invalid",
    "closed",
    "fenced",
    "sealed",
  );
}
