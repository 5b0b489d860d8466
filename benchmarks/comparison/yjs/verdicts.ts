/** Tells wrong documents from those that were only incomplete at the timeout. */

/** The final state of a tab, or of a new reader. */
export interface TabResult {
  roomIndex: number;
  /** `wrong` has content that is not in the schedule. `incomplete` still awaits a load, a save or an edit. */
  state: "complete" | "incomplete" | "wrong";
  hash: string;
  /** By Yjs client id, for each editor of the room. Only a reader that has loaded the document has them. */
  readerClocks?: Map<number, number>;
}

/**
 * A violation is a wrong document, a complete one that differs from the first of its room, or a reader
 * that lacks an acknowledged edit. `savedClocks` has the acknowledged clock of each Yjs client id.
 */
export function countVerdicts(
  results: TabResult[],
  savedClocks: Map<number, number>,
) {
  const expectedHashes = new Map(
    results
      .filter(({ state }) => state === "complete")
      .map(({ roomIndex, hash }) => [roomIndex, hash] as const)
      .reverse(),
  );
  const isViolation = ({ roomIndex, state, hash, readerClocks }: TabResult) =>
    state === "wrong" ||
    (state === "complete" && hash !== expectedHashes.get(roomIndex)) ||
    [...(readerClocks ?? [])].some(
      ([clientId, clock]) => clock < (savedClocks.get(clientId) ?? 0),
    );
  return {
    violationCount: results.filter(isViolation).length,
    incompleteCount: results.filter(
      (result) => result.state === "incomplete" && !isViolation(result),
    ).length,
  };
}
