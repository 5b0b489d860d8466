import * as Y from "yjs";
import { hasCode, toError, TrimmedError } from "../errors.js";
import { addAbortListener } from "../timing.js";
import { joinFirstPages } from "./base-snapshot.js";
import type { Context } from "./context.js";
import { decodeEntry, isSnapshotEntry } from "./entry-format.js";
import { followLog } from "./follow-log.js";
import { StoredDocument } from "./stored-document.js";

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
    const { client, log, binding, signal } = this.context;
    const options = { ...binding, signal };
    if (this.stored.nextEntryNumber === 1) {
      return;
    }
    // This removes nothing. It fails without the permission to trim, before a snapshot enlarges the log.
    await client.trim(log, 1, options);
    const firstEntryNumber =
      (await client.findFirstEntryNumber(log, options)) ?? Infinity;
    // After a trim without a snapshot, `this.stored` has content that must not return.
    const stored =
      firstEntryNumber > (this.stored.baseEntryNumber ?? 0)
        ? await this.readDocument()
        : this.stored;
    if (stored?.baseEntryNumber === undefined) {
      return;
    }
    const { nextEntryNumber, formatError } = stored;
    if (formatError) {
      throw formatError; // The snapshot would lack that entry.
    }
    await client.append(log, stored.encodeSnapshot(), options);
    await client.trim(log, nextEntryNumber, options);
  }

  /** Returns undefined if another compaction overtakes the read. */
  private async readDocument(): Promise<StoredDocument | undefined> {
    const { doc, log, signal, onError } = this.context;
    const stored = new StoredDocument(doc);
    const controller = new AbortController();
    const removeListener = addAbortListener(signal, () => controller.abort());
    const error = await followLog(
      { ...this.context, signal: controller.signal },
      log,
      "start",
      joinFirstPages((page) => {
        stored.applyPage(page, onError);
        if (page.upToDate) {
          controller.abort();
        }
      }),
    );
    removeListener();
    signal.throwIfAborted();
    if (controller.signal.aborted) {
      return stored;
    }
    if (error instanceof TrimmedError) {
      return undefined;
    }
    throw error;
  }
}
