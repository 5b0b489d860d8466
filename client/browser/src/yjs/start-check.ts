import * as Y from "yjs";
import { RejectedError } from "../errors.js";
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
  readTrustedContent,
} from "./document-reader.js";
import { EMPTY_ENTRY } from "./entry-format.js";
import { RestartError, type ReadStart } from "./read-start.js";
import { encodeState } from "./snapshot-format.js";
import { StoredDocument } from "./stored-document.js";
import {
  getUnverifiedDeletions,
  type UnverifiedDeletions,
} from "./unverified-deletions.js";

/**
 * Compares a document that was opened from an `unchecked` start with the entries which that start
 * stands for. Anyone with `append` can store any snapshot. See journal/yjs-whole-documents.md.
 */
export class StartCheck {
  private started = false;
  private onPage?: () => void;

  /** `onRestart` must stop the read, and load the document again from a trusted start. */
  constructor(
    private readonly context: Context,
    private readonly start: ReadStart,
    private readonly onRestart: (error: RestartError) => void,
  ) {}

  /** Follows each page once the document is loaded. */
  recordPage(): void {
    const { trust, stored } = this.start;
    if (!this.started && stored.baseEntryNumber !== undefined) {
      this.started = true;
      if (trust === "unchecked") {
        void this.checkRepeatedly();
      } else if (!this.unverified.isEmpty()) {
        this.unverified.removeRanges(stored.getRanges().deletions);
        if (trust === "proved") {
          void this.endIfDeletionsRemain();
        }
      }
    }
    this.onPage?.();
  }

  private get unverified(): UnverifiedDeletions {
    return getUnverifiedDeletions(this.context.binding);
  }

  /** Yjs cannot undo the deletions of a snapshot that has been replaced since. The unsaved edits go first. */
  private async endIfDeletionsRemain(): Promise<void> {
    const { log, progress, signal, onFinalError } = this.context;
    const hasWrongDeletions = () =>
      !signal.aborted &&
      !this.unverified.isEmpty() &&
      !this.start.stored.hasDeletions(this.unverified.ranges);
    if (hasWrongDeletions()) {
      while (progress.hasUnsavedChanges() && !signal.aborted) {
        await progress.waitUntilSaved().catch(() => undefined); // A rejection aborts `signal`.
      }
      if (hasWrongDeletions()) {
        onFinalError(
          createWrongSnapshotError(`an earlier snapshot of log=${log}`),
        );
      }
    }
  }

  private async checkRepeatedly(): Promise<void> {
    const { signal } = this.context;
    await sleep(0, signal); // The application shows the document first.
    while (!signal.aborted) {
      try {
        return await this.compareWithEntries();
      } catch {
        await sleep(RETRY_DELAY_MILLIS, signal); // The document's own read reports a lasting error.
      }
    }
  }

  private async compareWithEntries(): Promise<void> {
    const { context, start } = this;
    const { stored } = start;
    const ranges = stored.getRanges();
    const trusted = await readTrustedContent({
      ...context,
      onError: () => undefined,
    });
    while (stored.nextEntryNumber < trusted.stored.nextEntryNumber) {
      await new Promise<void>((resolve) => (this.onPage = resolve));
    }
    context.signal.throwIfAborted();
    const trustedRanges = trusted.stored.getRanges();
    this.unverified.removeRanges(trustedRanges.deletions);
    const hasMore =
      !trusted.stored.formatError && !includesContent(trustedRanges, ranges);
    const hasSurplus =
      hasMore && isSurplusProved(trusted, trustedRanges, ranges);
    if (hasMore && !hasSurplus) {
      context.onError(
        createUnprovedSurplusError(context.log, start.snapshot?.entryNumber),
      );
    }
    if (hasSurplus && !trusted.stored.hasNewGap()) {
      await this.replaceSnapshot(trusted).catch(() => undefined); // A viewer cannot.
      context.onFinalError(
        createWrongSnapshotError(
          `the snapshot at entryNumber=${start.snapshot?.entryNumber} of log=${context.log}`,
        ),
      );
    } else if (
      hasSurplus ||
      !includesContent(stored.getRanges(), trustedRanges)
    ) {
      // Later entries may depend on the surplus, whose insertions the next load appends.
      this.onRestart(new RestartError());
    } else {
      start.trust = trusted.trust;
      context.onStateChange();
      await this.endIfDeletionsRemain();
    }
  }

  /** Only a snapshot at a higher position replaces another, so it may need an entry without content. */
  private async replaceSnapshot({ stored }: ReadStart): Promise<void> {
    const { client, log, binding, signal } = this.context;
    const options = { ...binding, signal };
    let at = stored.nextEntryNumber - 1;
    if (at === this.start.snapshot?.entryNumber) {
      await client.appendIf(log, at++, EMPTY_ENTRY, options);
    }
    await client.putSnapshot(
      log,
      at,
      await encodeState(stored.getState()),
      options,
    );
  }
}

function createWrongSnapshotError(description: string): Error {
  return new RejectedError(
    "wrong-snapshot",
    `${description} has changes that are in no entry: open the document again, in a new Y.Doc`,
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
