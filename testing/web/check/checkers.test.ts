import { expect, test } from "vitest";
import { checkDocument } from "./document-checker.js";
import type {
  Append,
  Call,
  DocumentHistory,
  Failure,
  PageRecord,
  PromiseName,
  Read,
  Removal,
  ReportViolation,
} from "./history.js";
import { checkLogs } from "./log-checker.js";

const createFailure = (name: string, fields?: Partial<Failure>): Failure => ({
  name,
  message: "",
  ...fields,
});

function createCall(user: string, startMillis: number): Call {
  return {
    user,
    clientIndex: 0,
    log: "log",
    startMillis,
    endMillis: startMillis + 10,
    expectedCodes: ["aborted"],
  };
}

function createAppend(
  startMillis: number,
  values: string,
  fields?: Partial<Append>,
): Append {
  return {
    ...createCall("writer", startMillis),
    kind: "append",
    values: [...values],
    ...fields,
  };
}

function createPage(
  receivedMillis: number,
  firstEntryNumber: number,
  values: string,
): PageRecord {
  return {
    receivedMillis,
    entries: [...values].map((value, index) => [
      firstEntryNumber + index,
      value,
    ]),
    nextEntryNumber: firstEntryNumber + values.length,
    upToDate: true,
  };
}

function createRead(
  startMillis: number,
  firstEntryNumber: number,
  values: string,
): Read {
  const pages = [createPage(startMillis + 9, firstEntryNumber, values)];
  return {
    ...createCall("reader", startMillis),
    kind: "read",
    from: "start",
    pages,
  };
}

/** The log gets the entries a to e, and then loses a to a trim. */
function createLogHistory() {
  const unknown = createFailure("OutcomeUnknownError", { code: "aborted" });
  const subscription: Read = {
    ...createCall("follower", 0),
    kind: "subscribe",
    from: 1,
    endMillis: undefined,
    pages: [
      createPage(150, 1, "ab"),
      createPage(250, 3, "c"),
      createPage(550, 4, "de"),
    ],
  };
  const trim: Removal = {
    ...createCall("writer", 800),
    kind: "trim",
    beforeEntryNumber: 2,
  };
  return {
    subscription,
    batch: createAppend(100, "ab", {
      range: { firstEntryNumber: 1, lastEntryNumber: 2 },
    }),
    conditional: createAppend(200, "c", { expectedLastEntryNumber: 2 }),
    conflict: createAppend(300, "x", {
      expectedLastEntryNumber: 2,
      failure: createFailure("ConflictError", { lastEntryNumber: 3 }),
    }),
    unknownStored: createAppend(400, "d", { failure: unknown }),
    last: createAppend(401, "e"),
    unknownLost: createAppend(600, "y", { failure: unknown }),
    read: createRead(700, 1, "abcde"),
    trim,
    finalRead: createRead(900, 2, "bcde"),
  };
}

function createDocumentHistory(): DocumentHistory {
  return {
    edits: [
      { kind: "insert", value: "a", startMillis: 0, savedMillis: 10 },
      { kind: "insert", value: "b", startMillis: 20, savedMillis: 30 },
      { kind: "delete", value: "a", startMillis: 200, savedMillis: 210 },
      { kind: "insert", value: "unsaved", startMillis: 220 },
    ],
    loads: [
      { startMillis: 100, endMillis: 110, values: ["a", "b"] },
      { startMillis: 300, endMillis: 310, values: ["b"] },
    ],
    finalValues: ["b"],
  };
}

function collectViolations(
  runCheck: (report: ReportViolation) => void,
): PromiseName[] {
  const promises: PromiseName[] = [];
  runCheck((promise) => promises.push(promise));
  return promises;
}

type LogHistory = ReturnType<typeof createLogHistory>;
type Mutation<History> = [PromiseName, string, (history: History) => unknown];

const findLogViolations = (history: LogHistory) =>
  collectViolations((report) => checkLogs(Object.values(history), report));
const findDocumentViolations = (history: DocumentHistory) =>
  collectViolations((report) => checkDocument([history], report));

test("correct histories have no violation", () => {
  expect(findLogViolations(createLogHistory())).toEqual([]);
  expect(findDocumentViolations(createDocumentHistory())).toEqual([]);
});

