import {
  getPosition,
  getStartEntryNumber,
  groupElements,
  isAcknowledged,
  isRead,
  isRefused,
  type Append,
  type Operation,
  type Read,
  type ReportViolation,
} from "./history.js";
import { checkLinearizability } from "./linearizability.js";
import { ObservedLog } from "./observed-log.js";

/**
 * Checks the operations of all users, each user's in call order. They must remove only entries that
 * one of them has received, and end with a read of each whole log.
 */
export function checkLogs(history: Operation[], report: ReportViolation): void {
  for (const operations of groupElements(history, ({ log }) => log).values()) {
    const log = new ObservedLog(operations, report);
    const appends = operations.filter((call) => call.kind === "append");
    const deletes = operations.filter(
      (call) => call.kind === "delete" && !isRefused(call),
    );
    appends.forEach((append) => checkAppend(append, log, report));
    checkCallOrder(appends, log, report);
    operations.filter(isRead).forEach((read) => checkRead(read, log, report));
    operations
      .filter(isRead)
      .filter((read) =>
        deletes.some((removal) => continuesAfterDelete(read, removal)),
      )
      .forEach((read) => report("SUBSCRIPTION_ORDER", { read, deletes }));
    checkLinearizability(operations, log, report);
    operations
      .filter((operation) => !hasDocumentedOutcome(operation, deletes))
      .forEach((operation) => report("DOCUMENTED_OUTCOME", operation));
  }
}

function checkAppend(
  append: Append,
  log: ObservedLog,
  report: ReportViolation,
): void {
  const { values, range, expectedLastEntryNumber: expected, failure } = append;
  const numbers = values.map((value) => log.findEntryNumber(value));
  const [first] = numbers;
  const evidence = { append, numbers };
  if (numbers.some((number, index) => number !== (first && first + index))) {
    report("ATOMIC_BATCH", evidence);
  }
  if (first && isRefused(append)) {
    report("REFUSAL_HAS_NO_EFFECT", evidence);
  }
  if (!first && isAcknowledged(append)) {
    report("DURABILITY", evidence);
  } else if (
    range &&
    (range.firstEntryNumber !== first ||
      range.lastEntryNumber !== numbers.at(-1))
  ) {
    report("AGREEMENT", evidence);
  }
  if (
    expected !== undefined &&
    (first ? first !== expected + 1 : failure?.lastEntryNumber === expected)
  ) {
    report("CONDITION", evidence);
  }
}

function checkCallOrder(
  appends: Append[],
  log: ObservedLog,
  report: ReportViolation,
): void {
  const lastNumbersByClient = new Map<string, number>();
  for (const append of appends) {
    const client = `${append.user}/${append.clientIndex}`;
    const entryNumber = log.findEntryNumber(append.values[0]);
    const previousEntryNumber = lastNumbersByClient.get(client) ?? 0;
    if (entryNumber && entryNumber < previousEntryNumber) {
      report("CALL_ORDER", { append, entryNumber, previousEntryNumber });
    }
    lastNumbersByClient.set(client, entryNumber ?? previousEntryNumber);
  }
}

function checkRead(read: Read, log: ObservedLog, report: ReportViolation) {
  const { pages, ...call } = read;
  const promise = read.kind === "read" ? "READ_RANGE" : "SUBSCRIPTION_ORDER";
  pages.forEach((page, pageIndex) => {
    const from =
      pageIndex === 0 ? read.from : pages[pageIndex - 1].nextEntryNumber;
    const start = getStartEntryNumber(page);
    if (
      page.entries.some(([number], index) => number !== start + index) ||
      (typeof from === "number" && start !== from) ||
      (typeof from === "object" && page.entries.length > from.last) ||
      (from === "end" && page.entries.length > 0) ||
      (pageIndex === 0 && page.entries.length === 0 && !page.upToDate) ||
      page.receivedMillis > (read.endMillis ?? Infinity)
    ) {
      report(promise, { call, from, page });
    }
    if (page.upToDate && log.continuesBatch(page.nextEntryNumber)) {
      report("ATOMIC_BATCH", { call, page });
    }
  });
  const position = getPosition(read);
  const firstRetained = read.failure?.firstEntryNumber;
  if (
    firstRetained !== undefined &&
    !(typeof position === "number" && position < firstRetained)
  ) {
    report(promise, { call, position });
  }
  if (isOpenSubscription(read) && position !== log.lastEntryNumber + 1) {
    report("SUBSCRIPTION_PROGRESS", { call, position });
  }
}

function continuesAfterDelete({ pages }: Read, removal: Operation): boolean {
  const hasEntry = (entryNumber: number) =>
    pages.some(({ entries }) =>
      entries.some(([number]) => number === entryNumber),
    );
  return (
    removal.kind === "delete" &&
    isAcknowledged(removal) &&
    hasEntry(removal.beforeEntryNumber - 1) &&
    hasEntry(removal.beforeEntryNumber)
  );
}

function isOpenSubscription({ kind, endMillis }: Operation): boolean {
  return kind === "subscribe" && endMillis === undefined;
}

function hasDocumentedOutcome(
  operation: Operation,
  deletes: Operation[],
): boolean {
  const { kind, endMillis, failure, expectedCodes } = operation;
  if (endMillis === undefined) {
    return isOpenSubscription(operation);
  }
  const hasExpectedCode = expectedCodes.includes(failure?.code ?? "");
  switch (failure?.name) {
    case undefined:
      return true;
    case "RejectedError":
      return (
        hasExpectedCode ||
        (kind === "subscribe" &&
          failure.code === "deleted" &&
          deletes.some((removal) => removal.startMillis < endMillis))
      );
    case "TrimmedError":
      return isRead(operation);
    case "ConflictError":
      return (
        kind === "append" && operation.expectedLastEntryNumber !== undefined
      );
    case "OutcomeUnknownError":
      if (kind !== "append") {
        return kind === "delete" || (kind === "trim" && hasExpectedCode);
      }
      return (
        hasExpectedCode ||
        // An unanswered attempt may still find the log at the expected number.
        (failure.lastEntryNumber ?? Infinity) <
          (operation.expectedLastEntryNumber ?? 0) ||
        deletes.some((removal) => removal.startMillis < endMillis)
      );
    default:
      return false;
  }
}
