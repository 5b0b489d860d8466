/** The base of every outcome other than success. */
export abstract class GemlogError extends Error {}

/** The condition of an append was false. The append had no effect, and never will. */
export class ConflictError extends GemlogError {
  override readonly name = "ConflictError";

  constructor(
    message: string,
    readonly lastEntryNumber: number,
  ) {
    super(message);
  }
}

/** The client's own codes, and the usual ones of the HTTP API. */
export type RejectionCode =
  | "aborted"
  | "client-closed"
  | "history-changed"
  | "incomplete"
  | "queue-full"
  | "subject-changed"
  | "wrong-snapshot"
  | "closed"
  | "deleted"
  | "fenced"
  | "forbidden"
  | "invalid"
  | "not-found"
  | "offset-beyond-end"
  | "prefix-deleting"
  | "quota-exceeded"
  | "sealed"
  | "slow-sender"
  | "snapshot-exists"
  | "snapshot-superseded"
  | "storage-full"
  | "too-large"
  | "unauthorized"
  | (string & {});

/** The request had no effect, and never will. */
export class RejectedError extends GemlogError {
  override readonly name = "RejectedError";

  constructor(
    readonly code: RejectionCode,
    message: string,
  ) {
    super(message);
  }
}

/** The write may have taken effect, or may still do so, once. `cause` has ended its retries. */
export class OutcomeUnknownError extends GemlogError {
  override readonly name = "OutcomeUnknownError";

  constructor(override readonly cause: Error) {
    super(`the write may have taken effect: ${cause.message}`);
  }
}

/** The requested entry was trimmed, or its plain number is that of a deleted log. The log now starts at `firstEntryNumber`. */
export class TrimmedError extends GemlogError {
  override readonly name = "TrimmedError";

  constructor(
    message: string,
    readonly firstEntryNumber: number,
  ) {
    super(message);
  }
}

export function hasCode(error: unknown, ...codes: RejectionCode[]): boolean {
  return error instanceof RejectedError && codes.includes(error.code);
}

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

export function checkInteger(
  parameter: string,
  value: number,
  minimum: number,
): number {
  if (!Number.isSafeInteger(value) || value < minimum) {
    throw new RejectedError(
      "invalid",
      `${parameter}=${value} is not an integer of at least ${minimum}`,
    );
  }
  return value;
}
