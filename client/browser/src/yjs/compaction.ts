import { hasCode, RejectedError } from "../errors.js";
import type { StartPosition } from "../types.js";
import { includesContent } from "./content-ranges.js";
import type { Context } from "./context.js";
import {
  createGapError,
  createUnprovedSurplusError,
  readTrustedContent,
} from "./document-reader.js";
import { EMPTY_ENTRY } from "./entry-format.js";
import { readLog } from "./follow-log.js";
import { loadSnapshot, type ReadStart } from "./read-start.js";
import { encodeState } from "./snapshot-format.js";
import { StoredDocument } from "./stored-document.js";

const MAX_ATTEMPTS = 3;

/**
 * Stores a confirmed snapshot of the log's entries, and returns the number of the last. It replaces
 * the other snapshots and lets retention trim, so it fails unless its content is the whole document.
 */
export async function confirmSnapshot(
  context: Context,
  attemptCount = 1,
): Promise<number> {
  const { client, log, binding, signal } = context;
  const options = { ...binding, signal };
  const read = await readTrustedContent(context);
  const { cursor, nextEntryNumber, formatError, baseEntryNumber } = read.stored;
  if (formatError) {
    throw formatError; // The snapshot would lack that entry.
  }
  if (baseEntryNumber !== undefined) {
    await checkWhole(context, read);
    const state = read.stored.getState();
    try {
      await client.putSnapshot(log, { cursor }, await encodeState(state), {
        ...options,
        confirm: true,
      });
    } catch (error) {
      if (!hasCode(error, "snapshot-superseded")) {
        throw error;
      }
      // Unless this read began with it, the other snapshot may lack the deleted content.
      if (
        state.hasDeletedContent &&
        !context.doc.gc &&
        read.snapshot?.entryNumber !== nextEntryNumber - 1
      ) {
        if (attemptCount === MAX_ATTEMPTS) {
          throw error;
        }
        await client.append(log, EMPTY_ENTRY, options); // Only a higher position replaces it.
        return confirmSnapshot(context, attemptCount + 1);
      }
    }
  }
  return nextEntryNumber - 1;
}

async function checkWhole(
  context: Context,
  { stored, trust, snapshot, from }: ReadStart,
): Promise<void> {
  const { client, log, binding, signal } = context;
  if (trust === "proved") {
    return;
  }
  if (
    trust !== "base" &&
    !(snapshot && (await lacksPredecessor(context, from)))
  ) {
    throw new RejectedError(
      "incomplete",
      `log=${log} may lack content before its first retained entry: check the document, and copy it to a new log`,
    );
  }
  if (stored.hasPendingUpdates()) {
    throw createGapError(log);
  }
  const latest = await client.getSnapshot(log, { ...binding, signal });
  if (
    latest &&
    !latest.confirmed &&
    latest.entryNumber < stored.nextEntryNumber
  ) {
    const other = await loadSnapshot(context, latest);
    if (
      !(other instanceof Error) &&
      !includesContent(stored.getRanges(), other.stored.getRanges())
    ) {
      throw createUnprovedSurplusError(log, latest.entryNumber);
    }
  }
}

/**
 * Returns whether the entries at `from` depend on content that they lack. A snapshot that supplies it is
 * then the base of a trimmed log, although the log's start is unknown.
 */
async function lacksPredecessor(
  context: Context,
  from: StartPosition,
): Promise<boolean> {
  const entries = new StoredDocument(context.doc);
  const error = await readLog(context, from, (page) =>
    entries.applyPage(page, context.onError),
  );
  if (error) {
    throw error;
  }
  return entries.hasPendingUpdates();
}
