/** Selects the snapshot or entry from which a document is read. See journal/yjs-whole-documents.md. */

import { RejectedError, toError } from "../errors.js";
import type { Snapshot, SnapshotInfo, StartPosition } from "../types.js";
import type { Context } from "./context.js";
import { decodeState, type DocumentState } from "./snapshot-format.js";
import { StoredDocument } from "./stored-document.js";

/**
 * Why a start and the entries after it should be the whole document:
 *
 * - `proved`: it is the log's beginning, or a confirmed snapshot.
 * - `base`: it is the snapshot that a trim or fork has relied on, so nothing is left to compare it with.
 * - `unknown`: earlier content may be missing.
 * - `unchecked`: it is an editor's snapshot or an absent log, and is yet to be compared with a trusted start.
 */
export type Trust = "proved" | "base" | "unknown" | "unchecked";

export interface ReadStart {
  stored: StoredDocument;
  snapshot?: Omit<Snapshot, "data"> & { state: DocumentState };
  from: StartPosition;
  trust: Trust;
  /** Why the document cannot be opened, unless the entries have a snapshot of release 0.2.0. */
  missingContentError?: Error;
}

/** Whether `stored` may have content that is in no entry, and that the next snapshot lacks. */
export function hasUncheckedSnapshot({ trust, snapshot }: ReadStart): boolean {
  return trust === "unchecked" && snapshot !== undefined;
}

/** Ends an attempt that a concurrent change of the log, or its first page, has made obsolete. */
export class RestartError extends Error {}

/** The log's entries below `firstEntryNumber` are gone, and no usable snapshot stands for them. */
export class MissingContentError extends RejectedError {
  constructor(
    log: string,
    readonly firstEntryNumber: number,
    cause?: Error,
  ) {
    super(
      "incomplete",
      `log=${log} is trimmed below entryNumber=${firstEntryNumber}, and ${cause?.message ?? "no snapshot reaches that entry"}`,
    );
  }
}

/** Takes one request. Returns undefined if the latest snapshot is unusable. */
export async function selectLatestStart(
  context: Context,
): Promise<ReadStart | undefined> {
  const { client, log, doc, binding, signal } = context;
  const snapshot = await client.getSnapshot(log, { ...binding, signal });
  if (!snapshot) {
    return createLogStart(doc);
  }
  const start = await loadSnapshot(context, snapshot);
  // Only the listing tells whether a confirmed snapshot's gap was in the log, or is a trim's.
  return start instanceof Error ||
    lacksDeletedContent(start, doc) ||
    (snapshot.confirmed && start.stored.hasPendingUpdates())
    ? undefined
    : { ...start, trust: snapshot.confirmed ? "proved" : "unchecked" };
}

/** Uses an editor's snapshot only for entries that the log no longer has. */
export async function selectTrustedStart(context: Context): Promise<ReadStart> {
  const { client, log, doc, binding, signal, onError } = context;
  const catalog = await client.getSnapshotCatalog(log, { ...binding, signal });
  if (!catalog) {
    return createLogStart(doc);
  }
  const { firstEntryNumber: first, logStart } = catalog;
  const hasAllEntries = first === 1 || logStart === "start";
  const unnamed = catalog.snapshots.filter(({ name }) => name === undefined);
  // The lowest one is the one that a trim or fork has relied on.
  const candidates = unnamed
    .filter(({ entryNumber }) => entryNumber + 1 >= first)
    .filter(({ confirmed }) => confirmed || !hasAllEntries)
    .sort((left, right) => Number(right.confirmed) - Number(left.confirmed));
  const isTrimmed =
    logStart === "trimmed" ||
    unnamed.some(({ entryNumber }) => entryNumber < first);
  const getTrust = (info: SnapshotInfo): Trust => {
    if (info.confirmed) {
      // Release 0.3.0 has confirmed snapshots of partial documents.
      return hasAllEntries || logStart === "trimmed" ? "proved" : "base";
    }
    return isTrimmed && info === candidates[0] ? "base" : "unknown";
  };
  let snapshotError: Error | undefined;
  for (const at of candidates) {
    const snapshot = await client.getSnapshot(log, { ...binding, signal, at });
    if (snapshot?.confirmed !== at.confirmed) {
      throw new RestartError(); // Another has replaced it since the listing.
    }
    const start = await loadSnapshot(context, snapshot);
    if (start instanceof Error) {
      snapshotError = start;
      continue;
    }
    if (lacksDeletedContent(start, doc)) {
      if (hasAllEntries) {
        break;
      }
      onError(
        new RejectedError(
          "incomplete",
          `a document with gc=false lacks the content that was deleted from log=${log} up to entryNumber=${at.entryNumber}, whose snapshot has none`,
        ),
      );
    }
    const trust = getTrust(at);
    // The retained entries complete an unproved snapshot that lacks them.
    const readsAll = trust !== "proved" && first <= at.entryNumber;
    return { ...start, trust, from: readsAll ? first : start.from };
  }
  return {
    stored: new StoredDocument(doc),
    from: first,
    trust: hasAllEntries ? "proved" : "unknown",
    missingContentError:
      isTrimmed && !hasAllEntries
        ? new MissingContentError(log, first, snapshotError)
        : undefined,
  };
}

/** Its first page decides whether it is the beginning. */
function createLogStart(doc: Context["doc"]): ReadStart {
  return { stored: new StoredDocument(doc), from: "start", trust: "proved" };
}

function lacksDeletedContent(
  { snapshot }: Pick<ReadStart, "snapshot">,
  { gc }: Context["doc"],
): boolean {
  return !gc && !snapshot?.state.hasDeletedContent;
}

/** Reports and returns the error if `data` cannot be applied. */
export async function loadSnapshot(
  { doc, log, onError }: Context,
  { data, ...info }: Snapshot,
): Promise<Omit<ReadStart, "trust"> | Error> {
  try {
    const state = await decodeState(data);
    const stored = new StoredDocument(doc);
    stored.applyState(state, info);
    return {
      stored,
      snapshot: { ...info, state },
      from: { cursor: info.cursor },
    };
  } catch (cause) {
    const error = new RejectedError(
      "invalid",
      `the snapshot at entryNumber=${info.entryNumber} of log=${log} cannot be applied: ${toError(cause).message}`,
    );
    onError(error);
    return error;
  }
}
