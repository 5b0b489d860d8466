/** Builds the requests of the HTTP API, and parses its responses. */

import {
  checkInteger,
  ConflictError,
  hasCode,
  RejectedError,
  TrimmedError,
  type GemlogError,
  type RejectionCode,
} from "./errors.js";
import {
  concatenateBytes,
  decodeText,
  encodeText,
  type Head,
} from "./messages.js";
import type {
  AppendData,
  AwarenessAddress,
  Entry,
  EntryRange,
  ListOptions,
  LogAddress,
  Page,
  SnapshotPosition,
} from "./types.js";

export interface HttpRequest {
  method: "DELETE" | "GET" | "HEAD" | "POST" | "PUT";
  target: string;
  headers?: Head;
  body?: Uint8Array;
}

export interface HttpResponse {
  status: number;
  headers: Head;
  body: Uint8Array;
}

/** Entries in `format=length-prefixed`. The concatenation of two such bodies is a third. */
export interface EncodedEntries {
  body: Uint8Array;
  entryCount: number;
}

export const MAX_BODY_ENTRIES = 10_000;
export const MAX_BODY_BYTES = 10 << 20;
const LENGTH_PREFIX_BYTES = 4;

const RETRYABLE_STATUSES = [408, 429, 500, 503, 504];

export function isSuccess({ status }: HttpResponse): boolean {
  return status < 300;
}

/** Throws the error of `response`, unless it has one of `successCodes`. */
export function checkSuccess(
  response: HttpResponse,
  ...successCodes: RejectionCode[]
): void {
  if (!isSuccess(response) && !hasCode(parseError(response), ...successCodes)) {
    throw parseError(response);
  }
}

/** Returns the last entry number or the epoch, if an earlier attempt has completed the write. */
export function findEarlierResult({
  headers,
}: HttpResponse): number | undefined {
  const result = headers["gemlog-write-result"];
  return result === undefined ? undefined : Number(result);
}

export function isRetryable(response: HttpResponse): boolean {
  return (
    RETRYABLE_STATUSES.includes(response.status) &&
    !isLimitedBy(response, "quota-exceeded")
  );
}

/** Returns whether the response is the refusal of a quota, which every server would give. */
export function isLimitedBy(
  response: HttpResponse,
  code: "quota-exceeded" | "rate-limited",
): boolean {
  return response.status === 429 && hasCode(parseError(response), code);
}

export function encodeName(parameter: string, name: string): string {
  if (typeof name !== "string" || name === "" || /\p{Surrogate}/u.test(name)) {
    throw new RejectedError(
      "invalid",
      `${parameter}=${JSON.stringify(name)} is not a nonempty Unicode string`,
    );
  }
  return encodeURIComponent(name);
}

export function formatPath(log: string): string {
  return `/v1/stream/${encodeName("log", log)}`;
}

/** Returns the path of `address`, and the start of a query. */
export function formatTarget(address: LogAddress): string {
  return typeof address === "object"
    ? `${formatTarget(address.log)}&${formatAwareness(address)}`
    : `${formatPath(address)}?absent=empty`;
}

export function formatPresenceTarget(address: LogAddress): string {
  return typeof address === "object"
    ? `${formatPresenceTarget(address.log)}?${formatAwareness(address)}`
    : `/v1/presence/${encodeName("log", address)}`;
}

function formatAwareness({ awareness, bridge }: AwarenessAddress): string {
  return `awareness=${encodeName("awareness", awareness)}${bridge ? "&bridge=true" : ""}`;
}

export function checkCursor(cursor: string): string {
  if (!/^\d{16}_\d{16}\w*$/.test(cursor)) {
    throw new RejectedError(
      "invalid",
      `cursor=${JSON.stringify(cursor)} is not that of a page`,
    );
  }
  return cursor;
}

/** Returns the header that restricts a request to the log with `createdAfter`. */
export function formatIdentity(createdAfter: number | undefined): Head {
  return createdAfter === undefined
    ? {}
    : {
        "gemlog-created-after": String(
          checkInteger("createdAfter", createdAfter, 0),
        ),
      };
}

export function formatWriterEpoch(writerEpoch: number | undefined): Head {
  return writerEpoch === undefined
    ? {}
    : {
        "gemlog-writer-epoch": String(
          checkInteger("writerEpoch", writerEpoch, 1),
        ),
      };
}

export function addWriterEpoch(
  request: HttpRequest,
  options?: { writerEpoch?: number },
): HttpRequest {
  return {
    ...request,
    headers: { ...request.headers, ...formatWriterEpoch(options?.writerEpoch) },
  };
}

export function createListRequest(
  prefix: string,
  { after = "", limit }: ListOptions = {},
): HttpRequest {
  const formatName = (parameter: string, name: string) =>
    `${parameter}=${name === "" ? "" : encodeName(parameter, name)}`;
  const target = `/v1/streams?${formatName("prefix", prefix)}&${formatName("after", after)}`;
  return {
    method: "GET",
    target:
      limit === undefined
        ? target
        : `${target}&limit=${checkInteger("limit", limit, 1)}`,
  };
}

export function formatPosition(at?: SnapshotPosition): string | undefined {
  if (typeof at === "object") {
    return checkCursor(at?.cursor);
  }
  return at === undefined ? undefined : String(checkInteger("at", at, 0));
}

export function createForkRequest(
  source: string,
  target: string,
  at?: SnapshotPosition,
): HttpRequest {
  return {
    method: "PUT",
    target: formatPath(target),
    headers: {
      "stream-forked-from": formatPath(source),
      "stream-fork-offset": formatPosition(at),
    },
  };
}

