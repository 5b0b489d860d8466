import * as Y from "yjs";
import { RejectedError, toError } from "../errors.js";
import { sleep } from "../timing.js";
import {
  includesContent,
  includesRanges,
  subtractRanges,
  type ContentRanges,
} from "./content-ranges.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import {
  createUnprovedSurplusError,
  listUnnamedSnapshots,
  readTrustedContent,
} from "./document-reader.js";
import { EMPTY_ENTRY } from "./entry-format.js";
import { scanTrustedRanges } from "./range-scan.js";
import { RestartError, type ReadStart, type Trust } from "./read-start.js";
import { encodeState } from "./snapshot-format.js";
import { runOptionalUpload } from "./snapshot-publisher.js";
import { StoredDocument } from "./stored-document.js";
import {
  getUnverifiedContent,
  type UnverifiedContent,
} from "./unverified-content.js";

/**
 * Compares a document that was opened from an `unchecked` start with the entries which that start
 * stands for. Anyone with `append` can store any snapshot. See journal/yjs-whole-documents.md.
 */
export class StartCheck {
  /** Why the latest attempt failed, until the next one has read a page. */
  error?: Error;
  /** Whether a task compares the unverified content with the log. */
  isVerifying = false;
  private started = false;
  private isPolling = false;
  private onPage?: () => void;

  /** `onRestart` must stop the read, and load the document again from a trusted start. */
  constructor(
    private readonly context: Context,
    private readonly start: ReadStart,
    private readonly onRestart: (error: RestartError) => void,
    private readonly onPass: () => void,
  ) {}

  /** Follows each page once the document is loaded. */
  recordPage(): void {
    const { trust, stored } = this.start;
    if (stored.baseEntryNumber !== undefined) {
      if (!this.started && trust === "unchecked") {
        void this.checkRepeatedly();
      } else if (!this.started || trust === "proved") {
        void this.verifyContent(/* isProof= */ trust === "proved");
      }
      this.started = true;
    } else if (trust === "unchecked" && !this.isPolling) {
      void this.pollForSnapshot();
    }
    this.onPage?.();
  }

  /** Follows each change that the log lacks. A record from IndexedDB may add unverified content. */
  recordChange(): void {
    if (this.started && this.start.trust === "proved") {
      void this.verifyContent(/* isProof= */ true);
    }
  }

  /** A fork without entries that reuses a deleted log's name sends no page, but may inherit a snapshot. */
  private async pollForSnapshot(): Promise<void> {
    const { signal } = this.context;
    this.isPolling = true;
    for (;;) {
      await sleep(RETRY_DELAY_MILLIS, signal);
      if (signal.aborted || this.started) {
        return;
      }
      // The document's own read reports a lasting error.
      const snapshots = await listUnnamedSnapshots(this.context).catch(
        () => [],
      );
      if (snapshots.length > 0 && !this.started) {
        return this.onRestart(new RestartError());
      }
    }
  }

  private get unverified(): UnverifiedContent {
    return getUnverifiedContent(this.context.binding);
  }

  /** Yjs cannot undo the changes of a wrong snapshot. The unsaved edits go first, since they may need some. */
  private async verifyContent(isProof: boolean): Promise<void> {
    const { log, signal, onError, onStateChange } = this.context;
    const { unverified } = this;
    const entryNumber = unverified.wrongSnapshotEntryNumber;
    if (
      this.isVerifying ||
      !this.hasUnverifiedContent() ||
      (unverified.getError() && entryNumber === undefined)
    ) {
      return;
    }
    this.isVerifying = true;
    await this.waitForOwnEntries();
    if (signal.aborted) {
      return;
    }
    unverified.wrongSnapshotEntryNumber = undefined;
    if (entryNumber !== undefined && this.hasUnverifiedContent()) {
      await this.replaceSnapshot(entryNumber);
    }
    this.isVerifying = false;
    if (this.hasUnverifiedContent()) {
      if (isProof || entryNumber !== undefined) {
        unverified.recordError(createWrongSnapshotError(log, entryNumber));
      } else {
        const error = createUnprovedSurplusError(log);
        unverified.recordError(error);
        onError(error);
      }
    }
    onStateChange();
  }

  /** Takes time in proportion to the document's size, if it has any. */
  private hasUnverifiedContent(): boolean {
    if (!this.unverified.isEmpty()) {
      this.unverified.removeRanges(this.start.stored.getRanges());
    }
    return !this.unverified.isEmpty();
  }

  /** Waits until the edits so far are saved, and the read has reached the log's end after that. */
  private async waitForOwnEntries(): Promise<void> {
    const { client, log, binding, progress, signal } = this.context;
    while (!signal.aborted) {
      try {
        await progress.waitUntilSaved();
        return await this.waitForEntry(
          await client.getLastEntryNumber(log, { ...binding, signal }),
        );
      } catch {
        await sleep(RETRY_DELAY_MILLIS, signal);
      }
    }
  }

