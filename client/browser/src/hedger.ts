import type { Connection } from "./connection.js";
import { isRetryable, isSuccess, type HttpResponse } from "./http-api.js";
import type { Standby } from "./standby.js";

/** Resolves to undefined if the attempt was lost. */
export type PendingResponse = Promise<HttpResponse | undefined>;

export interface HedgedAttempt {
  connection: Connection;
  response: PendingResponse;
  /** Only writes make a client keep a standby connection. */
  isWrite: boolean;
  /** Sends the same request again. Without it, a ping tests the standby connection. */
  repeat?: (standby: Connection) => PendingResponse;
}

/** Both delays are in addition to the longest recent response time. */
const PING_DELAY_MILLIS = 10;
const HEDGE_DELAY_MILLIS = 30;
/** From here on, the connection's monitor decides. */
const MAX_PING_DELAY_MILLIS = 2000;
const RESPONSE_TIME_HALF_LIFE_MILLIS = 2000;
/** Beyond the round trip, a longer response time would delay a hedge past the monitor's verdict. */
const MAX_QUEUEING_MILLIS = 250;
const MAX_HEDGE_BURST = 3;
const ATTEMPTS_PER_HEDGE = 20;

/**
 * Repeats an overdue write on the standby connection if the client's own server is silent, and moves
 * the client there if that answers first. See journal/hedged-writes.md.
 */
export class Hedger {
  private peakMillis = 0;
  private peakTimeMillis = 0;
  /** Each attempt adds 1, and each hedge takes {@link ATTEMPTS_PER_HEDGE}. */
  private credit = MAX_HEDGE_BURST * ATTEMPTS_PER_HEDGE;
  /** The connection whose silence an attempt is testing. The client's other attempts share the result. */
  private testedConnection?: Connection;

  constructor(private readonly standby: Standby) {}

  /** Returns the first success of the attempt or its hedge, and any other response only once both have ended. */
  async awaitResponse(attempt: HedgedAttempt): PendingResponse {
    const { connection, isWrite } = attempt;
    if (!isWrite && !this.standby.findConnection(connection)) {
      return attempt.response;
    }
    const startMillis = performance.now();
    this.credit = Math.min(
      this.credit + 1,
      MAX_HEDGE_BURST * ATTEMPTS_PER_HEDGE,
    );
    const response = await this.watchAttempt(attempt);
    if (response && connection.isOpen()) {
      this.recordResponseTime(
        Math.min(
          performance.now() - startMillis,
          connection.getRoundTripMillis() + MAX_QUEUEING_MILLIS,
        ),
      );
      if (isWrite) {
        void this.standby.openConnection(connection);
      }
    }
    return response;
  }

  private async watchAttempt(attempt: HedgedAttempt): PendingResponse {
    const { connection, response } = attempt;
    const expectedMillis = Math.max(
      connection.getRoundTripMillis(),
      this.getPeakMillis(),
    );
    for (
      let delayMillis = expectedMillis + PING_DELAY_MILLIS;
      delayMillis < MAX_PING_DELAY_MILLIS &&
      !(await settlesWithin(response, delayMillis));
      delayMillis *= 2
    ) {
      if (this.testedConnection !== connection && !connection.isBusy()) {
        this.testedConnection = connection;
        const hedge = await this.hedgeIfSilent(attempt).finally(
          () => (this.testedConnection = undefined),
        );
        if (hedge) {
          return selectResponse(response, hedge.response);
        }
      }
    }
    return response;
  }

  /** A server that answers a ping is waiting for the log's shard, as any other would. */
  private async hedgeIfSilent({
    connection,
    response,
    isWrite,
    repeat,
  }: HedgedAttempt): Promise<{ response: PendingResponse } | undefined> {
    const isSilent = connection.startSilenceTest();
    await settlesWithin(response, HEDGE_DELAY_MILLIS - PING_DELAY_MILLIS);
    if (isSilent() && isWrite) {
      await Promise.race([this.standby.openConnection(connection), response]);
    }
    const standby = this.standby.findConnection(connection);
    if (!isSilent() || !standby || this.credit < ATTEMPTS_PER_HEDGE) {
      return undefined;
    }
    this.credit -= ATTEMPTS_PER_HEDGE;
    const leaveIfSilent = () => {
      if (isSilent() && standby.isOpen()) {
        connection.close("the server is silent, and another has answered");
      }
    };
    if (!repeat) {
      standby.sendPing(leaveIfSilent);
      return { response: Promise.resolve(undefined) };
    }
    return {
      response: repeat(standby).then((hedgeResponse) => {
        if (hedgeResponse && !isRetryable(hedgeResponse)) {
          leaveIfSilent();
          return hedgeResponse;
        }
        return undefined;
      }),
    };
  }

  private getPeakMillis(): number {
    const ageMillis = performance.now() - this.peakTimeMillis;
    return this.peakMillis * 2 ** (-ageMillis / RESPONSE_TIME_HALF_LIFE_MILLIS);
  }

  private recordResponseTime(millis: number): void {
    this.peakMillis = Math.max(this.getPeakMillis(), millis);
    this.peakTimeMillis = performance.now();
  }
}

function settlesWithin(
  promise: Promise<unknown>,
  timeoutMillis: number,
): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, timeoutMillis, false);
    const handleSettlement = () => {
      clearTimeout(timer);
      resolve(true);
    };
    promise.then(handleSettlement, handleSettlement);
  });
}

/** One attempt may take effect after the other was refused, so no refusal is final before both have ended. */
function selectResponse(
  original: PendingResponse,
  hedge: PendingResponse,
): PendingResponse {
  return new Promise((resolve, reject) => {
    const resolveIfSuccess = async (pending: PendingResponse) => {
      const response = await pending;
      if (response && isSuccess(response)) {
        resolve(response);
      }
      return response;
    };
    Promise.all([original, hedge].map(resolveIfSuccess)).then(
      ([first, second]) =>
        resolve(first && !isRetryable(first) ? first : (second ?? first)),
      reject,
    );
  });
}