export function createTrimRequest(
  log: string,
  beforeEntryNumber: number,
  createdAfter?: number,
): HttpRequest {
  return {
    method: "POST",
    target: `/v1/trim/${encodeName("log", log)}?before=${beforeEntryNumber}`,
    headers: formatIdentity(createdAfter),
  };
}

/** Copies `data`, so that the caller may reuse its arrays. */
export function encodeEntries(data: AppendData): EncodedEntries {
  const entries = [data].flat();
  if (entries.length === 0 || entries.length > MAX_BODY_ENTRIES) {
    throw new RejectedError(
      "invalid",
      `entries=${entries.length} is not between 1 and ${MAX_BODY_ENTRIES}`,
    );
  }
  const body = concatenateBytes(entries.flatMap(prefixWithLength));
  if (body.length > MAX_BODY_BYTES) {
    throw new RejectedError(
      "too-large",
      `bytes=${body.length}, including ${LENGTH_PREFIX_BYTES} per entry, exceeds the limit of ${MAX_BODY_BYTES}`,
    );
  }
  return { body, entryCount: entries.length };
}

export function toBytes(
  parameter: string,
  data: Uint8Array | string,
): Uint8Array {
  const bytes = typeof data === "string" ? encodeText(data) : data;
  // instanceof would refuse the arrays of another frame.
  if (!ArrayBuffer.isView(bytes) || bytes.BYTES_PER_ELEMENT !== 1) {
    throw new RejectedError(
      "invalid",
      `${parameter} of type=${typeof data} is neither a Uint8Array nor a string`,
    );
  }
  return bytes;
}

function prefixWithLength(entry: Uint8Array | string): Uint8Array[] {
  const bytes = toBytes("an entry", entry);
  const prefix = new Uint8Array(LENGTH_PREFIX_BYTES);
  new DataView(prefix.buffer).setUint32(0, bytes.length);
  return [prefix, bytes];
}

/** Returns the number of the last entry before `offset`. */
export function parseOffset(offset: string | undefined): number {
  return Number(offset?.split("_")[1]);
}

export function decodeBase64(text: string): Uint8Array {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) {
    bytes[index] = characters.charCodeAt(index);
  }
  return bytes;
}

function parseEntries(json: string): Entry[] {
  const entries = JSON.parse(json) as (Omit<Entry, "data"> & {
    base64: string;
  })[];
  return entries.map(({ number, timestampMillis, base64 }) => ({
    number,
    timestampMillis,
    data: decodeBase64(base64),
  }));
}

export function parseCreatedAfter(headers: Head): number {
  return Number(headers["gemlog-created-after"] ?? 0);
}

export function parsePage({ headers, body }: HttpResponse): Page {
  return {
    entries: parseEntries(decodeText(body)),
    nextEntryNumber: parseOffset(headers["stream-next-offset"]) + 1,
    cursor: headers["stream-next-offset"] ?? "",
    previousCursor: headers["gemlog-previous-offset"],
    createdAfter: parseCreatedAfter(headers),
    upToDate: "stream-up-to-date" in headers,
    closed: "stream-closed" in headers,
  };
}

/** Parses one chunk of a live read: a data event if it has entries, then a control event. */
export function parseEvents(chunk: Uint8Array): Page {
  const [controlJson = "", entriesJson = "[]"] = decodeText(chunk)
    .split("\n")
    .filter((line) => line.startsWith("data:"))
    .map((line) => line.slice("data:".length))
    .reverse();
  const control = JSON.parse(controlJson) as {
    streamNextOffset: string;
    createdAfter?: number;
  };
  return {
    entries: parseEntries(entriesJson),
    nextEntryNumber: parseOffset(control.streamNextOffset) + 1,
    cursor: control.streamNextOffset,
    createdAfter: control.createdAfter ?? 0,
    upToDate: "upToDate" in control,
    closed: "streamClosed" in control,
  };
}

/** Returns the numbers of `entryCount` entries at `entryIndex` of an append, if its response has them. */
export function parseEntryRange(
  { headers }: HttpResponse,
  entryIndex: number,
  entryCount: number,
): EntryRange | undefined {
  const header = headers["gemlog-first-entry"];
  if (header === undefined) {
    return undefined;
  }
  const firstEntryNumber = Number(header) + entryIndex;
  return {
    firstEntryNumber,
    lastEntryNumber: firstEntryNumber + entryCount - 1,
  };
}

/** Returns the log's first retained entry number, from the response to an append. */
export function parseFirstRetained({ headers }: HttpResponse): number {
  return Number(headers["gemlog-first-retained"] ?? 1);
}

/** The response to a HEAD request has no body. */
const CODES_BY_STATUS: Record<number, string> = {
  401: "unauthorized",
  403: "forbidden",
  404: "not-found",
  410: "deleted",
  423: "sealed",
};

export function parseError({
  status,
  headers,
  body,
}: HttpResponse): GemlogError {
  if (body.length === 0) {
    return new RejectedError(
      CODES_BY_STATUS[status] ?? "invalid",
      `the server responded with status=${status}`,
    );
  }
  const { code, message } = JSON.parse(decodeText(body)) as {
    code: string;
    message: string;
  };
  switch (code) {
    case "precondition-failed":
      return new ConflictError(
        message,
        parseOffset(headers["stream-next-offset"]),
      );
    case "trimmed":
      return new TrimmedError(message, Number(headers["gemlog-first-entry"]));
    default:
      return new RejectedError(code, message);
  }
}
