import * as Y from "yjs";
import { hasCode, RejectedError, toError, TrimmedError } from "../errors.js";
import { addAbortListener, sleep } from "../timing.js";
import type { Page } from "../types.js";
import { confirmSnapshot } from "./compaction.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import {
  createGapError,
  DocumentReader,
  lacksContent,
} from "./document-reader.js";
import {
  hasUncheckedSnapshot,
  MissingContentError,
  RestartError,
  type ReadStart,
} from "./read-start.js";
import { encodeState } from "./snapshot-format.js";
import { SnapshotPublisher } from "./snapshot-publisher.js";
import { StartCheck } from "./start-check.js";
import { getUnverifiedContent } from "./unverified-content.js";
import {
  applyState,
  applyUpdates,
  groupUpdates,
} from "./update-application.js";
import { UpdateQueue, type QueuedUpdate } from "./update-queue.js";
import { UpdateSender } from "./update-sender.js";

/** Each attempt at a log with missing content reads all of it, so the next waits this many times as long. */
const MISSING_CONTENT_DELAY_FACTOR = 10;
/** A predecessor may still be on its way, as a part of a large update is. */
const GAP_REPORT_DELAY_MILLIS = 5000;
const MAX_RETRY_DELAY_MILLIS = 60_000;

/** The state of one gapless read of the log, from a snapshot or from its first retained entry. */
interface LogRead {
  context: Context;
  controller: AbortController;
  start: ReadStart;
  publisher: SnapshotPublisher;
  check: StartCheck;
  /** Exists once the read has reached the end of the log. */
  sender?: UpdateSender;
}

/** Exchanges updates between a document and its log. After a trim, it loads the document again. */
export class DocumentSync {
  private readonly queue = new UpdateQueue();

  private read?: LogRead;
  /** The latest read that had reached the end of the log, while no later one has. */
  private previousRead?: LogRead;
  private readError?: Error;
  private gapError?: Error;
  /** Whether a snapshot has proved to be wrong. */
  private trustedOnly = false;
  /** Whether, before the latest updates, the document had deletions of content that it lacked. */
  private hadPendingDeletions = false;

  constructor(private readonly context: Context) {
    void this.readRepeatedly();
  }

  isLoaded(): boolean {
    return this.read?.sender !== undefined;
  }

  /** Whether the document may have content from an editor's snapshot that is in no entry. */
  hasUnprovedContent(): boolean {
    const { read, context } = this;
    const unverified = getUnverifiedContent(context.binding);
    return read?.sender
      ? hasUncheckedSnapshot(read.start) ||
          read.check.isVerifying ||
          unverified.getError() !== undefined
      : !unverified.isEmpty();
  }

  getError(): Error | undefined {
    const { read, context } = this;
    return (
      this.readError ??
      read?.sender?.error ??
      read?.check.error ??
      getUnverifiedContent(context.binding).getError() ??
      (read?.sender && lacksContent(read.start)
        ? this.getGapError()
        : undefined)
    );
  }

  private getGapError(): Error {
    return (this.gapError ??= createGapError(this.context.log));
  }

  /** An update from the log may also integrate changes from another provider that were waiting for it. */
  isStored(transaction: Y.Transaction): boolean {
    return (
      !transaction.local &&
      transaction.origin === this.context.origin &&
      this.read?.start.stored.hasInsertions(transaction) === true &&
      (!this.hadPendingDeletions ||
        this.read.start.stored.hasDeletions(transaction.deleteSet))
    );
  }

  addUpdate(update: Uint8Array, isAtomic: boolean): void {
    const { version } = this.context.progress;
    this.queue.updates.push({ update, version, isAtomic });
    this.read?.sender?.scheduleSend();
    this.read?.check.recordChange();
  }

  /** Follows a change that has no update. The load compares the document in any case. */
  scheduleComparison(): void {
    this.read?.sender?.scheduleComparison();
  }

  listQueuedUpdates(): QueuedUpdate[] {
    return [...this.queue.updates];
  }

  /**
   * Queues the unsaved `updates` of the document's previous instance instead of the one update of
   * `applyState`. That is safe only before the load, which verifies that the queue completes the log.
   */
  inheritUpdates(updates: QueuedUpdate[], applyState?: () => void): void {
    const index = this.queue.updates.length;
    applyState?.();
    if (!this.isLoaded()) {
      // An instance that is edited during its removal passes its queue twice.
      const queued = new Set(this.queue.updates.map(({ update }) => update));
      this.queue.updates = [
        ...this.queue.updates.slice(0, index),
        ...updates
          .filter(({ update }) => !queued.has(update))
          .map((inherited) => ({ ...inherited, version: 0 })),
        ...this.queue.updates.slice(index + 1),
      ];
    }
  }

  confirmSnapshot(): Promise<number> {
    return confirmSnapshot(this.context);
  }

