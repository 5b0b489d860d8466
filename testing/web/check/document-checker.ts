import {
  CLOCK_TOLERANCE_MILLIS,
  groupElements,
  type DocumentHistory,
  type DocumentLoad,
  type Edit,
  type ReportViolation,
} from "./history.js";

/** Checks the editors of one document. The last load of each must follow every edit and save. */
export function checkDocument(
  histories: DocumentHistory[],
  report: ReportViolation,
): void {
  const editsByValue = groupElements(
    histories.flatMap(({ edits }) => edits),
    ({ value }) => value,
  );
  for (const { values, ...load } of histories.flatMap(({ loads }) => loads)) {
    const loaded = new Set(values);
    if (loaded.size < values.length) {
      report("AT_MOST_ONCE", { load, values });
    }
    for (const value of values.filter((value) => !editsByValue.has(value))) {
      report("INTEGRITY", { load, value });
    }
    for (const [value, edits] of editsByValue) {
      if (
        loaded.has(value)
          ? isSavedBefore(load, edits, "delete")
          : mustBePresent(load, edits)
      ) {
        report("SAVE_STATE", { load, edits });
      }
    }
  }
  const finalStates = histories.flatMap(({ finalValues, loads }) => [
    finalValues.join(),
    loads.at(-1)?.values.join(),
  ]);
  if (new Set(finalStates).size > 1) {
    report("CONVERGENCE", { finalStates });
  }
}

type Interval = Omit<DocumentLoad, "values">;

function isSavedBefore(
  load: Interval,
  edits: Edit[],
  expectedKind: Edit["kind"],
): boolean {
  return edits.some(
    ({ kind, savedMillis = Infinity }) =>
      kind === expectedKind &&
      savedMillis + CLOCK_TOLERANCE_MILLIS < load.startMillis,
  );
}

function mustBePresent(load: Interval, edits: Edit[]): boolean {
  return (
    isSavedBefore(load, edits, "insert") &&
    !edits.some(
      ({ kind, startMillis }) =>
        kind === "delete" &&
        startMillis < load.endMillis + CLOCK_TOLERANCE_MILLIS,
    )
  );
}
