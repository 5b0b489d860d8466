/** Compares what a log and a snapshot have under the same ids. See journal/yjs-snapshot-with-other-values.md. */

import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import * as Y from "yjs";

export type Struct = ReturnType<typeof Y.decodeUpdate>["structs"][number];
type Content = Y.Item["content"];

const REPLACEMENT_CHARACTER = "\ufffd";
const SURROGATE = /[\ud800-\udfff]/;

/** Returns the structs of `doc` that have any of the clocks from `startClock` to before `endClock`. */
export function listStructs(
  { store }: Y.Doc,
  client: number,
  startClock: number,
  endClock: number,
): (Y.Item | Y.GC)[] {
  const structs = store.clients.get(client) ?? [];
  const lastClock = Math.min(endClock, Y.getState(store, client)) - 1;
  return lastClock < startClock
    ? []
    : structs.slice(
        Y.findIndexSS(structs, startClock),
        Y.findIndexSS(structs, lastClock) + 1,
      );
}

/** Returns whether `doc` has another position or value for an id of the `decoded` struct. */
export function contradictsStruct(doc: Y.Doc, decoded: Struct): boolean {
  const { client, clock } = decoded.id;
  return (
    decoded instanceof Y.Item &&
    listStructs(doc, client, clock, clock + decoded.length).some((item) =>
      item instanceof Y.Item
        ? !(hasSamePosition(doc, item, decoded) && hasSameValues(item, decoded))
        : !hasDeletedParent(doc, decoded, Math.max(item.id.clock, clock)),
    )
  );
}

/** Only the children of a deleted type lose their position. Yjs would drop each later insertion beside any other. */
function hasDeletedParent(doc: Y.Doc, decoded: Y.Item, clock: number): boolean {
  const findStruct = (id: unknown) =>
    id instanceof Y.ID
      ? listStructs(doc, id.client, id.clock, id.clock + 1)[0]
      : undefined;
  return (
    findStruct(decoded.parent)?.deleted === true ||
    [getOrigin(decoded, clock), decoded.rightOrigin]
      .map(findStruct)
      .some((neighbor) =>
        neighbor instanceof Y.Item
          ? (neighbor.parent as Y.AbstractType<unknown>)._item?.deleted
          : neighbor !== undefined,
      )
  );
}

function getOrigin({ id, origin }: Y.Item, clock: number): Y.ID | null {
  return clock === id.clock ? origin : Y.createID(id.client, clock - 1);
}

/** Splits and merges of items change neither the right origin nor the origin of any clock. */
function hasSamePosition(doc: Y.Doc, item: Y.Item, decoded: Y.Item): boolean {
  const clock = Math.max(item.id.clock, decoded.id.clock);
  if (
    !Y.compareIDs(getOrigin(item, clock), getOrigin(decoded, clock)) ||
    !Y.compareIDs(item.rightOrigin, decoded.rightOrigin)
  ) {
    return false;
  }
  // An update names the parent, by its id or its key in the document, only of an item without origins.
  const parent = decoded.parent as Y.ID | string | null;
  const type = item.parent as Y.AbstractType<unknown>;
  return (
    parent === null ||
    (item.parentSub === decoded.parentSub &&
      (typeof parent === "string"
        ? doc.share.get(parent) === item.parent
        : Y.compareIDs(type._item?.id ?? null, parent)))
  );
}

/** The ranges of the deletions tell whether content may be collected. */
function hasSameValues(left: Y.Item, right: Y.Item): boolean {
  if (
    left.content instanceof Y.ContentDeleted ||
    right.content instanceof Y.ContentDeleted
  ) {
    return true;
  }
  if (left.content.getRef() !== right.content.getRef()) {
    return false;
  }
  const leftValues = listValues(left.content);
  const rightValues = listValues(right.content);
  const isText = typeof leftValues === "string";
  const endClock = Math.min(
    left.id.clock + left.length,
    right.id.clock + right.length,
  );
  const startClock = Math.max(left.id.clock, right.id.clock);
  for (let clock = startClock; clock < endClock; clock++) {
    const leftValue = leftValues[clock - left.id.clock];
    const rightValue = rightValues[clock - right.id.clock];
    if (!(isText ? isSameCharacter : isDeepEqual)(leftValue, rightValue)) {
      return false;
    }
  }
  return true;
}

/** Returns one value for each clock. */
function listValues(content: Content): ArrayLike<unknown> {
  if (content instanceof Y.ContentString) {
    return content.str;
  }
  if (content instanceof Y.ContentFormat) {
    return [normalizeJson([content.key, content.value])];
  }
  if (content instanceof Y.ContentEmbed) {
    return [normalizeJson(content.embed)];
  }
  if (content instanceof Y.ContentDoc) {
    return [content.doc.guid];
  }
  if (content instanceof Y.ContentType) {
    const { constructor, nodeName, hookName } = content.type as {
      nodeName?: string;
      hookName?: string;
    };
    return [[constructor, nodeName, hookName]];
  }
  return content.getContent() as unknown[];
}

/** An update that waits for its predecessor is kept in version 2 of the encoding, which loses unpaired surrogates and `__proto__`. */
function normalizeJson(value: unknown): unknown {
  const bytes = encoding.encode((encoder) =>
    encoding.writeAny(encoder, value as encoding.AnyEncodable),
  );
  return decoding.readAny(decoding.createDecoder(bytes));
}

/** Yjs replaces both halves of a surrogate pair that it splits. */
function isSameCharacter(left: unknown, right: unknown): boolean {
  return (
    left === right ||
    (left === REPLACEMENT_CHARACTER && SURROGATE.test(right as string)) ||
    (right === REPLACEMENT_CHARACTER && SURROGATE.test(left as string))
  );
}

/** Ignores the order of keys, and those without a value, which only version 2 of the encoding keeps in an embed. */
function isDeepEqual(left: unknown, right: unknown): boolean {
  if (left instanceof Uint8Array && right instanceof Uint8Array) {
    return (
      left.length === right.length &&
      left.every((byte, index) => byte === right[index])
    );
  }
  if (!isObject(left) || !isObject(right)) {
    return left === right || Object.is(left, right);
  }
  return (
    Array.isArray(left) === Array.isArray(right) &&
    (!Array.isArray(left) || left.length === right.length) &&
    [
      ...Object.keys(left),
      ...Object.keys(right).filter((key) => !Object.hasOwn(left, key)),
    ].every((key) => isDeepEqual(left[key], right[key]))
  );
}

function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null;
}
