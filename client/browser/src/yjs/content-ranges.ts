import * as Y from "yjs";

/** Clock ranges by client. Yjs has this structure only under the name of a delete set. */
export type RangeSet = Y.Snapshot["ds"];

/** Identifies all changes of a document, including those that wait for a predecessor. */
export interface ContentRanges {
  insertions: RangeSet;
  deletions: RangeSet;
}

export function createEmptyContent(): ContentRanges {
  return { insertions: Y.createDeleteSet(), deletions: Y.createDeleteSet() };
}

/** Leaves `target` unsorted. */
export function addRange(
  target: RangeSet,
  client: number,
  clock: number,
  len: number,
): void {
  const ranges = target.clients.get(client) ?? [];
  target.clients.set(client, ranges);
  ranges.push({ clock, len });
}

/** Takes time in proportion to the document's size. */
export function getContentRanges({ store }: Y.Doc): ContentRanges {
  const insertions = Y.createDeleteSet();
  for (const client of store.clients.keys()) {
    addRange(insertions, client, 0, Y.getState(store, client));
  }
  if (store.pendingStructs) {
    Y.decodeUpdateV2(store.pendingStructs.update)
      .structs.filter((struct) => !(struct instanceof Y.Skip))
      .forEach(({ id, length }) =>
        addRange(insertions, id.client, id.clock, length),
      );
  }
  const deletions = Y.createDeleteSetFromStructStore(store);
  return {
    insertions: Y.mergeDeleteSets([insertions]),
    deletions: store.pendingDs
      ? Y.mergeDeleteSets([deletions, Y.decodeUpdateV2(store.pendingDs).ds])
      : deletions,
  };
}

export function includesRanges(outer: RangeSet, inner: RangeSet): boolean {
  return Y.equalDeleteSets(outer, Y.mergeDeleteSets([outer, inner]));
}

/** The ranges of each client in `removed` must be sorted and disjoint. */
export function subtractRanges(ranges: RangeSet, removed: RangeSet): RangeSet {
  const result = Y.createDeleteSet();
  for (const [client, clientRanges] of Y.mergeDeleteSets([ranges]).clients) {
    const holes = removed.clients.get(client) ?? [];
    const remaining: typeof clientRanges = [];
    let index = 0;
    for (const range of clientRanges) {
      const endClock = range.clock + range.len;
      let { clock } = range;
      while (clock < endClock) {
        const hole = holes[index];
        if (hole && hole.clock <= clock) {
          clock = Math.max(clock, hole.clock + hole.len);
          index += clock <= endClock ? 1 : 0;
        } else {
          const len = Math.min(endClock, hole?.clock ?? Infinity) - clock;
          remaining.push({ clock, len });
          clock += len;
        }
      }
    }
    if (remaining.length > 0) {
      result.clients.set(client, remaining);
    }
  }
  return result;
}

/** The ranges of each client in `right` must be sorted and disjoint. */
export function intersectRanges(left: RangeSet, right: RangeSet): RangeSet {
  return subtractRanges(left, subtractRanges(left, right));
}

export function subtractContent(
  content: ContentRanges,
  removed: ContentRanges,
): ContentRanges {
  return {
    insertions: subtractRanges(content.insertions, removed.insertions),
    deletions: subtractRanges(content.deletions, removed.deletions),
  };
}

export function includesContent(
  outer: ContentRanges,
  inner: ContentRanges,
): boolean {
  return (
    includesRanges(outer.insertions, inner.insertions) &&
    includesRanges(outer.deletions, inner.deletions)
  );
}

/** Returns whether no part of an applied `update` still waits for content that it depends on. */
export function isIntegrated(update: Uint8Array, { store }: Y.Doc): boolean {
  if (!store.pendingStructs && !store.pendingDs) {
    return true;
  }
  const { structs, ds } = Y.decodeUpdate(update);
  return (
    structs.every(
      ({ id, length }) => id.clock + length <= Y.getState(store, id.client),
    ) &&
    [...ds.clients].every(([client, ranges]) =>
      ranges.every(
        ({ clock, len }) => clock + len <= Y.getState(store, client),
      ),
    )
  );
}
