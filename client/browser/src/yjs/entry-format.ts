/** An entry is a sequence of updates, each after its size, as `@durable-streams/y-durable-streams` writes it. */

import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";

/** An update without content, which other providers apply without effect. */
const SNAPSHOT_MARKER = new Uint8Array([0, 0]);

export function encodeEntry(updates: Uint8Array[]): Uint8Array {
  return encoding.encode((encoder) =>
    updates.forEach((update) => encoding.writeVarUint8Array(encoder, update)),
  );
}

export function decodeEntry(data: Uint8Array): Uint8Array[] {
  const decoder = decoding.createDecoder(data);
  const updates: Uint8Array[] = [];
  while (decoding.hasContent(decoder)) {
    updates.push(decoding.readVarUint8Array(decoder));
  }
  return updates;
}

export function encodeSnapshotEntry(state: Uint8Array): Uint8Array {
  return encodeEntry([SNAPSHOT_MARKER, state]);
}

/** The marker is the only update of its size. */
export function isSnapshotEntry(data: Uint8Array): boolean {
  return data[0] === SNAPSHOT_MARKER.length;
}
