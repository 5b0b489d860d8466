/** An entry is a sequence of updates, each after its size, as `@durable-streams/y-durable-streams` writes it. */

import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";

/** Starts a snapshot entry, followed by its range, which Yjs ignores. */
const EMPTY_UPDATE = new Uint8Array([0, 0]);

/** An entry that changes no document. */
export const EMPTY_ENTRY = Uint8Array.of(EMPTY_UPDATE.length, ...EMPTY_UPDATE);

/** A size below this takes one byte. */
const MIN_LONG_SIZE = 0x80;

/** The entries from which the provider of release 0.2.0 made a snapshot entry. */
export interface SnapshotRange {
  firstEntryNumber: number;
  nextEntryNumber: number;
}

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

/** The marker is the only empty update that has further bytes. */
export function isSnapshotEntry(data: Uint8Array): boolean {
  const size = data[0] ?? 0;
  return (
    size > EMPTY_UPDATE.length &&
    size < MIN_LONG_SIZE &&
    EMPTY_UPDATE.every((value, index) => data[1 + index] === value)
  );
}

export function decodeSnapshotRange(data: Uint8Array): SnapshotRange {
  const decoder = decoding.createDecoder(
    data.subarray(1 + EMPTY_UPDATE.length),
  );
  return {
    firstEntryNumber: decoding.readVarUint(decoder),
    nextEntryNumber: decoding.readVarUint(decoder),
  };
}
