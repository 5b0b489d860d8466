/** Builds the requests for snapshots and retention, and parses their responses. */

import { checkInteger, RejectedError } from "./errors.js";
import {
  encodeName,
  formatIdentity,
  formatPosition,
  MAX_BODY_BYTES,
  parseCreatedAfter,
  parseFirstRetained,
  parseOffset,
  toBytes,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { decodeText } from "./messages.js";
import type {
  PutSnapshotOptions,
  Retention,
  Snapshot,
  SnapshotInfo,
  SnapshotOptions,
} from "./types.js";

export function createSnapshotRequest(
  method: "DELETE" | "GET" | "PUT",
  log: string,
  { name, at, confirm, createdAfter }: SnapshotOptions & PutSnapshotOptions,
): HttpRequest {
  const parameters = {
    name: name === undefined ? undefined : encodeName("name", name),
    at: formatPosition(at),
    confirm: confirm === true || undefined,
  };
  const query = Object.entries(parameters)
    .filter(([, value]) => value !== undefined)
    .map(([parameter, value]) => `${parameter}=${value}`)
    .join("&");
  return {
    method,
    target: `/v1/snapshot/${encodeName("log", log)}${query && "?"}${query}`,
    headers: formatIdentity(createdAfter),
  };
}

/** Copies `data`, so that the caller may reuse its array. */
export function encodeSnapshot(data: Uint8Array | string): Uint8Array {
  const bytes = toBytes("a snapshot", data);
  if (bytes.length > MAX_BODY_BYTES) {
    throw new RejectedError(
      "too-large",
      `snapshot bytes=${bytes.length} exceeds the limit of ${MAX_BODY_BYTES}`,
    );
  }
  return new Uint8Array(bytes);
}

export function parseSnapshot(
  { headers, body }: HttpResponse,
  name?: string,
): Snapshot {
  const cursor = headers["stream-next-offset"] ?? "";
  return {
    name,
    cursor,
    entryNumber: parseOffset(cursor),
    sizeBytes: body.length,
    timestampMillis: Number(headers["gemlog-snapshot-timestamp"]),
    confirmed: "gemlog-snapshot-confirmed" in headers,
    createdAfter: parseCreatedAfter(headers),
    data: body,
  };
}

export function createSnapshotListRequest(
  log: string,
  createdAfter?: number,
): HttpRequest {
  return {
    method: "GET",
    target: `/v1/snapshots/${encodeName("log", log)}`,
    headers: formatIdentity(createdAfter),
  };
}

/** A log's snapshots and the start of its entries, at one instant. */
export interface SnapshotCatalog {
  snapshots: SnapshotInfo[];
  firstEntryNumber: number;
  /** Whether content precedes `firstEntryNumber`. Releases up to 0.3.0 did not record that. */
  logStart: "start" | "trimmed" | "unknown";
}

export function parseSnapshotCatalog(response: HttpResponse): SnapshotCatalog {
  const rows = JSON.parse(decodeText(response.body)) as (Omit<
    SnapshotInfo,
    "cursor"
  > & { offset: string })[];
  const logStart = response.headers["gemlog-log-start"];
  return {
    snapshots: rows.map(({ offset, ...info }) => ({ ...info, cursor: offset })),
    firstEntryNumber: parseFirstRetained(response),
    logStart:
      logStart === "start" || logStart === "trimmed" ? logStart : "unknown",
  };
}

export function createRetentionRequest(
  log: string,
  { entries, seconds }: Retention,
  createdAfter?: number,
): HttpRequest {
  const formatLimit = (parameter: string, value?: number) =>
    value === undefined ? "none" : String(checkInteger(parameter, value, 1));
  return {
    method: "PUT",
    target: `/v1/retention/${encodeName("log", log)}`,
    headers: {
      ...formatIdentity(createdAfter),
      "gemlog-retain-entries": formatLimit("entries", entries),
      "gemlog-retain-seconds": formatLimit("seconds", seconds),
    },
  };
}
