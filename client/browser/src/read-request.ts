import { checkInteger, RejectedError } from "./errors.js";
import {
  checkCursor,
  formatIdentity,
  formatTarget,
  type HttpRequest,
} from "./http-api.js";
import { checkOptions } from "./options.js";
import type { LogAddress, ReadOptions, StartPosition } from "./types.js";

export function createReadRequest(
  address: LogAddress,
  options: ReadOptions,
  live?: "sse",
): HttpRequest {
  const parameters = formatParameters(options);
  const { before, until, last, limit } = parameters;
  // With last or limit, the result is complete. A reader that pages backwards would skip a cut-off end.
  const paged =
    (before ?? until) !== undefined && (last ?? limit) === undefined
      ? true
      : undefined;
  const query = Object.entries({ ...parameters, paged, live })
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => `&${name}=${value}`)
    .join("");
  return {
    method: "GET",
    target: `${formatTarget(address)}&format=entries${query}`,
    headers: formatIdentity(options.createdAfter),
  };
}

function formatParameters({
  from,
  before,
  since,
  until,
  last,
  limit,
}: ReadOptions) {
  if (from !== undefined && last !== undefined) {
    throw new RejectedError(
      "invalid",
      "the options from and last exclude each other",
    );
  }
  return {
    ...formatStart(last === undefined ? (from ?? "start") : { last }),
    before: before === undefined ? undefined : formatOffset("before", before),
    since: checkOptionalNumber("since", since),
    until: checkOptionalNumber("until", until),
    limit: checkOptionalNumber("limit", limit),
  };
}

function formatStart(from: StartPosition): { offset?: string; last?: number } {
  if (typeof from === "object" && from !== null && "last" in from) {
    checkOptions("from", from, ["last"]);
    return { last: checkInteger("last", from.last, 0) };
  }
  if (from === "start" || from === "end") {
    return { offset: from === "start" ? "-1" : "now" };
  }
  return { offset: formatOffset("from", from) };
}

/** Returns the offset of a cursor, or of the position before an entry. */
function formatOffset(
  parameter: string,
  position: number | { cursor: string },
): string {
  if (typeof position !== "object" || position === null) {
    return String(checkInteger(parameter, position, 1) - 1);
  }
  return checkCursor(position.cursor);
}

function checkOptionalNumber(
  parameter: string,
  value: number | undefined,
): number | undefined {
  return value === undefined ? undefined : checkInteger(parameter, value, 0);
}
