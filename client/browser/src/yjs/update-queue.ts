export interface QueuedUpdate {
  update: Uint8Array;
  version: number;
}

/** The unacknowledged local updates of a connection. They outlast each read of the log. */
export class UpdateQueue {
  updates: QueuedUpdate[] = [];

  addUpdate(update: Uint8Array, version: number): void {
    this.updates.push({ update, version });
  }
}
