import type { Connection } from "./connection.js";
import { hasCode, toError } from "./errors.js";
import {
  isSuccess,
  parseError,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { Attempts, type Requester } from "./requester.js";

/** A date is refused if the server's clock is wrong, or the upload outlasts the horizon. */
const MAX_STALE_DATES = 3;
const MAX_UNSETTLED_TARGETS = 100_000;
/** Besides the two codes below, these statuses follow only once the earlier attempts are excluded. */
const DECIDED_STATUSES = [404, 409, 410, 412];

export function createRandomId(): string {
  // randomUUID is missing from pages without TLS.
  return btoa(
    String.fromCharCode(...crypto.getRandomValues(new Uint8Array(15))),
  );
}

/** Makes one call at a time. A shard keeps one outcome for each writer, so calls share writers. */
class Writer {
  readonly id = createRandomId();
  lastNumber = 0;
  /** The date of the latest attempt that may still take effect. */
  unansweredMillis?: number;
}

export interface IdentifiedWrite {
  createRequest: () => HttpRequest;
  signal: AbortSignal;
  /** A registration may be repeated, so each attempt is a call, and has no outcome to report. */
  isRegistration?: boolean;
}

/**
 * Gives each write an id, so that it takes effect at most once, and never after a later write to its
 * target. See journal/write-ids.md.
 */
export class WriteSender {
  private readonly idleWriters: Writer[] = [];
  /** The writers with an unanswered attempt, which their next call excludes. Oldest first. */
  private readonly unsettledWriters = new Map<string, Writer>();

  constructor(private readonly requester: Requester) {}

  hasUnansweredAttempt(target: string): boolean {
    return this.unsettledWriters.has(target);
  }

  /** Returns the response if it decides the outcome, or throws. The writes to a target must not overlap. */
  async sendWrite(
    target: string,
    write: IdentifiedWrite,
  ): Promise<HttpResponse> {
    const writer =
      this.unsettledWriters.get(target) ??
      this.idleWriters.pop() ??
      new Writer();
    this.unsettledWriters.delete(target);
    try {
      return await new WriteCall(writer, write).sendAttempts(this.requester);
    } finally {
      this.releaseWriter(target, writer);
    }
  }

  private releaseWriter(target: string, writer: Writer): void {
    if (writer.unansweredMillis === undefined) {
      this.idleWriters.push(writer);
      return;
    }
    const [oldestTarget = target] = this.unsettledWriters
      .set(target, writer)
      .keys();
    if (this.unsettledWriters.size > MAX_UNSETTLED_TARGETS) {
      this.unsettledWriters.delete(oldestTarget);
    }
  }
}

class WriteCall {
  private readonly attempts = new Attempts();
  private callNumber = 0;
  private createdMillis = 0;
  /** How far the date is ahead, so that it is current at the end of a slow upload. */
  private leadMillis = 0;
  private latestAttempt?: { connection: Connection; startMillis: number };

  constructor(
    private readonly writer: Writer,
    private readonly write: IdentifiedWrite,
  ) {}

  async sendAttempts(requester: Requester): Promise<HttpResponse> {
    const { signal, isRegistration } = this.write;
    try {
      for (let staleCount = 1; ; staleCount++) {
        const response = await requester.fetchResponse({
          createRequest: (connection) => this.createAttempt(connection),
          signal,
          attempts: this.attempts,
          hedging: isRegistration ? "ping" : undefined,
        });
        if (decidesOutcome(response)) {
          this.writer.unansweredMillis = undefined;
          return response;
        }
        const error = parseError(response);
        if (
          !hasCode(error, "stale-write-id") ||
          staleCount === MAX_STALE_DATES ||
          !this.mayStartCall()
        ) {
          throw error;
        }
        const { connection, startMillis } = this.latestAttempt!;
        connection.setClockMillis(Number(response.headers["gemlog-clock"]));
        this.leadMillis = performance.now() - startMillis;
      }
    } catch (error) {
      this.recordUnansweredAttempt();
      throw isRegistration ? error : this.attempts.getOutcome(toError(error));
    }
  }

  private mayStartCall(): boolean {
    return this.write.isRegistration || !this.attempts.mayTakeEffect();
  }

  private recordUnansweredAttempt(): void {
    if (this.attempts.mayTakeEffect()) {
      this.writer.unansweredMillis = this.createdMillis;
    }
  }

  private createAttempt(connection: Connection): HttpRequest {
    const { writer } = this;
    this.recordUnansweredAttempt();
    if (this.mayStartCall()) {
      this.callNumber = ++writer.lastNumber;
      this.createdMillis = Math.max(
        Math.round(connection.getClockMillis() + this.leadMillis),
        writer.unansweredMillis ?? 0,
      );
    }
    const attemptNumber =
      writer.unansweredMillis === undefined
        ? this.callNumber
        : ++writer.lastNumber;
    this.latestAttempt = { connection, startMillis: performance.now() };
    const request = this.write.createRequest();
    const id = `${writer.id}:${this.callNumber}:${attemptNumber}:${this.createdMillis}`;
    return {
      ...request,
      headers: { ...request.headers, "gemlog-write-id": id },
    };
  }
}

function decidesOutcome(response: HttpResponse): boolean {
  return (
    isSuccess(response) ||
    (DECIDED_STATUSES.includes(response.status) &&
      !hasCode(parseError(response), "stale-write-id", "history-changed"))
  );
}
