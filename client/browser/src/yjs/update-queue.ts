const MAX_QUEUED_UPDATES = 100_000;

export interface QueuedUpdate {
  update: Uint8Array;
  version: number;
}

/** The unacknowledged local updates of a connection. They outlast each read of the log. */
export class UpdateQueue {
  /** Undefined if the next append must come from a comparison of the documents. */
  updates?: QueuedUpdate[] = [];

  addUpdate(update: Uint8Array, version: number): void {
    this.updates?.push({ update, version });
    if (this.updates?.length === MAX_QUEUED_UPDATES) {
      this.updates = undefined;
    }
  }
}
