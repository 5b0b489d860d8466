import { create, int32 } from "lib0/prng";
import { expect, test } from "vitest";
import * as Y from "yjs";
import { splitUpdate } from "../../client/browser/src/yjs/split-update.js";

/** Five clients take turns, and refer to each other's items as neighbors and as parents. */
function generateDocument(seed: number): Y.Doc {
  const random = create(seed);
  const doc = new Y.Doc();
  const texts = [doc.getText()];
  for (let step = 0; step < 200; step++) {
    doc.clientID = int32(random, 1, 5);
    const text = texts[int32(random, 0, texts.length - 1)];
    const index = int32(random, 0, text.length);
    if (step % 20 === 0) {
      texts.push(doc.getMap("pages").set(`page-${step}`, new Y.Text()));
    } else if (step % 5 === 0 && index < text.length) {
      text.delete(index, 1);
    } else {
      text.insert(index, `${step},`.repeat(int32(random, 1, 100)));
    }
  }
  return doc;
}

test.each([1, 2, 3])(
  "no part of an update depends on a later one, with seed=%i",
  (seed) => {
    const doc = generateDocument(seed);
    const copy = new Y.Doc();

    const parts = splitUpdate(Y.encodeStateAsUpdate(doc), 300);

    expect(parts.length).toBeGreaterThan(100);
    for (const part of parts) {
      Y.applyUpdate(copy, part);
      expect(copy.store.pendingStructs ?? copy.store.pendingDs).toBeNull();
    }
    expect(copy.getText().toJSON()).toBe(doc.getText().toJSON());
    expect(copy.getMap("pages").toJSON()).toEqual(doc.getMap("pages").toJSON());
  },
);
