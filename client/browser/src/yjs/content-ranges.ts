import * as Y from "yjs";

/** Clock ranges by client. Yjs has this structure only under the name of a delete set. */
export type RangeSet = Y.Snapshot["ds"];

/** Identifies all changes of a document, including those that wait for a predecessor. */
export interface ContentRanges {
  insertions: RangeSet;
  deletions: RangeSet;
}

/** Takes time in proportion to the document's size. */
export function getContentRanges({ store }: Y.Doc): ContentRanges {
  const insertions = Y.createDeleteSet();
  const addRange = (client: number, clock: number, len: number) => {
    const ranges = insertions.clients.get(client) ?? [];
    insertions.clients.set(client, ranges);
    ranges.push({ clock, len });
  };
  for (const client of store.clients.keys()) {
    addRange(client, 0, Y.getState(store, client));
  }
  if (store.pendingStructs) {
    Y.decodeUpdateV2(store.pendingStructs.update)
      .structs.filter((struct) => !(struct instanceof Y.Skip))
      .forEach(({ id, length }) => addRange(id.client, id.clock, length));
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