  private async readRepeatedly(): Promise<void> {
    const { signal, onStateChange } = this.context;
    while (!signal.aborted) {
      const startMillis = performance.now();
      const error = await this.readUntilError();
      if (hasCode(error, "deleted", "history-changed") && !signal.aborted) {
        return this.context.onFinalError(error);
      }
      this.trustedOnly ||= error instanceof RestartError;
      const isMissing = error instanceof MissingContentError;
      const retriesNow =
        error instanceof TrimmedError ||
        error instanceof RestartError ||
        (isMissing && (await this.tryRestoreBase(error.firstEntryNumber)));
      this.readError = retriesNow ? undefined : error;
      onStateChange();
      if (!retriesNow) {
        const readMillis = isMissing ? performance.now() - startMillis : 0;
        await sleep(
          Math.min(
            Math.max(
              RETRY_DELAY_MILLIS,
              MISSING_CONTENT_DELAY_FACTOR * readMillis,
            ),
            MAX_RETRY_DELAY_MILLIS,
          ),
          signal,
        );
      }
    }
  }

  private async readUntilError(): Promise<Error> {
    const controller = new AbortController();
    const removeListener = addAbortListener(this.context.signal, () =>
      controller.abort(),
    );
    const context = { ...this.context, signal: controller.signal };
    const reader = new DocumentReader(context, this.trustedOnly);
    const error = await checkSource(context)
      .then(() =>
        reader.readDocument((start) => {
          const read = this.startRead(context, controller, start);
          return (page, updates) => this.handlePage(read, page, updates);
        }),
      )
      .catch(toError);
    this.previousRead = this.isLoaded() ? this.read : this.previousRead;
    this.read = undefined;
    removeListener();
    controller.abort();
    return error!;
  }

  /** Stores a snapshot for the entries below `firstEntryNumber`, if the previous read had all of them. */
  private async tryRestoreBase(firstEntryNumber: number): Promise<boolean> {
    const { client, log, binding, signal } = this.context;
    const read = this.previousRead;
    if (!read || lacksContent(read.start) || read.start.trust === "unchecked") {
      return false;
    }
    read.sender?.applyAcknowledgedEntries();
    const { stored } = read.start;
    if (stored.nextEntryNumber < firstEntryNumber || stored.formatError) {
      return false;
    }
    try {
      const data = await encodeState(stored.getState());
      await client.putSnapshot(log, stored.nextEntryNumber - 1, data, {
        ...binding,
        signal,
      });
      this.previousRead = undefined;
      return true;
    } catch {
      return false; // The error about the missing content stays.
    }
  }

  private startRead(
    context: Context,
    controller: AbortController,
    start: ReadStart,
  ): LogRead {
    const { snapshot } = start;
    const publisher = new SnapshotPublisher(context, start);
    const check = new StartCheck(
      context,
      start,
      (error) => controller.abort(error),
      () => {
        read.sender?.recordSave();
        context.onStateChange();
      },
    );
    const read: LogRead = { context, controller, start, publisher, check };
    this.read = read;
    if (snapshot) {
      this.bindLog(snapshot);
      if (start.trust === "unchecked") {
        getUnverifiedContent(context.binding).addRanges(
          start.stored.getRanges(),
          context.doc,
        );
      }
      this.runTransaction(() => applyState(context.doc, snapshot.state));
    }
    return read;
  }

  private async reportLastingGap({ context, start }: LogRead): Promise<void> {
    await sleep(GAP_REPORT_DELAY_MILLIS, context.signal);
    if (!context.signal.aborted && start.stored.hasPendingUpdates()) {
      context.onError(this.getGapError());
    }
  }

  private bindLog({ createdAfter }: Pick<Page, "createdAfter">): void {
    const { binding } = this.context;
    binding.createdAfter = Math.min(
      binding.createdAfter ?? Infinity,
      createdAfter,
    );
  }

  private runTransaction(action: () => void): void {
    const { doc, origin, binding, onError } = this.context;
    const unverified = getUnverifiedContent(binding);
    this.hadPendingDeletions = doc.store.pendingDs !== null;
    try {
      unverified.runTransaction(doc, origin, action);
    } catch (observerError) {
      onError(toError(observerError));
    }
  }

  private handlePage(read: LogRead, page: Page, updates: Uint8Array[]): void {
    const { doc, signal, onStateChange } = read.context;
    this.bindLog(page);
    for (const group of groupUpdates(updates.map((update) => ({ update })))) {
      if (!signal.aborted) {
        this.runTransaction(() => applyUpdates(doc, group));
      }
    }
    if (signal.aborted) {
      return; // An observer has disconnected the provider.
    }
    read.publisher.recordPage(page, updates.length);
    if (page.upToDate && !read.sender) {
      read.sender = new UpdateSender(
        read.context,
        read.start,
        this.queue,
        (error) => read.controller.abort(error),
      );
      this.previousRead = undefined;
      if (read.start.stored.hasPendingUpdates()) {
        void this.reportLastingGap(read);
      }
    }
    if (read.sender) {
      read.check.recordPage();
    }
    this.readError = undefined;
    onStateChange();
  }
}

/** A client never changes its cluster, so this precedes every request that could carry restored changes. */
async function checkSource({
  client,
  log,
  source,
  signal,
}: Context): Promise<void> {
  const { bootstrapId = "" } = await (await client.getConnection(signal)).hello;
  if ((source.bootstrapId ?? bootstrapId) !== bootstrapId) {
    throw new RejectedError(
      "history-changed",
      `the changes of log=${log} in IndexedDB belong to bootstrapId=${source.bootstrapId}, but the cluster has ${bootstrapId}: open the document again, in a new Y.Doc`,
    );
  }
  source.bootstrapId = undefined;
}
