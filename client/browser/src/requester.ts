import type { ChunkHandler, Connection } from "./connection.js";
import type { Connector } from "./connector.js";
import { hasCode, OutcomeUnknownError } from "./errors.js";
import { parseError, type HttpRequest, type HttpResponse } from "./http-api.js";
import { getBackoffMillis, raceAbort, sleep } from "./timing.js";
import type { TokenCache } from "./token-cache.js";

const RETRYABLE_STATUSES = [408, 429, 500, 503, 504];
const REFUSALS_BEFORE_FAILOVER = 4;
/** A link that stays too slow for a body would otherwise block the log's later appends for ever. */
const MAX_SLOW_UPLOADS = 2;

/** Counts the attempts of one write that were sent, and that no server has rejected. */
export class Attempts {
  unrejectedCount = 0;

  mayTakeEffect(): boolean {
    return this.unrejectedCount > 0;
  }

  /** Returns the outcome of the write, whose retries `error` has ended. */
  getOutcome(error: Error): Error {
    return this.mayTakeEffect() ? new OutcomeUnknownError(error) : error;
  }
}

export interface Call {
  /** Runs for each attempt. The request must be safe to repeat. */
  createRequest: (connection: Connection) => HttpRequest;
  signal: AbortSignal;
  attempts?: Attempts;
  onChunk?: ChunkHandler;
}

/** Repeats requests through lost connections, overload and expired tokens. */
export class Requester {
  constructor(
    readonly connector: Connector,
    private readonly tokens: TokenCache,
  ) {}

  /** Returns the first response that a retry would not change, or throws the reason of the signal. */
  async fetchResponse(call: Call): Promise<HttpResponse> {
    let failureCount = 0;
    let refusalCount = 0;
    let slowUploadCount = 0;
    let tokenRefreshed = false;
    for (;;) {
      const connection = await this.connector.getConnection(call.signal);
      const token = this.tokens.getToken();
      const response = await sendAttempt(
        connection,
        await raceAbort(token, call.signal),
        call,
      );
      if (response && !RETRYABLE_STATUSES.includes(response.status)) {
        if (tokenRefreshed || !refusesToken(response)) {
          return response;
        }
        this.tokens.discardToken(token);
        tokenRefreshed = true;
        continue;
      }
      if (response?.status === 408 && ++slowUploadCount === MAX_SLOW_UPLOADS) {
        return response;
      }
      tokenRefreshed = false; // The token may expire before the next attempt.
      if (
        response &&
        ++refusalCount >= REFUSALS_BEFORE_FAILOVER &&
        !connection.isTransferring()
      ) {
        refusalCount = 0;
        connection.close(parseError(response).message);
      }
      if (connection.isOpen()) {
        await sleep(getBackoffMillis(failureCount++), call.signal);
      }
    }
  }

  /** Like {@link fetchResponse}, but throws the error of an unsuccessful response. */
  async fetchSuccess(call: Call): Promise<HttpResponse> {
    const response = await this.fetchResponse(call);
    if (!isSuccess(response)) {
      throw parseError(response);
    }
    return response;
  }
}

export function isSuccess({ status }: HttpResponse): boolean {
  return status < 300;
}

function refusesToken(response: HttpResponse): boolean {
  return (
    !isSuccess(response) &&
    hasCode(parseError(response), "unauthorized", "forbidden")
  );
}

async function sendAttempt(
  connection: Connection,
  token: string | undefined,
  { createRequest, signal, attempts = new Attempts(), onChunk }: Call,
): Promise<HttpResponse | undefined> {
  signal.throwIfAborted();
  if (!connection.isOpen()) {
    return undefined;
  }
  const request = createRequest(connection);
  const headers = {
    ...request.headers,
    authorization: token && `Bearer ${token}`,
  };
  const pendingResponse = connection.sendRequest(
    { ...request, headers },
    signal,
    onChunk,
  );
  attempts.unrejectedCount++;
  const response = await pendingResponse;
  if (response?.headers["gemlog-outcome"] === "rejected") {
    attempts.unrejectedCount--;
  }
  return response;
}
