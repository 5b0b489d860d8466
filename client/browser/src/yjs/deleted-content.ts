import * as encoding from "lib0/encoding";
import * as Y from "yjs";
import { extractDeletions } from "./split-update.js";

type ItemFilter = (item: Y.Item) => boolean;

/** Encodes an `update` of `doc` again, without the content that `doc` has deleted since, and that `mayOmit` accepts. */
export function omitDeletedContent(
  update: Uint8Array,
  doc: Y.Doc,
  mayOmit: ItemFilter,
): Uint8Array {
  const { from, to } = Y.parseUpdateMeta(update);
  const insertions = [...from].flatMap(([client, startClock]) => {
    const endClock = Math.min(
      to.get(client) ?? 0,
      Y.getState(doc.store, client),
    );
    return startClock < endClock
      ? [encodeRange(doc, client, startClock, endClock, mayOmit)]
      : [];
  });
  return Y.mergeUpdates([extractDeletions(update), ...insertions]);
}

/** Yjs itself encodes only ranges that extend to a client's latest clock. */
function encodeRange(
  doc: Y.Doc,
  client: number,
  startClock: number,
  endClock: number,
  mayOmit: ItemFilter,
): Uint8Array {
  const clientStructs = doc.store.clients.get(client) ?? [];
  const structs = clientStructs.slice(
    Y.findIndexSS(clientStructs, startClock),
    Y.findIndexSS(clientStructs, endClock - 1) + 1,
  );
  const encoder = new Y.UpdateEncoderV1();
  encoding.writeVarUint(encoder.restEncoder, 1); // The number of clients with structs.
  encoding.writeVarUint(encoder.restEncoder, structs.length);
  encoder.writeClient(client);
  encoding.writeVarUint(encoder.restEncoder, startClock);
  for (const struct of structs) {
    const { clock } = struct.id;
    copyPrefix(
      struct,
      Math.min(struct.length, endClock - clock),
      mayOmit,
    ).write(encoder, Math.max(0, startClock - clock));
  }
  encoding.writeVarUint(encoder.restEncoder, 0); // The number of clients with deletions.
  return encoder.toUint8Array();
}

function copyPrefix(
  struct: Y.Item | Y.GC,
  length: number,
  mayOmit: ItemFilter,
) {
  if (!(struct instanceof Y.Item)) {
    return new Y.GC(struct.id, length);
  }
  // An UndoManager retains deleted content, but restores it as new items.
  const collectable =
    struct.deleted &&
    mayOmit(struct) &&
    !(struct.content instanceof Y.ContentType);
  let content = collectable ? new Y.ContentDeleted(length) : struct.content;
  if (content.getLength() > length) {
    content = content.copy();
    content.splice(length);
  }
  const { id, origin, rightOrigin, parent, parentSub } = struct;
  return new Y.Item(
    id,
    null,
    origin,
    null,
    rightOrigin,
    parent,
    parentSub,
    content,
  );
}
