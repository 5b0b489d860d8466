import * as encoding from "lib0/encoding";
import * as Y from "yjs";
import type { RangeSet } from "./content-ranges.js";

type Struct = ReturnType<typeof Y.decodeUpdate>["structs"][number];

/**
 * Returns updates that together equal `update`, and of which none depends on a later one. Only one with
 * a single value may exceed `maxBytes`.
 */
export function splitUpdate(
  update: Uint8Array,
  maxBytes: number,
): Uint8Array[] {
  if (update.length <= maxBytes) {
    return [update];
  }
  const encodeParts = (structs: Struct[]): Uint8Array[] => {
    const part = encodeStructs(structs);
    const divisible = structs.length === 1 ? splitStruct(structs[0]!) : structs;
    const middle = divisible.length >> 1;
    return part.length <= maxBytes || middle === 0
      ? [part]
      : [divisible.slice(0, middle), divisible.slice(middle)].flatMap(
          encodeParts,
        );
  };
  return [
    ...encodeParts(sortCausally(Y.decodeUpdate(update).structs)),
    extractDeletions(update),
  ];
}

/** Returns an update with only the deletions of `update`. */
export function extractDeletions(update: Uint8Array): Uint8Array {
  const { to } = Y.parseUpdateMeta(update);
  return Y.diffUpdate(update, Y.encodeStateVector(to));
}

function groupByClient(structs: Struct[]): Map<number, Struct[]> {
  const structsByClient = new Map<number, Struct[]>();
  for (const struct of structs) {
    const clientStructs = structsByClient.get(struct.id.client) ?? [];
    structsByClient.set(struct.id.client, clientStructs);
    clientStructs.push(struct);
  }
  return structsByClient;
}

/** Puts each struct after its neighbors, its parent and its client's earlier ones. An update is sorted by client. */
function sortCausally(structs: Struct[]): Struct[] {
  const remaining = groupByClient([...structs].reverse());
  const sorted: Struct[] = [];
  /** The clients whose next struct waits for another's. Only a corrupt update has a cycle. */
  const waitingClients = new Set<number>();
  const findRemaining = ({ client, clock }: Y.ID) => {
    const next = remaining.get(client)?.at(-1);
    return next && next.id.clock <= clock && !waitingClients.has(client)
      ? next
      : undefined;
  };
  for (const struct of structs) {
    const first = findRemaining(struct.id);
    const stack = first ? [first] : [];
    for (let top = stack.at(-1); top; top = stack.at(-1)) {
      waitingClients.add(top.id.client);
      const dependency = listDependencies(top).map(findRemaining).find(Boolean);
      if (dependency) {
        stack.push(dependency);
      } else {
        stack.pop();
        waitingClients.delete(top.id.client);
        sorted.push(remaining.get(top.id.client)!.pop()!);
      }
    }
  }
  return sorted;
}

function listDependencies(struct: Struct): Y.ID[] {
  return struct instanceof Y.Item
    ? [struct.origin, struct.rightOrigin, struct.parent].filter(
        (id) => id instanceof Y.ID,
      )
    : [];
}

/** The structs of each client must be in order, and without a gap. */
export function encodeStructs(
  structs: Struct[],
  deletions: RangeSet = Y.createDeleteSet(),
): Uint8Array {
  const structsByClient = groupByClient(structs);
  const encoder = new Y.UpdateEncoderV1();
  encoding.writeVarUint(encoder.restEncoder, structsByClient.size);
  for (const [client, clientStructs] of structsByClient) {
    encoding.writeVarUint(encoder.restEncoder, clientStructs.length);
    encoder.writeClient(client);
    encoding.writeVarUint(encoder.restEncoder, clientStructs[0]!.id.clock);
    clientStructs.forEach((struct) => struct.write(encoder, 0));
  }
  encoding.writeVarUint(encoder.restEncoder, deletions.clients.size);
  for (const [client, ranges] of deletions.clients) {
    encoding.writeVarUint(encoder.restEncoder, client);
    encoding.writeVarUint(encoder.restEncoder, ranges.length);
    for (const { clock, len } of ranges) {
      encoder.writeDsClock(clock);
      encoder.writeDsLen(len);
    }
  }
  return encoder.toUint8Array();
}

/** Yjs merges adjacent insertions, so one item may have the content of many transactions. */
function splitStruct(struct: Struct): Struct[] {
  if (!(struct instanceof Y.Item) || struct.length === 1) {
    return [struct];
  }
  const { id, origin, rightOrigin, parent, parentSub } = struct;
  const left = struct.content.copy();
  let offset = struct.length >> 1;
  if (
    left instanceof Y.ContentString &&
    left.str.codePointAt(offset - 1)! > 0xffff
  ) {
    offset++; // Yjs would replace both halves of a surrogate pair.
  }
  const right = left.splice(offset);
  const createId = (delta: number) => Y.createID(id.client, id.clock + delta);
  const createItem = (
    id: Y.ID,
    origin: Y.ID | null,
    content: Y.Item["content"],
  ) =>
    new Y.Item(id, null, origin, null, rightOrigin, parent, parentSub, content);
  return [
    createItem(id, origin, left),
    createItem(createId(offset), createId(offset - 1), right),
  ];
}
