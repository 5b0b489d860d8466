import { hasCode, toError } from "./errors.js";
import type { HttpRequest, HttpResponse } from "./http-api.js";
import { Attempts, type Requester } from "./requester.js";
import { createRandomId } from "./write-sender.js";

/**
 * A change that the controllers decide. Its version excludes a late attempt, and its id tells a retry
 * that an earlier attempt has made it. See journal/write-ids.md.
 */
export interface ConditionalWrite {
  versionRequest: HttpRequest;
  createRequest: (versionResponse: HttpResponse) => HttpRequest;
}

/** Repeats `write` until its version is current. */
export async function sendConditionalWrite(
  requester: Requester,
  { versionRequest, createRequest }: ConditionalWrite,
  signal: AbortSignal,
): Promise<HttpResponse> {
  for (;;) {
    const request = {
      ...createRequest(
        await requester.fetchSuccess({
          createRequest: () => versionRequest,
          signal,
        }),
      ),
      headers: { "gemlog-write-id": createRandomId() },
    };
    const attempts = new Attempts();
    try {
      return await requester.fetchSuccess({
        createRequest: () => request,
        signal,
        attempts,
      });
    } catch (error) {
      if (!hasCode(error, "version-changed")) {
        throw attempts.getOutcome(toError(error));
      }
    }
  }
}