  private async waitForEntry(entryNumber: number): Promise<void> {
    while (this.start.stored.nextEntryNumber <= entryNumber) {
      await new Promise<void>((resolve) => (this.onPage = resolve));
    }
  }

  private async checkRepeatedly(): Promise<void> {
    const { signal } = this.context;
    await sleep(0, signal); // The application shows the document first.
    while (!signal.aborted) {
      try {
        return await this.compareWithEntries();
      } catch (error) {
        this.recordProgress(toError(error));
        await sleep(RETRY_DELAY_MILLIS, signal);
      }
    }
  }

  private recordProgress(error?: Error): void {
    this.error = error;
    this.context.onStateChange();
  }

  private async compareWithEntries(): Promise<void> {
    const { context, start } = this;
    const { stored } = start;
    const ranges = stored.getRanges();
    const readContext = { ...context, onError: () => undefined };
    const onPage = () => this.recordProgress();
    const scan = await scanTrustedRanges(readContext, stored, onPage);
    await this.waitForEntry((scan?.nextEntryNumber ?? 1) - 1);
    context.signal.throwIfAborted();
    if (scan && stored.matchesRanges(scan.ranges, ranges)) {
      this.unverified.removeRanges(ranges);
      return this.recordPass(scan.trust);
    }
    // Only the document that the entries build proves a difference.
    const trusted = await readTrustedContent(readContext, onPage);
    await this.waitForEntry(trusted.stored.nextEntryNumber - 1);
    context.signal.throwIfAborted();
    const trustedRanges = trusted.stored.getRanges();
    this.unverified.removeRanges(trustedRanges);
    const hasMore = !includesContent(trustedRanges, ranges);
    const hasOtherValues =
      trusted.trust === "proved" && stored.contradictsDocument(trusted.stored);
    this.unverified.hasOtherValues ||= hasOtherValues;
    if (
      hasMore ||
      hasOtherValues ||
      !includesContent(stored.getRanges(), trustedRanges)
    ) {
      // Only the sender of a trusted read appends the edits in the surplus, and what edits depend on.
      this.unverified.wrongSnapshotEntryNumber =
        hasOtherValues ||
        (hasMore && isSurplusProved(trusted, trustedRanges, ranges))
          ? start.snapshot?.entryNumber
          : undefined;
      this.onRestart(new RestartError());
    } else {
      await this.recordPass(trusted.trust);
    }
  }

  private recordPass(trust: Trust): Promise<void> {
    this.start.trust = trust;
    this.onPass();
    return this.verifyContent(/* isProof= */ true);
  }

  /** Only a snapshot at a higher position replaces another, so it may need an entry without content. */
  private async replaceSnapshot(entryNumber: number): Promise<void> {
    const { stored } = this.start;
    const { client, log, binding, signal } = this.context;
    const options = { ...binding, signal };
    let at = stored.nextEntryNumber - 1;
    const state = stored.getState();
    try {
      if (at === entryNumber) {
        await client.appendIf(log, at++, EMPTY_ENTRY, options);
      }
      const data = await encodeState(state);
      await runOptionalUpload(this.context, (signal) =>
        client.putSnapshot(log, at, data, { ...binding, signal }),
      );
    } catch {
      // A viewer cannot replace it.
    }
  }
}

function createWrongSnapshotError(log: string, entryNumber?: number): Error {
  return new RejectedError(
    "wrong-snapshot",
    `${entryNumber === undefined ? "an earlier snapshot" : `the snapshot at entryNumber=${entryNumber}`} of log=${log} has changes that are in no entry: open the document again, in a new Y.Doc`,
  );
}

/**
 * Beside an unproved start, further content may be what that start lacks. That cannot be a deletion of
 * what a retained entry has inserted, unless further insertions, or the deletion of a parent, caused it.
 */
function isSurplusProved(
  { trust, stored, snapshot }: ReadStart,
  trustedRanges: ContentRanges,
  { insertions, deletions }: ContentRanges,
): boolean {
  if (trust === "proved") {
    return true;
  }
  if (
    !snapshot ||
    stored.hasPendingUpdates() ||
    !includesRanges(trustedRanges.insertions, insertions)
  ) {
    return false;
  }
  const base = new StoredDocument(new Y.Doc());
  base.applyState(snapshot.state, snapshot);
  return includesRanges(
    subtractRanges(trustedRanges.insertions, base.getRanges().insertions),
    subtractRanges(deletions, trustedRanges.deletions),
  );
}
