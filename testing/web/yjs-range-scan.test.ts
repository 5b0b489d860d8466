/** The comparison of listed ranges accepts only snapshots that the rebuilt document accepts too. */

import { create as createRandom, int32, oneOf, type PRNG } from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import {
  createEmptyContent,
  includesContent,
} from "../../client/browser/src/yjs/content-ranges.js";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { addEntryRanges } from "../../client/browser/src/yjs/range-scan.js";
import { StoredDocument } from "../../client/browser/src/yjs/stored-document.js";
import type { Entry, SnapshotInfo } from "../../client/browser/src/types.js";

const SEED_COUNT = 300;
const STEP_COUNT = 30;
const KEYS = ["a", "b", "c"];

function editDocument(doc: Y.Doc, random: PRNG, isNested: boolean): void {
  const map = doc.getMap();
  const key = oneOf(random, KEYS);
  const value = map.get(key);
  const text = value instanceof Y.Text ? value : doc.getText("text");
  oneOf(random, [
    () => text.insert(int32(random, 0, text.length), "xy"),
    () => text.length > 0 && text.delete(int32(random, 0, text.length - 1), 1),
    () => map.set(key, isNested ? new Y.Text("z") : 1),
    () => map.delete(key),
  ])();
}

/** Returns the entries of three editors, which receive each other's updates late. */
function createHistory(random: PRNG, isNested: boolean, gc: boolean): Entry[] {
  const updates: Uint8Array[] = [];
  const editors = [1, 2, 3].map((clientId) => {
    const doc = Object.assign(new Y.Doc({ gc }), { clientID: clientId });
    doc.on("update", (update, origin) => origin ?? updates.push(update));
    return doc;
  });
  for (let step = 0; step < STEP_COUNT; step++) {
    const editor = oneOf(random, editors);
    if (int32(random, 0, 2) === 0) {
      updates.forEach((update) => Y.applyUpdate(editor, update, "log"));
    }
    editDocument(editor, random, isNested);
  }
  return updates.map((update, index) => ({
    number: index + 1,
    timestampMillis: 0,
    data: encodeEntry([update]),
  }));
}

function buildDocument(entries: Entry[], gc: boolean): StoredDocument {
  const stored = new StoredDocument(new Y.Doc({ gc }));
  stored.applyPage({ entries, nextEntryNumber: 0, cursor: "" }, (error) => {
    throw error;
  });
  return stored;
}

test.each([{ isNested: false }, { isNested: true }])(
  "listed ranges match no wrong snapshot, with isNested=$isNested",
  ({ isNested }) => {
    const verdicts = new Set<string>();
    for (let seed = 1; seed <= SEED_COUNT; seed++) {
      const random = createRandom(seed);
      const gc = seed % 4 !== 0;
      const entries = createHistory(random, isNested, gc);
      const entryNumber = int32(random, 1, entries.length);
      const fault = oneOf(random, ["none", "surplus", "omission"]);
      const included = entries.slice(0, entryNumber);
      if (fault === "omission") {
        included.splice(int32(random, 0, entryNumber - 1), 1);
      }
      const author = Object.assign(new Y.Doc({ gc }), {
        clientID: oneOf(random, [0, 4]),
      });
      Y.applyUpdateV2(author, buildDocument(included, gc).getState().update);
      if (fault === "surplus") {
        editDocument(author, random, isNested);
      }
      const stored = new StoredDocument(author);
      stored.applyState(
        { update: Y.encodeStateAsUpdateV2(author), hasDeletedContent: !gc },
        { entryNumber } as SnapshotInfo,
      );
      const ranges = stored.getRanges();
      stored.applyPage(
        { entries: entries.slice(entryNumber), nextEntryNumber: 0, cursor: "" },
        () => undefined,
      );

      const matches = stored.matchesRanges(
        addEntryRanges(createEmptyContent(), entries),
        ranges,
      );

      const trustedRanges = buildDocument(entries, gc).getRanges();
      const isCorrect =
        includesContent(trustedRanges, ranges) &&
        includesContent(stored.getRanges(), trustedRanges);
      // Only a deleted parent requires the rebuilt document.
      expect(matches, `seed=${seed}`).toBe(isCorrect && (matches || !isNested));
      verdicts.add(`${matches} ${isCorrect}`);
    }
    expect(verdicts.size).toBe(isNested ? 3 : 2);
  },
);
