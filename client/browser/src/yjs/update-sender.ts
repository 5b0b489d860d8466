import { hasCode, toError, TrimmedError } from "../errors.js";
import { MAX_BODY_BYTES } from "../http-api.js";
import { sleep } from "../timing.js";
import type { Entry } from "../types.js";
import { isIntegrated, type ContentRanges } from "./content-ranges.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { omitDeletedContent } from "./deleted-content.js";
import { tryAdvanceBase } from "./document-reader.js";
import { encodeEntry } from "./entry-format.js";
import { hasUncheckedSnapshot, type ReadStart } from "./read-start.js";
import { splitUpdate } from "./split-update.js";
import type { StoredDocument } from "./stored-document.js";
import { getUnverifiedContent, omitContent } from "./unverified-content.js";
import type { QueuedUpdate, UpdateQueue } from "./update-queue.js";

const MAX_BATCH_BYTES = 256 << 10;
/** The sizes of the entry and of the update take four bytes each. */
const MAX_UPDATE_BYTES = MAX_BODY_BYTES - 8;

type UpdatePart = Omit<QueuedUpdate, "version">;

/**
 * Appends what the log lacks, then each local update in order. No update is skipped, because that
 * would hide all later ones. Repeating one is harmless, so every failure is retried.
 */
export class UpdateSender {
  /** Why the last append failed. */
  error?: Error;
  private running = false;
  private hasAppended = false;
  private prependedCount = 0;
  private needsComparison = false;
  /** The changes through this version are in `stored`, or are appended. */
  private appendedVersion = 0;
  /** The appended entries that `stored` may not have received yet. */
  private acknowledgedEntries: Entry[] = [];

  /** `onGap` must stop the sender, because the log is deleted, or has lost entries of `stored`. */
  constructor(
    private readonly context: Context,
    private readonly start: ReadStart,
    private readonly queue: UpdateQueue,
    private readonly onGap: (error: Error) => void,
  ) {
    this.adoptDependencies();
    queue.updates = this.compareDocuments();
    this.scheduleSend(); // A snapshot that the load has made due is queued first.
  }

  private get stored(): StoredDocument {
    return this.start.stored;
  }

  /**
   * An unchecked snapshot may be the only copy of a change, or of what it depends on, so nothing is saved
   * before its check has passed. See journal/yjs-save-before-the-snapshot-check.md.
   */
  recordSave(version = 0): void {
    this.appendedVersion = Math.max(this.appendedVersion, version);
    if (!hasUncheckedSnapshot(this.start)) {
      this.context.progress.recordSave(this.appendedVersion);
    }
  }

  /** Follows a change that has no update. */
  scheduleComparison(): void {
    this.needsComparison = true;
    this.scheduleSend();
  }

  scheduleSend(): void {
    if (!this.running) {
      this.running = true;
      queueMicrotask(() => void this.sendUpdates());
    }
  }

  /** Adds to `stored` the own entries that directly follow it. Its read must have ended. */
  applyAcknowledgedEntries(): void {
    for (const entry of this.acknowledgedEntries) {
      if (entry.number === this.stored.nextEntryNumber) {
        this.stored.applyPage(
          { entries: [entry], nextEntryNumber: entry.number + 1, cursor: "" },
          this.context.onError,
        );
      }
    }
  }

  private async sendUpdates(): Promise<void> {
    this.running = true;
    while (!this.context.signal.aborted) {
      if (
        this.adoptDependencies() ||
        this.needsComparison ||
        this.isContentRefused()
      ) {
        // A comparison omits refused content once the user has deleted it.
        this.queue.updates = this.compareDocuments();
      }
      if (this.queue.updates.length === 0) {
        this.error = undefined;
        getUnverifiedContent(this.context.binding).collectedUpdates = [];
        this.prependedCount = 0;
        break;
      }
      this.prependCollectedUpdates();
      this.splitFirstUpdate();
      this.shrinkFirstUpdate();
      await this.sendBatch(this.queue.updates);
    }
    this.running = false;
    this.context.onStateChange();
  }

  /** Yjs keeps the first struct with an id, so these must precede the document's empty ones. */
  private prependCollectedUpdates(): void {
    const { collectedUpdates } = getUnverifiedContent(this.context.binding);
    this.queue.updates.unshift(
      ...collectedUpdates.slice(this.prependedCount).map((update) => ({
        update: this.stored.omitStoredInsertions(update),
        version: 0,
        isAtomic: false,
      })),
    );
    this.prependedCount = collectedUpdates.length;
  }

  private compareDocuments(): QueuedUpdate[] {
    this.prependedCount = 0;
    this.needsComparison = false;
    const { doc, progress } = this.context;
    const update = this.stored.findMissingUpdate(doc, this.getOmittedRanges());
    if (!update) {
      this.recordSave(progress.version);
      return [];
    }
    progress.recordChange();
    return assignVersion(this.splitDifference(update), progress.version);
  }

  /** A restored or imported state may exceed the limit of an append. */
  private splitFirstUpdate(): void {
    const { update, version, isAtomic } = this.queue.updates[0]!;
    if (!isAtomic && update.length > MAX_UPDATE_BYTES) {
      const missing = this.stored.omitStoredInsertions(update);
      const parts = splitUpdate(missing, MAX_UPDATE_BYTES).map((update) => ({
        update,
        isAtomic: true,
      }));
      this.queue.updates.splice(0, 1, ...assignVersion(parts, version));
    }
  }

