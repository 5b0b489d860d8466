import type { ChunkHandler, Connection } from "./connection.js";
import type { Connector } from "./connector.js";
import { hasCode, OutcomeUnknownError } from "./errors.js";
import { Hedger } from "./hedger.js";
import {
  isLimitedBy,
  isRetryable,
  isSuccess,
  parseError,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import {
  getBackoffMillis,
  getFailoverDelayMillis,
  raceAbort,
  sleep,
} from "./timing.js";
import type { TokenCache } from "./token-cache.js";

const REFUSALS_BEFORE_FAILOVER = 4;
/** A link that stays too slow for a body would otherwise block the log's later appends for ever. */
const MAX_SLOW_UPLOADS = 2;
/** A new token may be revoked too if its issuer is slow, or its clock is slightly behind. */
const REVOCATION_DELAY_MILLIS = 1000;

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
  /** For a producer's request: whether two attempts may be in progress at once, which requires that they are equal. */
  hedging?: "repeat" | "ping";
  onChunk?: ChunkHandler;
  /** Delays the repetition after a lost connection by a random time up to this. */
  maxFailoverDelayMillis?: number;
}

/** Repeats requests through lost connections, overload and expired tokens. */
export class Requester {
  private readonly hedger: Hedger;

  constructor(
    readonly connector: Connector,
    private readonly tokens: TokenCache,
  ) {
    this.hedger = new Hedger(connector.standby);
  }

  /** Returns the first response that a retry would not change, or throws the reason of the signal. */
  async fetchResponse(call: Call): Promise<HttpResponse> {
    let failureCount = 0;
    let refusalCount = 0;
    let slowUploadCount = 0;
    let tokenRefreshed = false;
    let revocationAwaited = false;
    // The repetition of a live read may wait, unless another request needs the connection.
    for (let urgent = true; ; urgent = !call.onChunk) {
      const connection = await this.connector.getConnection(
        call.signal,
        urgent,
      );
      const token = this.tokens.getToken();
      const response = await this.sendHedgedAttempt(
        connection,
        await raceAbort(token, call.signal),
        call,
      );
      if (response && !isRetryable(response)) {
        if (tokenRefreshed && !revocationAwaited && isRevocation(response)) {
          revocationAwaited = true;
          await sleep(REVOCATION_DELAY_MILLIS, call.signal);
        } else if (tokenRefreshed || !refusesToken(response)) {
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
        !isLimitedBy(response, "rate-limited") &&
        ++refusalCount >= REFUSALS_BEFORE_FAILOVER &&
        !connection.isTransferring()
      ) {
        refusalCount = 0;
        connection.close(parseError(response).message);
      }
      if (connection.isOpen()) {
        await sleep(getBackoffMillis(failureCount++), call.signal);
      } else if (call.maxFailoverDelayMillis) {
        await sleep(
          getFailoverDelayMillis(call.maxFailoverDelayMillis),
          call.signal,
        );
      }
    }
  }

  private sendHedgedAttempt(
    connection: Connection,
    token: string | undefined,
    call: Call,
  ): Promise<HttpResponse | undefined> {
    const response = sendAttempt(connection, token, call);
    return call.onChunk
      ? response
      : this.hedger.awaitResponse({
          connection,
          response,
          isWrite: call.hedging !== undefined,
          repeat:
            call.hedging === "repeat"
              ? (standby) => sendAttempt(standby, token, call)
              : undefined,
        });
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

function refusesToken(response: HttpResponse): boolean {
  return (
    !isSuccess(response) &&
    hasCode(parseError(response), "unauthorized", "forbidden")
  );
}

function isRevocation(response: HttpResponse): boolean {
  return (
    response.status === 401 &&
    parseError(response).message.includes("is revoked")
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