test.each<Mutation<LogHistory>>([
  [
    "AGREEMENT",
    "two orders",
    (history) => (history.read = createRead(700, 1, "abced")),
  ],
  [
    "AGREEMENT",
    "a wrong number",
    (history) => history.batch.range!.lastEntryNumber++,
  ],
  [
    "AT_MOST_ONCE",
    "a duplicate",
    (history) => (history.finalRead = createRead(900, 2, "bcdee")),
  ],
  ["ATOMIC_BATCH", "half a batch", (history) => history.last.values.push("f")],
  [
    "ATOMIC_BATCH",
    "an end within a batch",
    (history) => (history.read = createRead(100, 1, "a")),
  ],
  [
    "CALL_ORDER",
    "a late unknown append",
    (history) => {
      history.unknownStored.values = ["e"];
      history.last.values = ["d"];
    },
  ],
  [
    "CONDITION",
    "a false condition",
    (history) => (history.conditional.expectedLastEntryNumber = 1),
  ],
  [
    "CONDITION",
    "a false conflict",
    (history) => (history.conflict.expectedLastEntryNumber = 3),
  ],
  [
    "DENSE_NUMBERS",
    "an unused number",
    (history) => (history.finalRead = createRead(900, 7, "")),
  ],
  [
    "DOCUMENTED_OUTCOME",
    "no outcome",
    (history) => delete history.last.endMillis,
  ],
  [
    "DOCUMENTED_OUTCOME",
    "an unknown outcome without a cause",
    (history) => (history.unknownLost.expectedCodes = []),
  ],
  [
    "DOCUMENTED_OUTCOME",
    "a rejection without a cause",
    (history) => (history.unknownLost.failure = createFailure("RejectedError")),
  ],
  [
    "DURABILITY",
    "a lost append",
    (history) => delete history.unknownLost.failure,
  ],
  [
    "INTEGRITY",
    "an entry of another log",
    (history) => (history.unknownStored.log = "other"),
  ],
  [
    "LINEARIZABILITY",
    "a stale read",
    (history) => (history.read = createRead(700, 1, "abcd")),
  ],
  [
    "LINEARIZABILITY",
    "a stale read just after the user's own append",
    (history) =>
      (history.read = { ...createRead(412, 1, "abcd"), user: "writer" }),
  ],
  [
    "LINEARIZABILITY",
    "a read of a future entry",
    (history) => (history.read = createRead(300, 1, "abcd")),
  ],
  [
    "LINEARIZABILITY",
    "a stale conflict",
    (history) => (history.conflict.failure!.lastEntryNumber = 0),
  ],
  ["READ_RANGE", "a wrong start", (history) => (history.read.from = 2)],
  [
    "READ_RANGE",
    "too many entries",
    (history) => (history.read.from = { last: 4 }),
  ],
  [
    "REFUSAL_HAS_NO_EFFECT",
    "a stored conflict",
    (history) => (history.conditional.failure = history.conflict.failure),
  ],
  [
    "REMOVAL",
    "a trim without effect",
    (history) => history.trim.beforeEntryNumber++,
  ],
  [
    "REMOVAL",
    "an unrequested trim",
    (history) => history.trim.beforeEntryNumber--,
  ],
  [
    "SUBSCRIPTION_ORDER",
    "a gap",
    (history) => history.subscription.pages.splice(1, 1),
  ],
  [
    "SUBSCRIPTION_ORDER",
    "a repeated entry",
    (history) => history.subscription.pages.push(createPage(560, 5, "e")),
  ],
  [
    "SUBSCRIPTION_ORDER",
    "a page after cancel",
    (history) => (history.subscription.endMillis = 500),
  ],
  [
    "SUBSCRIPTION_PROGRESS",
    "a stall",
    (history) => history.subscription.pages.pop(),
  ],
])("%s reports %s", (promise, _, mutateHistory) => {
  const history = createLogHistory();
  mutateHistory(history);
  expect(findLogViolations(history)).toContain(promise);
});

test.each<Mutation<DocumentHistory>>([
  [
    "AT_MOST_ONCE",
    "a duplicate",
    (history) => history.loads[0].values.push("a"),
  ],
  [
    "CONVERGENCE",
    "a different editor",
    (history) => history.finalValues.push("unsaved"),
  ],
  [
    "INTEGRITY",
    "an unsent value",
    (history) => history.loads[0].values.push("c"),
  ],
  [
    "SAVE_STATE",
    "a lost insertion",
    (history) => (history.edits[3].savedMillis = 230),
  ],
  ["SAVE_STATE", "an early report", (history) => history.loads[0].values.pop()],
  [
    "SAVE_STATE",
    "a lost deletion",
    (history) =>
      history.loads.unshift({ ...history.loads[1], values: ["a", "b"] }),
  ],
])("%s reports %s in a document", (promise, _, mutateHistory) => {
  const history = createDocumentHistory();
  mutateHistory(history);
  expect(findDocumentViolations(history)).toEqual([promise]);
});
