import { hasCode, RejectedError, toError, TrimmedError } from "../errors.js";
import type { Page, Snapshot, SnapshotInfo } from "../types.js";
import { hasBaseSnapshot, joinFirstPages } from "./base-snapshot.js";
import type { Context } from "./context.js";
import { followLog } from "./follow-log.js";
import { decodeState } from "./snapshot-format.js";
import { StoredDocument } from "./stored-document.js";

/** Where a read of the log starts. */
export interface ReadStart {
  stored: StoredDocument;
  snapshot?: Omit<Snapshot, "data"> & { update: Uint8Array };
}

/** Gets each page that `stored` has applied, with its valid updates. */
type PageHandler = (page: Page, updates: Uint8Array[]) => void;

/** Ends an attempt after which the reader knows a better start. */
class RestartError extends Error {}

/**
 * Reads a document from a snapshot and the entries after it. While the log has all of its entries,
 * it replaces a snapshot that is in any doubt. See journal/yjs-snapshots.md.
 */
export class DocumentReader {
  /** That of a log which has proved to be trimmed. */
  private firstEntryNumber?: number;
  private prefersEntries = false;
  /** Why a snapshot that may be the only copy of trimmed entries is unusable. */
  private snapshotError?: Error;

  /** With `confirmedOnly`, it trusts no snapshot that `manage` has not let replace the entries. */
  constructor(
    private readonly context: Context,
    private readonly confirmedOnly = false,
  ) {}

  /**
   * Passes each page to the handler that `onStart` returns, until an error or an abort, and returns
   * that reason. A restart calls `onStart` again.
   */
  async followDocument(
    onStart: (start: ReadStart) => PageHandler,
  ): Promise<Error> {
    for (;;) {
      const error = await this.followOnce(onStart).catch(toError);
      if (!(error instanceof RestartError) || this.context.signal.aborted) {
        return error;
      }
    }
  }

  private async followOnce(
    onStart: (start: ReadStart) => PageHandler,
  ): Promise<Error> {
    const { context } = this;
    const start = await this.selectStart();
    context.signal.throwIfAborted();
    const { snapshot, stored } = start;
    let isVerified =
      !snapshot || snapshot.confirmed || stored.hasPendingUpdates();
    let onPage: PageHandler | undefined;
    const handlePage = (page: Page) => {
      if (!onPage && !snapshot) {
        this.checkFirstPage(page);
      }
      const updates = stored.applyPage(page, context.onError);
      // An entry depends on content that the snapshot should have had.
      if (
        page.upToDate &&
        !isVerified &&
        stored.hasPendingUpdates() &&
        !this.firstEntryNumber
      ) {
        this.prefersEntries = true;
        throw new RestartError();
      }
      isVerified ||= page.upToDate;
      onPage ??= onStart(start);
      onPage(page, updates);
    };
    const error = await (snapshot
      ? followLog(context, context.log, { cursor: snapshot.cursor }, handlePage)
      : followLog(context, context.log, "start", joinFirstPages(handlePage)));
    if (error instanceof TrimmedError) {
      this.firstEntryNumber = error.firstEntryNumber;
    }
    // A document that has got no page yet is not bound to the deleted log.
    return (error instanceof TrimmedError && (!onPage || this.confirmedOnly)) ||
      (hasCode(error, "deleted") && context.binding.createdAfter === undefined)
      ? new RestartError()
      : error;
  }

  private checkFirstPage({
    entries,
    nextEntryNumber,
    createdAfter,
  }: Page): void {
    const firstEntryNumber = entries[0]?.number ?? nextEntryNumber;
    if (firstEntryNumber === createdAfter + 1) {
      return;
    }
    if (firstEntryNumber !== this.firstEntryNumber) {
      this.firstEntryNumber = firstEntryNumber;
      throw new RestartError();
    }
    if (this.snapshotError && !hasBaseSnapshot(entries)) {
      throw this.snapshotError;
    }
  }

  private async selectStart(): Promise<ReadStart> {
    const { client, log, doc, binding, signal } = this.context;
    this.snapshotError = undefined;
    for (const at of await this.listCandidates()) {
      const snapshot = await client.getSnapshot(log, {
        ...binding,
        signal,
        at,
      });
      if (!snapshot && at) {
        throw new RestartError(); // Another has replaced it since the listing.
      }
      const start = snapshot && (await this.loadSnapshot(snapshot));
      if (start) {
        return start;
      }
    }
    return { stored: new StoredDocument(doc) };
  }

  /** Returns the positions to try, in order. Undefined stands for the latest snapshot. */
  private async listCandidates(): Promise<({ cursor: string } | undefined)[]> {
    const { firstEntryNumber, confirmedOnly } = this;
    if (!firstEntryNumber && !confirmedOnly) {
      return this.prefersEntries ? [] : [undefined];
    }
    const usable = (await listUnnamedSnapshots(this.context)).filter(
      ({ entryNumber, confirmed }) =>
        firstEntryNumber ? entryNumber + 1 >= firstEntryNumber : confirmed,
    );
    // The lowest is the one that a trim has relied on.
    return confirmedOnly ? usable.slice(0, 1) : usable.reverse();
  }

  private async loadSnapshot({
    data,
    ...info
  }: Snapshot): Promise<ReadStart | undefined> {
    const { doc, log, onError } = this.context;
    try {
      const state = await decodeState(data);
      if (!doc.gc && !state.hasDeletedContent && !this.firstEntryNumber) {
        return undefined;
      }
      const stored = new StoredDocument(doc);
      stored.applyState(state, info);
      return { stored, snapshot: { ...info, update: state.update } };
    } catch (cause) {
      this.snapshotError = new RejectedError(
        "invalid",
        `the snapshot at entryNumber=${info.entryNumber} of log=${log} cannot be applied: ${toError(cause).message}`,
      );
      onError(this.snapshotError);
      return undefined;
    }
  }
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
