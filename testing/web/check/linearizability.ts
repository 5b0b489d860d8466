/**
 * A log's first and last entry numbers only rise. Each operation bounds one of them at some instant
 * of its call, so no upper bound may be below a lower bound from before that call.
 */

import {
  CLOCK_TOLERANCE_MILLIS,
  getStartEntryNumber,
  groupElements,
  isAcknowledged,
  isRead,
  isRefused,
  type Operation,
  type Read,
  type ReportViolation,
} from "./history.js";
import type { ObservedLog } from "./observed-log.js";

interface Bounds {
  minimum?: number;
  maximum?: number;
  /** Replaces the operation's. */
  endMillis?: number;
}

type Observation = Required<Bounds> &
  Pick<Operation, "user" | "log" | "kind" | "startMillis">;

export function checkLinearizability(
  operations: Operation[],
  log: ObservedLog,
  report: ReportViolation,
): void {
  const ends = collectObservations(operations, (operation) =>
    boundLastEntry(operation, log),
  );
  const starts = collectObservations(operations, boundFirstEntry);
  findRegressions(ends).forEach((pair) => report("LINEARIZABILITY", pair));
  findRegressions(starts).forEach((pair) => report("REMOVAL", pair));
  const removals = operations
    .filter((operation) => "beforeEntryNumber" in operation)
    .filter((removal) => !isRefused(removal));
  for (const start of starts.filter(({ minimum }) => minimum > 1)) {
    const requested = removals.some(
      ({ beforeEntryNumber, startMillis }) =>
        beforeEntryNumber >= start.minimum &&
        startMillis < start.endMillis + CLOCK_TOLERANCE_MILLIS,
    );
    if (!requested) {
      report("REMOVAL", start);
    }
  }
}

function collectObservations(
  operations: Operation[],
  getBounds: (operation: Operation) => Bounds[],
): Observation[] {
  return operations.flatMap((operation) => {
    const { user, log, kind, startMillis } = operation;
    return getBounds(operation).map(
      ({
        minimum = 0,
        maximum = Infinity,
        endMillis = operation.endMillis ?? Infinity,
      }) => ({ user, log, kind, startMillis, endMillis, minimum, maximum }),
    );
  });
}

function boundExactly(entryNumber: number | undefined): Bounds[] {
  return entryNumber === undefined
    ? []
    : [{ minimum: entryNumber, maximum: entryNumber }];
}

function boundLastEntry(operation: Operation, log: ObservedLog): Bounds[] {
  if (isRead(operation)) {
    // A subscription may lag after its first page.
    return operation.pages.map((page, index) => ({
      minimum: page.nextEntryNumber - 1,
      maximum: index === 0 ? findHighestLastEntry(operation) : undefined,
      endMillis: page.receivedMillis,
    }));
  }
  if (operation.kind !== "append") {
    return [];
  }
  const first = log.findEntryNumber(operation.values[0]);
  if (first === undefined) {
    return boundExactly(operation.failure?.lastEntryNumber);
  }
  const last = first + operation.values.length - 1;
  return [
    { minimum: isAcknowledged(operation) ? last : 0, maximum: first - 1 },
  ];
}

function findHighestLastEntry({
  from,
  pages: [page],
}: Read): number | undefined {
  if (page.upToDate) {
    return page.nextEntryNumber - 1;
  }
  return typeof from === "object"
    ? getStartEntryNumber(page) + from.last - 1
    : undefined;
}

function boundFirstEntry(operation: Operation): Bounds[] {
  switch (operation.kind) {
    case "append":
      return [];
    case "find-first":
      return boundExactly(operation.firstEntryNumber);
    case "trim":
    case "delete":
      return isAcknowledged(operation)
        ? [{ minimum: operation.beforeEntryNumber }]
        : [];
    case "read":
    case "subscribe":
      return [
        ...boundFirstEntryByPage(operation),
        ...boundExactly(operation.failure?.firstEntryNumber),
      ];
  }
}

function boundFirstEntryByPage({ from, pages: [page] }: Read): Bounds[] {
  if (!page) {
    return [];
  }
  const start = getStartEntryNumber(page);
  const startsLog =
    from === "start" ||
    (typeof from === "object" &&
      page.upToDate &&
      page.entries.length < from.last);
  return [
    {
      minimum: startsLog ? start : 0,
      maximum: start,
      endMillis: page.receivedMillis,
    },
  ];
}

/** The times of one user have an exact order. */
function findRegressions(observations: Observation[]): object[] {
  const byUser = groupElements(observations, ({ user }) => user);
  return [
    ...sweepObservations(observations, CLOCK_TOLERANCE_MILLIS),
    ...[...byUser.values()].flatMap((own) => sweepObservations(own, 0)),
  ];
}

function sweepObservations(
  observations: Observation[],
  toleranceMillis: number,
): object[] {
  const byStart = observations.toSorted(
    (a, b) => a.startMillis - b.startMillis,
  );
  const byEnd = observations.toSorted((a, b) => a.endMillis - b.endMillis);
  const regressions: object[] = [];
  let earlier: Observation | undefined;
  let endIndex = 0;
  for (const later of byStart) {
    while (byEnd[endIndex].endMillis + toleranceMillis < later.startMillis) {
      const completed = byEnd[endIndex++];
      if (completed.minimum > (earlier?.minimum ?? 0)) {
        earlier = completed;
      }
    }
    if (earlier && later.maximum < earlier.minimum) {
      regressions.push({ earlier, later });
    }
  }
  return regressions;
}
