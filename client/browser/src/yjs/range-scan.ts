/** Lists the ids in a log's entries without building its document. See journal/yjs-snapshot-check-cost.md. */

import * as Y from "yjs";
import { concatenateBytes } from "../messages.js";
import type { Entry } from "../types.js";
import {
  addRange,
  createEmptyContent,
  type ContentRanges,
} from "./content-ranges.js";
import type { Context } from "./context.js";
import { decodeEntry } from "./entry-format.js";
import { readLog } from "./follow-log.js";
import { selectTrustedStart, type Trust } from "./read-start.js";
import type { StoredDocument } from "./stored-document.js";

/** The limit of a server's page. Scanning one takes about as long as applying 1,000 entries. */
const MAX_PAGE_ENTRIES = 10_000;

export interface RangeScan {
  /** Lacks the deletions that only Yjs derives, as from a conflict. */
  ranges: ContentRanges;
  nextEntryNumber: number;
  trust: Trust;
}

/**
 * Returns the ranges of a trusted start and of the entries up to the log's current end. Returns undefined if
 * those contradict `unchecked`, after any failure, and for a start that only its first page classifies.
 * `readTrustedContent` handles those cases.
 */
export async function scanTrustedRanges(
  context: Context,
  unchecked: StoredDocument,
  onPage: () => void,
): Promise<RangeScan | undefined> {
  const start = await selectTrustedStart(context).catch(() => undefined);
  if (
    !start ||
    start.trust === "unknown" ||
    start.from === "start" ||
    unchecked.contradictsDocument(start.stored)
  ) {
    return undefined;
  }
  const { stored, from, trust } = start;
  const scan = { ranges: stored.getRanges(), nextEntryNumber: 1, trust };
  const error = await readLog(
    context,
    from,
    ({ entries, nextEntryNumber }) => {
      scan.ranges = addEntryRanges(scan.ranges, entries, unchecked);
      scan.nextEntryNumber = nextEntryNumber;
      onPage();
    },
    MAX_PAGE_ENTRIES,
  );
  return error ? undefined : scan;
}

/** Returns the union of `ranges` and those that `entries` list. Throws if one is invalid, or contradicts `unchecked`. */
export function addEntryRanges(
  ranges: ContentRanges,
  entries: readonly Pick<Entry, "data">[],
  unchecked: StoredDocument,
): ContentRanges {
  const { insertions, deletions } = createEmptyContent();
  // V8 allocates a buffer for the first view of each short array, which takes longer than the decoding.
  const bytes = concatenateBytes(entries.map(({ data }) => data));
  let offset = 0;
  for (const { data } of entries) {
    const view = bytes.subarray(offset, (offset += data.length));
    for (const update of decodeEntry(view)) {
      const { structs, ds } = Y.decodeUpdate(update);
      for (const struct of structs) {
        if (unchecked.contradictsStruct(struct)) {
          throw new Error(
            `the snapshot differs at client=${struct.id.client} and clock=${struct.id.clock}`,
          );
        }
        if (!(struct instanceof Y.Skip)) {
          addRange(
            insertions,
            struct.id.client,
            struct.id.clock,
            struct.length,
          );
        }
      }
      ds.clients.forEach((clientRanges, client) =>
        clientRanges.forEach(({ clock, len }) =>
          addRange(deletions, client, clock, len),
        ),
      );
    }
  }
  return {
    insertions: Y.mergeDeleteSets([ranges.insertions, insertions]),
    deletions: Y.mergeDeleteSets([ranges.deletions, deletions]),
  };
}
