import * as Y from "yjs";
import { hasCode, toError } from "../errors.js";
import type { Context } from "./context.js";
import { decodeEntry, isSnapshotEntry } from "./entry-format.js";
import type { StoredDocument } from "./stored-document.js";

/** The growth of a log after which another author compacts it, if the previous one has not. */
const RETRY_GROWTH_FACTOR = 1.125;

/**
 * Appends a snapshot, and then trims only the entries that it was made from. Concurrent edits and
 * snapshots have higher numbers, so they stay. See journal/yjs-provider.md.
 */
export class Compactor {
  private bytesSinceSnapshot = 0;
  private dueBytes: number;
  private running = false;

  constructor(
    private readonly context: Context,
    private readonly stored: StoredDocument,
  ) {
    this.dueBytes = context.compactionThresholdBytes;
  }

  /**
   * Every editor sees the same entry reach the threshold, and only its author compacts. Until the
   * log is `loaded`, a snapshot may still follow that entry.
   */
  recordEntry(data: Uint8Array, loaded: boolean): void {
    if (isSnapshotEntry(data)) {
      this.bytesSinceSnapshot = 0;
      this.dueBytes = Math.max(
        this.context.compactionThresholdBytes,
        data.length,
      );
      return;
    }
    this.bytesSinceSnapshot += data.length;
    if (this.bytesSinceSnapshot < this.dueBytes || this.stored.formatError) {
      return;
    }
    // An update that only deletes has no author.
    const authors = decodeEntry(data).flatMap((update) => [
      ...Y.parseUpdateMeta(update).from.keys(),
    ]);
    if (authors.length > 0) {
      this.dueBytes = this.bytesSinceSnapshot * RETRY_GROWTH_FACTOR;
    }
    if (
      loaded &&
      authors.includes(this.context.doc.clientID) &&
      !this.running
    ) {
      void this.compactIfPermitted();
    }
  }

  private async compactIfPermitted(): Promise<void> {
    this.running = true;
    try {
      await this.compactLog();
    } catch (error) {
      if (!hasCode(error, "forbidden") && !this.context.signal.aborted) {
        this.context.onError(toError(error));
      }
    } finally {
      this.running = false;
    }
  }

  async compactLog(): Promise<void> {
    const { client, log, signal } = this.context;
    if (this.stored.nextEntryNumber === 1) {
      return;
    }
    // This removes nothing. It fails without the permission to trim, before a snapshot enlarges the log.
    await client.trim(log, 1, { signal });
    const { nextEntryNumber, formatError } = this.stored;
    if (formatError) {
      throw formatError; // The snapshot would lack that entry.
    }
    await client.append(log, this.stored.encodeSnapshot(), { signal });
    await client.trim(log, nextEntryNumber, { signal });
  }
}
