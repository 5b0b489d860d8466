import * as decoding from "lib0/decoding";

/** One editor's state in an update of `y-protocols/awareness`. It is null after a removal. */
export interface AwarenessEntry {
  clientId: number;
  clock: number;
  state: Record<string, unknown> | null;
}

export function decodeAwarenessUpdate(update: Uint8Array): AwarenessEntry[] {
  // lib0 reads strings from the underlying buffer, also beyond the end of a view.
  const decoder = decoding.createDecoder(update.slice());
  const entries: AwarenessEntry[] = [];
  for (let count = decoding.readVarUint(decoder); count > 0; count--) {
    const clientId = decoding.readVarUint(decoder);
    const clock = decoding.readVarUint(decoder);
    const state: unknown = JSON.parse(decoding.readVarString(decoder));
    if (typeof state !== "object") {
      throw new Error(
        `the awareness state of clientId=${clientId} has type=${typeof state}, and is not an object`,
      );
    }
    entries.push({ clientId, clock, state: state as AwarenessEntry["state"] });
  }
  return entries;
}