  /** An update that no append can hold would block all later ones, so even without gc its deleted content goes. */
  private shrinkFirstUpdate(): void {
    const { doc } = this.context;
    const first = this.queue.updates[0]!;
    if (
      first.update.length > MAX_UPDATE_BYTES &&
      isIntegrated(first.update, doc)
    ) {
      const update = omitDeletedContent(first.update, doc, () => true);
      this.queue.updates[0] = { ...first, update };
    }
  }

  /** The difference may exceed the limit of an append, although none of its transactions does. */
  private splitDifference(difference: Uint8Array): UpdatePart[] {
    const whole = [{ update: difference, isAtomic: false }];
    const { doc } = this.context;
    const shrinkUpdate = (update: Uint8Array) => {
      const missing =
        update.length > MAX_BATCH_BYTES
          ? this.stored.omitStoredInsertions(update)
          : update;
      return missing.length > MAX_UPDATE_BYTES
        ? omitDeletedContent(
            missing,
            doc,
            (item) => doc.gc && doc.gcFilter(item),
          )
        : missing;
    };
    const maxBytes = this.isContentRefused()
      ? MAX_UPDATE_BYTES
      : MAX_BATCH_BYTES;
    if (difference.length <= maxBytes) {
      return whole;
    }
    const queued = this.queue.updates.map(({ update, isAtomic }) => ({
      update: shrinkUpdate(update),
      isAtomic,
    }));
    return this.stored.isCompletedBy(queued, doc, this.getOmittedRanges())
      ? queued
      : whole;
  }

  private getOmittedRanges(): ContentRanges {
    return getUnverifiedContent(this.context.binding).getOmittedRanges(
      this.stored,
    );
  }

  private adoptDependencies(): boolean {
    const { binding, doc } = this.context;
    return getUnverifiedContent(binding).adoptDependencies(doc, this.stored);
  }

  private isContentRefused(): boolean {
    return hasCode(this.error, "too-large", "invalid", "quota-exceeded");
  }

  private async sendBatch(queue: QueuedUpdate[]): Promise<void> {
    const { client, log, binding, progress, signal, onStateChange } =
      this.context;
    const { updates, version } = selectBatch(queue);
    try {
      let firstEntryNumber = 1;
      const omitted = this.getOmittedRanges();
      const data = encodeEntry(
        updates.map((update) => omitContent(update, omitted)),
      );
      const range = await client.append(log, data, {
        ...binding,
        signal,
        snapshotted: true,
        onFirstRetained: (entryNumber) => (firstEntryNumber = entryNumber),
      });
      signal.throwIfAborted();
      this.recordAcknowledgment(data, range?.firstEntryNumber);
      await this.checkBaseEntry(firstEntryNumber);
      signal.throwIfAborted();
      this.hasAppended = true;
      queue.splice(0, updates.length);
      this.recordSave(version);
      this.error = undefined;
      onStateChange();
    } catch (error) {
      if (hasCode(error, "deleted")) {
        return this.onGap(toError(error));
      }
      if (
        hasCode(error, "forbidden") &&
        this.stored.hasDocument(this.context.doc, this.getOmittedRanges())
      ) {
        queue.length = 0;
        this.recordSave(progress.version);
        return;
      }
      this.error = toError(error);
      onStateChange();
      await sleep(RETRY_DELAY_MILLIS, signal);
    }
  }

  private recordAcknowledgment(data: Uint8Array, number = 0): void {
    this.acknowledgedEntries = [
      ...this.acknowledgedEntries,
      { number, data, timestampMillis: 0 },
    ].filter((entry) => entry.number >= this.stored.nextEntryNumber);
  }

  /** An update is useless without its predecessors, and a subscription at the log's end misses their trim. */
  private async checkBaseEntry(firstEntryNumber: number): Promise<void> {
    const { log } = this.context;
    if (this.stored.baseEntryNumber === undefined && !this.hasAppended) {
      return;
    }
    const { baseEntryNumber, nextEntryNumber } = this.stored;
    if (
      firstEntryNumber > (baseEntryNumber ?? nextEntryNumber) &&
      !(await tryAdvanceBase(this.context, this.stored, firstEntryNumber))
    ) {
      this.onGap(
        new TrimmedError(`log=${log} was deleted or trimmed`, firstEntryNumber),
      );
    }
  }
}

/** The changes through `version` are saved only with the last part. */
function assignVersion(parts: UpdatePart[], version: number): QueuedUpdate[] {
  return parts.map((part, index) => ({
    ...part,
    version: index === parts.length - 1 ? version : 0,
  }));
}

function selectBatch(queue: QueuedUpdate[]) {
  const batch = { updates: [] as Uint8Array[], version: 0 };
  let sizeBytes = 0;
  for (const { update, version } of queue) {
    sizeBytes += update.length;
    if (sizeBytes > MAX_BATCH_BYTES && batch.updates.length > 0) {
      break;
    }
    batch.updates.push(update);
    batch.version = version;
  }
  return batch;
}
