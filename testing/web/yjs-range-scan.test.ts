/** The comparison of listed ranges accepts only snapshots that the rebuilt document accepts too. */

import { create as createRandom, int32, oneOf, type PRNG } from "lib0/prng";
import { expect, test, vi } from "vitest";
import * as Y from "yjs";
import {
  createEmptyContent,
  includesContent,
} from "../../client/browser/src/yjs/content-ranges.js";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { addEntryRanges } from "../../client/browser/src/yjs/range-scan.js";
import type { DocumentState } from "../../client/browser/src/yjs/snapshot-format.js";
import { StoredDocument } from "../../client/browser/src/yjs/stored-document.js";
import type { Entry, SnapshotInfo } from "../../client/browser/src/types.js";

vi.setConfig({ testTimeout: 120_000 });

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
function createHistory(
  random: PRNG,
  gc: boolean,
  edit: (doc: Y.Doc) => void,
): Entry[] {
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
    edit(editor);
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
      const entries = createHistory(random, gc, (doc) =>
        editDocument(doc, random, isNested),
      );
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

      const listed = addEntryRanges(createEmptyContent(), entries, stored);
      const matches = stored.matchesRanges(listed, ranges);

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

const VALUES = [
  NaN,
  -0,
  2n ** 40n,
  "\ud83d",
  [undefined, 0.1],
  { absent: undefined, nested: { bytes: Uint8Array.of(1) } },
  JSON.parse('{"__proto__": {"a": 1}, "b": "\\udc00"}') as object,
];

/** Uses every kind of content, and splits surrogate pairs. */
function editRichDocument(doc: Y.Doc, random: PRNG): void {
  const [text, array] = [doc.getText("text"), doc.getArray("array")];
  const fragment = doc.getXmlFragment("xml");
  const index = int32(random, 0, text.length);
  const attribute = oneOf(random, [
    true,
    null,
    { a: 0.1, b: undefined },
    VALUES.at(-1),
    "\ud83d",
  ]);
  oneOf(random, [
    () => editDocument(doc, random, /* isNested= */ true),
    () =>
      text.insert(index, oneOf(random, ["😀😀", "\ufeffé", "\ude00\ud83d"])),
    () => text.format(0, index, { mark: attribute }),
    () => text.insertEmbed(index, { attribute }),
    () =>
      array.insert(int32(random, 0, array.length), [
        { value: oneOf(random, VALUES) },
        1,
      ]),
    () => array.length > 0 && array.delete(int32(random, 0, array.length - 1)),
    () =>
      doc
        .getMap()
        .set(
          oneOf(random, KEYS),
          oneOf(random, [
            new Y.Doc(),
            Uint8Array.of(1, 2),
            new Y.XmlHook("hook"),
          ]),
        ),
    () => fragment.insert(0, [new Y.XmlElement("p"), new Y.XmlText("😀")]),
  ])();
}

function loadSnapshot(state: DocumentState, gc = true): StoredDocument {
  const stored = new StoredDocument(new Y.Doc({ gc }));
  stored.applyState(state, { entryNumber: 1 } as SnapshotInfo);
  return stored;
}

test("no correct snapshot contradicts its entries", () => {
  for (let seed = 1; seed <= SEED_COUNT; seed++) {
    const random = createRandom(seed);
    const entries = createHistory(random, seed % 2 === 0, (doc) =>
      editRichDocument(doc, random),
    );
    if (seed % 4 === 0) {
      entries.unshift(...entries.splice(int32(random, 0, entries.length)));
    }
    const included = entries.slice(0, int32(random, 1, entries.length));
    const stored = loadSnapshot(
      buildDocument(included, seed % 3 !== 0).getState(),
      seed % 5 !== 0,
    );

    const scanEntries = () =>
      addEntryRanges(createEmptyContent(), entries, stored);

    expect(scanEntries, `seed=${seed}`).not.toThrow();
    expect(
      stored.contradictsDocument(buildDocument(entries, seed % 7 !== 0)),
      `seed=${seed}`,
    ).toBe(false);
  }
});

test.each<[string, (doc: Y.Doc, isWrong: boolean) => unknown]>([
  ["text", (doc, isWrong) => doc.getText().insert(0, isWrong ? "a😁" : "a😀")],
  ["position", (doc, isWrong) => doc.getText().insert(isWrong ? 1 : 2, "x")],
  [
    "kind of tombstone",
    (doc, isWrong) => {
      doc.getText().delete(3, 1);
      const structs = doc.store.clients.get(doc.clientID)!;
      if (isWrong) {
        structs[1] = new Y.GC(structs[1].id, 1);
      }
    },
  ],
  ["root", (doc, isWrong) => doc.getText(String(isWrong)).insert(0, "x")],
  ["key", (doc, isWrong) => doc.getMap("map").set(String(isWrong), 1)],
  ["value", (doc, isWrong) => doc.getMap("map").set("a", { b: [isWrong] })],
  [
    "property",
    (doc, isWrong) => doc.getMap("map").set("a", isWrong ? { b: 1 } : {}),
  ],
  [
    "binary value",
    (doc, isWrong) =>
      doc.getMap("map").set("a", Uint8Array.of(Number(isWrong))),
  ],
  [
    "format",
    (doc, isWrong) => doc.getText().format(0, 1, { link: String(isWrong) }),
  ],
  [
    "type",
    (doc, isWrong) =>
      doc.getMap("map").set("a", isWrong ? new Y.Map() : new Y.Array()),
  ],
  [
    "element",
    (doc, isWrong) =>
      doc.getMap("map").set("a", new Y.XmlElement(String(isWrong))),
  ],
  [
    "subdocument",
    (doc, isWrong) =>
      doc.getMap("map").set("a", new Y.Doc({ guid: String(isWrong) })),
  ],
])(
  "a snapshot with another %s under the same ids contradicts the entries",
  (_, edit) => {
    const [right, wrong] = [false, true].map((isWrong) => {
      const doc = Object.assign(new Y.Doc(), { clientID: 1 });
      doc.getText().insert(0, "base");
      edit(doc, isWrong);
      return doc;
    });
    const data = encodeEntry([Y.encodeStateAsUpdate(right)]);
    const entries = [{ number: 1, timestampMillis: 0, data }];

    const stored = loadSnapshot({
      update: Y.encodeStateAsUpdateV2(wrong),
      hasDeletedContent: false,
    });

    expect(() => addEntryRanges(createEmptyContent(), entries, stored)).toThrow(
      "differs",
    );
    expect(stored.contradictsDocument(buildDocument(entries, true))).toBe(true);
  },
);
