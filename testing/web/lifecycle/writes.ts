/** Draws write requests, each with the results that the model allows. */

import * as prng from "lib0/prng";
import { computeDigest, type HttpRequest } from "./http-client.js";
import * as model from "./model.js";
import type { Log } from "./model.js";

export interface Write extends HttpRequest {
  kind: string;
  name: string;
  /** The possible states after a success. Without any, the request must be refused. */
  successStates: Log[];
  /** The allowed refusals. */
  refusals: string[];
  /** The state if it is refused, unless that is the state before it. */
  refusedState?: Log;
  /** The state if it stops between its steps. */
  interruptedState?: Log;
}

export interface WriteContext {
  random: prng.PRNG;
  logs: Map<string, Log>;
  name: string;
  log: Log;
}

export const ABSENT_REFUSALS = ["404 not-found", "410 deleted"];

const JSON_HEADERS = { "content-type": "application/json" };
const LONG_SECONDS = 100_000;
const UNREACHED_NUMBER = 1_000_000;
const FORK_PAGE_BYTES = 1 << 20;

const drawData = (random: prng.PRNG) => prng.word(random, 6, 6);

function drawValues(random: prng.PRNG, minCount: number): string[] {
  const length = prng.int32(random, minCount, 3);
  return Array.from({ length }, () => drawData(random));
}

/** Excludes `createdAfter`, which as a plain number denotes the deleted log. */
function drawPosition({ random, log }: WriteContext): number {
  const lowest = Math.max(log.createdAfter + 1, model.getFirstNumber(log) - 2);
  return prng.int32(random, lowest, Math.max(lowest, log.lastNumber));
}

/** Expects `state` if the log exists. */
function createUpdate(
  { name, log }: WriteContext,
  kind: string,
  request: HttpRequest,
  state: Log,
): Write {
  return log.exists
    ? { kind, name, ...request, successStates: [state], refusals: [] }
    : { kind, name, ...request, successStates: [], refusals: ABSENT_REFUSALS };
}

function listReservationRefusals({ logs, name }: WriteContext): string[] {
  return model.mayBeReserved(logs, name) ? ["409 name-reserved"] : [];
}

/** The name must be absent. */
export function drawCreation(context: WriteContext, ttlSeconds = 0): Write {
  const { random, name, log } = context;
  const values = drawValues(random, 0);
  ttlSeconds ||= prng.oneOf(random, [0, 0, 0, LONG_SECONDS]);
  const states = model
    .listCreatedLogs(log)
    .map((created) => model.appendEntries({ ...created, ttlSeconds }, values));
  const expires = ttlSeconds === model.SHORT_SECONDS;
  return {
    kind: expires ? "expire" : "create",
    name,
    method: "PUT",
    path: `stream/${name}`,
    headers: {
      ...JSON_HEADERS,
      ...(ttlSeconds ? { "stream-ttl": `${ttlSeconds}` } : {}),
    },
    body: values.length > 0 ? JSON.stringify(values) : undefined,
    successStates: expires ? states.map(model.deleteLog) : states,
    refusals: listReservationRefusals(context),
  };
}

export function drawAppend(context: WriteContext, isLarge = false): Write {
  const { random, name, log } = context;
  const values = drawValues(random, 1);
  if (isLarge) {
    values.unshift(drawData(random).padEnd(FORK_PAGE_BYTES, "x"));
  }
  const request = {
    method: "POST",
    path: `stream/${name}`,
    headers: JSON_HEADERS,
    body: JSON.stringify(values),
  };
  const state = model.appendEntries(log, values.map(computeDigest));
  return createUpdate(context, "append", request, state);
}

export function drawTrim(context: WriteContext): Write {
  const { name, log } = context;
  const before = Math.min(drawPosition(context), log.lastNumber) + 1;
  const request = { method: "POST", path: `trim/${name}?before=${before}` };
  return createUpdate(context, "trim", request, model.trimLog(log, before));
}

export function drawDeletion(context: WriteContext): Write {
  const { name, log } = context;
  const request = { method: "DELETE", path: `stream/${name}` };
  const write = createUpdate(context, "delete", request, model.deleteLog(log));
  if (!log.unfinishedFork) {
    return write;
  }
  // It deletes an unfinished copy like a log, whose last number no read has shown.
  const discarded = { ...log, undetermined: true };
  return { ...write, successStates: [discarded], interruptedState: discarded };
}

export function drawRetention(context: WriteContext): Write {
  const { random, name, log } = context;
  const retainEntries = prng.oneOf(random, [0, 0, 1, 3]);
  const retainSeconds = prng.oneOf(random, [
    0,
    0,
    LONG_SECONDS,
    model.SHORT_SECONDS,
  ]);
  const headers = {
    "gemlog-retain-entries": `${retainEntries || "none"}`,
    "gemlog-retain-seconds": `${retainSeconds || "none"}`,
  };
  const request = { method: "PUT", path: `retention/${name}`, headers };
  const state = { ...log, retainEntries, retainSeconds };
  return createUpdate(context, "retain", request, state);
}

