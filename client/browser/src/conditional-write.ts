import { hasCode, toError, type RejectionCode } from "./errors.js";
import {
  isSuccess,
  parseError,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { Attempts, type Requester } from "./requester.js";

/**
 * A compare-and-set. An attempt that was left at a failed server cannot take effect once the write
 * has been undone, since its version has changed by then. See journal/late-duplicate-writes.md.
 */
export interface ConditionalWrite {
  /** Reads the version. Without it, `createRequest` gets the latest refusal, if any. */
  versionRequest?: HttpRequest;
  createRequest: (versionResponse?: HttpResponse) => HttpRequest;
  /** A refusal that counts as success, unless an unanswered attempt has the same version. */
  successCode?: RejectionCode;
  sizeBytes?: number;
}

/** Repeats `write` until its version is current. */
export async function sendConditionalWrite(
  requester: Requester,
  { versionRequest, createRequest, successCode }: ConditionalWrite,
  signal: AbortSignal,
): Promise<HttpResponse> {
  const attempts = new Attempts();
  let response: HttpResponse | undefined;
  try {
    for (;;) {
      const request = createRequest(
        versionRequest
          ? await requester.fetchSuccess({
              createRequest: () => versionRequest,
              signal,
            })
          : response,
      );
      const earlierCount = attempts.unrejectedCount;
      response = await requester.fetchResponse({
        createRequest: () => request,
        signal,
        attempts,
      });
      if (isSuccess(response)) {
        return response;
      }
      const error = parseError(response);
      if (
        successCode &&
        hasCode(error, successCode) &&
        attempts.unrejectedCount === earlierCount
      ) {
        return response;
      }
      if (!hasCode(error, "version-changed")) {
        throw error;
      }
    }
  } catch (error) {
    throw attempts.getOutcome(toError(error));
  }
}
