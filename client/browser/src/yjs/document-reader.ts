import { hasCode, RejectedError, toError, TrimmedError } from "../errors.js";
import type { Page, SnapshotInfo } from "../types.js";
import { hasBaseSnapshot, joinFirstPages } from "./base-snapshot.js";
import type { Context } from "./context.js";
import { followLog, readLog } from "./follow-log.js";
import {
  RestartError,
  selectLatestStart,
  selectTrustedStart,
  type ReadStart,
} from "./read-start.js";
import type { StoredDocument } from "./stored-document.js";

/** Gets each page that `stored` has applied, with its valid updates. */
type PageHandler = (page: Page, updates: Uint8Array[]) => void;

/** Reads a document from a snapshot and the entries after it. See journal/yjs-whole-documents.md. */
export class DocumentReader {
  /** With `trustedOnly`, or after any doubt, it does not start from the latest snapshot. */
  constructor(
    private readonly context: Context,
    private trustedOnly: boolean,
    private readonly readPages: typeof readLog = (context, from, onPage) =>
      followLog(context, context.log, from, onPage),
  ) {}

  /**
   * Passes each page to the handler that `onStart` returns, until `readPages` ends, and returns its
   * error. A restart calls `onStart` again.
   */
  async readDocument(
    onStart: (start: ReadStart) => PageHandler,
  ): Promise<Error | undefined> {
    for (;;) {
      const error = await this.readOnce(onStart).catch(toError);
      if (!(error instanceof RestartError) || this.context.signal.aborted) {
        return error;
      }
      this.trustedOnly = true;
    }
  }

  private async readOnce(
    onStart: (start: ReadStart) => PageHandler,
  ): Promise<Error | undefined> {
    const { context } = this;
    const selectStart = this.trustedOnly
      ? selectTrustedStart
      : selectLatestStart;
    const start = await selectStart(context);
    context.signal.throwIfAborted();
    if (!start) {
      return new RestartError();
    }
    let onPage: PageHandler | undefined;
    let isLoaded = false;
    const handlePage = (page: Page) => {
      if (!onPage) {
        this.checkFirstPage(start, page);
      }
      const updates = start.stored.applyPage(page, context.onError);
      if (
        page.upToDate &&
        !isLoaded &&
        start.trust === "unchecked" &&
        start.stored.hasNewGap()
      ) {
        throw new RestartError();
      }
      isLoaded ||= page.upToDate;
      onPage ??= onStart(start);
      onPage(page, updates);
    };
    const error = await this.readPages(
      context,
      start.from,
      start.trust === "unknown" ? joinFirstPages(handlePage) : handlePage,
    );
    // A document that has got no page yet is not bound to the deleted log.
    return (error instanceof TrimmedError && !isLoaded) ||
      (hasCode(error, "deleted") && context.binding.createdAfter === undefined)
      ? new RestartError()
      : error;
  }

  private checkFirstPage(
    start: ReadStart,
    { entries, nextEntryNumber }: Page,
  ): void {
    if (start.from === "start" && (entries[0]?.number ?? nextEntryNumber) > 1) {
      // Only the listing of the snapshots tells whether content precedes another number.
      if (!this.trustedOnly || entries.length > 0) {
        throw new RestartError();
      }
      start.trust = "unchecked"; // The log is absent, and a fork that creates it may inherit a snapshot.
    } else if (start.trust === "unknown" && hasBaseSnapshot(entries)) {
      start.trust = "base";
    } else if (start.missingContentError) {
      throw start.missingContentError;
    }
  }
}

/** Reads the log up to its current end, from a trusted start. */
export async function readTrustedContent(
  context: Context,
  onPage?: () => void,
): Promise<ReadStart> {
  let result: ReadStart | undefined;
  const reader = new DocumentReader(context, /* trustedOnly= */ true, readLog);
  const error = await reader.readDocument((start) => () => {
    result = start;
    onPage?.();
  });
  if (error) {
    throw error;
  }
  return result!;
}

/** Returns whether an entry depends on content that an unproved start should have had. */
export function lacksContent({ stored, trust }: ReadStart): boolean {
  return trust === "unchecked"
    ? stored.hasNewGap()
    : trust !== "proved" && stored.hasPendingUpdates();
}

export function createGapError(log: string): Error {
  return new RejectedError(
    "incomplete",
    `log=${log} has updates that stay hidden, because they depend on content that is in neither its entries nor its snapshot`,
  );
}

export function createUnprovedSurplusError(
  log: string,
  entryNumber?: number,
): Error {
  return new RejectedError(
    "incomplete",
    `${entryNumber === undefined ? "a snapshot" : `the snapshot at entryNumber=${entryNumber}`} of log=${log} has content that its lowest snapshot and its entries lack`,
  );
}

/** Returns them by ascending position. */
export async function listUnnamedSnapshots({
  client,
  log,
  binding,
  signal,
}: Context): Promise<SnapshotInfo[]> {
  const snapshots = await client.listSnapshots(log, { ...binding, signal });
  return snapshots.filter(({ name }) => name === undefined);
}

/** Returns whether a snapshot stands for the entries of `stored` that a trim has removed, and records that. */
export async function tryAdvanceBase(
  context: Context,
  stored: StoredDocument,
  firstEntryNumber: number,
): Promise<boolean> {
  const baseEntryNumber = Math.min(firstEntryNumber, stored.nextEntryNumber);
  const latest = (await listUnnamedSnapshots(context)).at(-1);
  if (!latest || latest.entryNumber + 1 < baseEntryNumber) {
    return false;
  }
  stored.baseEntryNumber = baseEntryNumber;
  return true;
}
