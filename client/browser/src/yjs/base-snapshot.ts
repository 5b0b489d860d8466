/**
 * The provider of release 0.2.0 appends a snapshot as an entry, and trims the log. That log begins with
 * the entries that were appended during the upload, and which depend on that snapshot. Yjs takes
 * quadratic time for updates that precede their dependencies.
 */

import type { Entry, Page } from "../types.js";
import { decodeSnapshotRange, isSnapshotEntry } from "./entry-format.js";

/** Returns a handler that joins the first pages of a trimmed log, up to its base snapshot or its end. */
export function joinFirstPages(onPage: (page: Page) => void) {
  let heldEntries: Entry[] | undefined = [];
  return (page: Page): void => {
    const entries = heldEntries;
    if (!entries) {
      return onPage(page);
    }
    page.entries.forEach((entry) => entries.push(entry));
    if (
      page.upToDate ||
      page.entries.some((entry) => isBaseSnapshot(entry, entries))
    ) {
      heldEntries = undefined;
      onPage({ ...page, entries });
    }
  };
}

/** `entries` must begin with the log's first retained entry. */
export function hasBaseSnapshot(entries: readonly Entry[]): boolean {
  return entries.some((entry) => isBaseSnapshot(entry, entries));
}

/** `entries` must begin with the log's first retained entry. */
export function moveBaseSnapshotFirst(
  entries: readonly Entry[],
): readonly Entry[] {
  const base = entries.find((entry) => isBaseSnapshot(entry, entries));
  return base ? [base, ...entries.filter((entry) => entry !== base)] : entries;
}

function isBaseSnapshot({ data }: Entry, [first]: readonly Entry[]): boolean {
  try {
    return (
      isSnapshotEntry(data) &&
      decodeSnapshotRange(data).nextEntryNumber >= (first?.number ?? 0)
    );
  } catch {
    return false; // StoredDocument reports the invalid entry.
  }
}