export function drawSnapshot(context: WriteContext): Write {
  const { random, name, log } = context;
  const query = prng.oneOf(random, [
    "",
    "",
    "confirm=true",
    "name=v1",
    "name=v2",
  ]);
  const snapshot = {
    name: new URLSearchParams(query).get("name") ?? "",
    entryNumber: drawPosition(context),
    confirmed: query === "confirm=true",
    data: drawData(random),
  };
  const request = {
    method: "PUT",
    path: `snapshot/${name}?at=${snapshot.entryNumber}${query && `&${query}`}`,
    body: snapshot.data,
  };
  const state = model.putSnapshot(log, snapshot);
  const write = createUpdate(context, "snapshot", request, state ?? log);
  if (!log.exists || (state && snapshot.entryNumber <= log.lastNumber)) {
    return write;
  }
  const refusal = state
    ? "400 offset-beyond-end"
    : `409 snapshot-${snapshot.name ? "exists" : "superseded"}`;
  return { ...write, successStates: [], refusals: [refusal] };
}

export function drawDiscard(context: WriteContext): Write {
  const { random, name, log } = context;
  if (log.snapshots.length === 0) {
    return drawRefusedWrite(context);
  }
  const discarded = prng.oneOf(random, log.snapshots);
  const query = discarded.name
    ? `name=${discarded.name}`
    : `at=${discarded.entryNumber}`;
  const request = { method: "DELETE", path: `snapshot/${name}?${query}` };
  const snapshots = log.snapshots.filter((other) => other !== discarded);
  return createUpdate(context, "discard", request, { ...log, snapshots });
}

/** Returns a write that is refused in every state, so it may overlap other writes. */
export function drawRefusedWrite({ random, name }: WriteContext): Write {
  const ifMatch = { "if-match": `"${UNREACHED_NUMBER}"` };
  const request = prng.oneOf<HttpRequest>(random, [
    { method: "DELETE", path: `snapshot/${name}?name=absent` },
    {
      method: "PUT",
      path: `snapshot/${name}?at=${UNREACHED_NUMBER}`,
      body: "state",
    },
    { method: "POST", path: `trim/${name}?before=2`, headers: ifMatch },
    { method: "DELETE", path: `stream/${name}`, headers: ifMatch },
    {
      method: "POST",
      path: `stream/${name}?absent=empty`,
      headers: { ...JSON_HEADERS, ...ifMatch },
      body: "0",
    },
  ]);
  const refusals = [
    ...ABSENT_REFUSALS,
    "400 offset-beyond-end",
    "409 content-type-mismatch",
    "409 name-reserved",
    "412 precondition-failed",
  ];
  return { kind: "refused", name, ...request, successStates: [], refusals };
}

/** `context` is that of the target. */
export function drawFork(context: WriteContext, sourceName: string): Write {
  const log = context.logs.get(sourceName)!;
  const position = prng.bool(context.random)
    ? drawPosition({ ...context, log })
    : undefined;
  return createFork(context, sourceName, position);
}

export function createFork(
  context: WriteContext,
  sourceName: string,
  position?: number,
): Write {
  const { logs, name, log: target } = context;
  const source = logs.get(sourceName)!;
  const firstNumber = model.getFirstNumber(source);
  const endNumber = position ?? source.lastNumber;
  const forks = model.listForks(source, target, endNumber);
  const refusals = Object.entries({
    "404 not-found": !source.exists,
    "409 deleted": !source.exists,
    "400 invalid": endNumber > source.lastNumber,
    "410 trimmed": forks.length === 0,
    "409 configuration-mismatch": target.exists,
    "409 name-used": !target.exists && target.lastNumber >= firstNumber,
  }).flatMap(([refusal, applies]) => (applies ? [refusal] : []));
  const write: Write = {
    kind: "fork",
    name,
    method: "PUT",
    path: `stream/${name}`,
    headers: {
      "stream-forked-from": `/v1/stream/${sourceName}`,
      ...(position === undefined
        ? {}
        : { "stream-fork-offset": `${position}` }),
    },
    // The request may repeat the one that created the target.
    successStates:
      target.exists && target.source === sourceName ? [target] : [],
    refusals: [...refusals, ...listReservationRefusals(context)],
  };
  if (refusals.length > 0) {
    return write;
  }
  const id = JSON.stringify([sourceName, source.createdAfter, forks]);
  const ownsNumbers =
    target.unfinishedFork === id ||
    (!target.unfinishedFork && target.maxUsedNumber === target.lastNumber);
  return {
    ...write,
    successStates: forks.map((fork) => ({ ...fork, source: sourceName })),
    refusals: [...write.refusals, ...(ownsNumbers ? [] : ["409 name-used"])],
    interruptedState: {
      ...target,
      maxUsedNumber: Math.max(target.maxUsedNumber, endNumber),
      unfinishedFork: ownsNumbers ? id : model.NO_RESUMABLE_FORK,
    },
  };
}
