export interface QueuedUpdate {
  update: Uint8Array;
  version: number;
  /** Whether it is never split, because it is one local transaction, which readers must see whole. */
  isAtomic: boolean;
}

/** The unacknowledged local updates of a connection. They outlast each read of the log. */
export class UpdateQueue {
  updates: QueuedUpdate[] = [];
}
