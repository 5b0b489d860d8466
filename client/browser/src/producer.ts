import { ConflictError, hasCode } from "./errors.js";
import {
  formatIdentity,
  formatWriterEpoch,
  isSuccess,
  parseError,
  parseOffset,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { type Attempts, type Requester } from "./requester.js";
import { createRandomId, type WriteSender } from "./write-sender.js";

/** The producer id of one client, and its epochs, which rise over all logs. */
export class ProducerIdentity {
  readonly id = createRandomId();
  private lastEpoch = 0;

  createEpoch(): number {
    return ++this.lastEpoch;
  }
}

export interface AppendCondition {
  expectedLastEntryNumber?: number;
  /** The cursor that has `expectedLastEntryNumber`, if the caller gave one. */
  expectedCursor?: string;
  /** Gets the number that replaces `expectedLastEntryNumber` in a log that skips numbers. */
  onRebase?: (lastEntryNumber: number) => void;
  createdAfter?: number;
  snapshotted?: boolean;
  writerEpoch?: number;
}

export interface Write extends AppendCondition {
  body: Uint8Array;
  signal: AbortSignal;
  attempts: Attempts;
}

/**
 * Applies one write at a time to one log, exactly once.
 *
 * Each epoch starts with an empty append, and entries follow from sequence 1. That fences the
 * attempts of earlier epochs. It also makes a log that has forgotten the producer, by a delete or an
 * eviction, refuse a repeated write, which it would store again at sequence 0.
 */
export class Producer {
  private epoch = 0;
  /** That of the next write, or 0 if it needs a new epoch. */
  private sequence = 0;
  /** Whether a write of this epoch has declared the log snapshotted. */
  private declaredSnapshotted = false;

  constructor(
    private readonly requester: Requester,
    private readonly sender: WriteSender,
    private readonly identity: ProducerIdentity,
    private readonly target: string,
  ) {}

  /** Returns the acknowledgment. After an exception, `write.attempts` has the outcome. */
  async sendWrite(write: Write): Promise<HttpResponse> {
    try {
      for (;;) {
        // Only a registration has an id, which keeps an abandoned write from following this one.
        if (
          this.sequence === 0 ||
          this.sender.hasUnansweredAttempt(this.target)
        ) {
          await this.startEpoch(write);
        }
        const request = { ...this.createRequest(write), body: write.body };
        const response = await this.requester.fetchResponse({
          ...write,
          createRequest: () => request,
          hedging: "repeat",
        });
        if (isSuccess(response)) {
          this.sequence++;
          this.declaredSnapshotted ||= write.snapshotted === true;
          return response;
        }
        this.handleRefusal(response, write);
      }
    } catch (error) {
      if (write.attempts.mayTakeEffect()) {
        this.sequence = 0;
      }
      throw error;
    }
  }

  /** Each attempt has an epoch of its own, so that a delayed one cannot reopen an epoch that has entries. */
  private async startEpoch(write: Write): Promise<void> {
    this.sequence = 0;
    const response = await this.sender.sendWrite(this.target, {
      signal: write.signal,
      isRegistration: true,
      createRequest: () => {
        this.epoch = this.identity.createEpoch();
        return this.createRequest(write);
      },
    });
    if (!isSuccess(response)) {
      throw parseError(response);
    }
    // A registration that replaces an unfinished fork moves the end past the numbers of that.
    const end = response.headers["stream-next-offset"];
    if (parseOffset(end) > (write.expectedLastEntryNumber ?? Infinity)) {
      write.expectedLastEntryNumber = parseOffset(end);
      write.expectedCursor = end;
      write.onRebase?.(write.expectedLastEntryNumber);
    }
    this.sequence = 1;
    this.declaredSnapshotted = false;
  }

  /** Throws, unless the write may be sent again in a new epoch. */
  private handleRefusal(
    response: HttpResponse,
    { attempts, expectedLastEntryNumber = Infinity }: Write,
  ): void {
    const error = parseError(response);
    if (error instanceof ConflictError) {
      // The server has found no duplicate, and a log's end never returns to a number that it has passed.
      if (error.lastEntryNumber > expectedLastEntryNumber) {
        attempts.unrejectedCount = 0;
      }
      throw error;
    }
    this.sequence = 0;
    // After a delete or an eviction, the log knows no epoch, or one whose start was delayed.
    if (response.headers["producer-expected-seq"] !== "0") {
      throw hasCode(error, "sequence-gap")
        ? this.requester.connector.reportHistoryChange(
            `an acknowledged append is missing: ${error.message}`,
          )
        : error;
    }
    if (attempts.mayTakeEffect()) {
      throw new Error(
        "the log was deleted, or has evicted this client, since the first attempt",
      );
    }
  }

  private createRequest({
    body,
    expectedLastEntryNumber,
    expectedCursor,
    createdAfter,
    snapshotted,
    writerEpoch,
  }: Write): HttpRequest {
    return {
      method: "POST",
      target: `${this.target}&format=length-prefixed`,
      headers: {
        ...formatIdentity(createdAfter),
        ...formatWriterEpoch(writerEpoch),
        "producer-id": this.identity.id,
        "producer-epoch": String(this.epoch),
        "producer-seq": String(this.sequence),
        // A quota that would refuse the entries then refuses the creation of their log.
        "gemlog-announced-bytes":
          this.sequence === 0 ? String(body.length) : undefined,
        "gemlog-snapshotted":
          snapshotted && this.sequence > 0 && !this.declaredSnapshotted
            ? "true"
            : undefined,
        "if-match":
          expectedLastEntryNumber === undefined
            ? undefined
            : `"${expectedCursor ?? expectedLastEntryNumber}"`,
      },
    };
  }
}
