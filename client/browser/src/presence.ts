import type { ChunkSender, Connection } from "./connection.js";
import { RejectedError, toError } from "./errors.js";
import { formatPresenceTarget, toBytes, type HttpRequest } from "./http-api.js";
import { decodeText } from "./messages.js";
import type { Operations } from "./operations.js";
import { checkOptions } from "./options.js";
import {
  decodeFrame,
  encodeAcknowledgment,
  encodeValue,
  formatHex,
  ServerChunk,
} from "./presence-chunks.js";
import { PresencePeers } from "./presence-peers.js";
import type { Requester } from "./requester.js";
import { addAbortListener, getBackoffMillis, sleep } from "./timing.js";
import type {
  LogAddress,
  Presence,
  PresenceOptions,
  PresenceState,
} from "./types.js";

const MAX_VALUE_BYTES = 4 << 10;
const MIN_SEND_INTERVAL_MILLIS = 50;
/** A third of the server's window. */
const ACKNOWLEDGMENT_BYTES = 16 << 10;
/** A request that the server ends sooner is repeated after a backoff. */
const MIN_REQUEST_MILLIS = 2000;
/** Well below the second for which a server keeps the value of a closed socket. */
const MAX_FAILOVER_DELAY_MILLIS = 300;
const SECRET_BYTES = 8;

/** One request that the server has accepted. */
interface Session {
  sendChunk: ChunkSender;
  unacknowledgedBytes: number;
}

/**
 * Keeps one presence request open. Each repetition has a higher epoch, with which it replaces the
 * state that an earlier socket may still hold.
 */
export class PresenceSession implements Presence {
  connectionId?: string;
  private readonly controller = new AbortController();
  private readonly secret = formatHex(
    crypto.getRandomValues(new Uint8Array(SECRET_BYTES)),
  );
  private readonly peers = new PresencePeers((changes) =>
    this.runCallback(() => this.options.onChange?.(changes)),
  );
  private epoch = 0;
  private session?: Session;
  private value?: Uint8Array;
  /** What the current request has carried or queued. */
  private sentValue?: Uint8Array;
  /** Whether a value is waiting for its turn on the socket. */
  private queued = false;
  private nextSendMillis = 0;
  private sendTimer?: ReturnType<typeof setTimeout>;
  private removeLossListener?: () => void;
  private closed = false;

  constructor(
    private readonly requester: Requester,
    operations: Operations,
    private readonly log: LogAddress,
    private readonly options: PresenceOptions = {},
  ) {
    checkOptions("presence", options, ["onChange", "onRefusal", "onError"]);
    const { signal } = this.controller;
    // The server would otherwise wait a second for this page to return on another socket.
    globalThis.addEventListener?.("pagehide", () => this.sendValue(undefined), {
      signal,
    });
    globalThis.addEventListener?.("pageshow", () => this.sendLatestValue(), {
      signal,
    });
    void operations
      .runOperation((signal) => this.repeatRequests(signal), signal)
      .catch((error) => this.fail(error));
  }

  getStates(): ReadonlyMap<string, PresenceState> {
    return this.peers.states;
  }

  setValue(value: Uint8Array | string | null): void {
    const bytes = value === null ? undefined : toBytes("a value", value);
    if (bytes && bytes.length > MAX_VALUE_BYTES) {
      throw new RejectedError(
        "too-large",
        `presence value bytes=${bytes.length} exceeds the limit of ${MAX_VALUE_BYTES}`,
      );
    }
    this.value = bytes && new Uint8Array(bytes);
    this.sendLatestValue();
  }

  close(): void {
    if (!this.closed) {
      this.closed = true;
      this.sendValue(undefined);
      this.session = undefined;
      clearTimeout(this.sendTimer);
      this.removeLossListener?.();
      this.peers.cancelRemoval();
      this.controller.abort();
    }
  }

  private async repeatRequests(signal: AbortSignal): Promise<never> {
    for (let failureCount = 0; ;) {
      const startMillis = performance.now();
      await this.requester.fetchSuccess({
        createRequest: (connection) => this.createRequest(connection),
        onChunk: (chunk, sendChunk) =>
          this.runCallback(() => this.handleChunk(chunk, sendChunk)),
        maxFailoverDelayMillis: MAX_FAILOVER_DELAY_MILLIS,
        signal,
      });
      this.handleLoss();
      if (performance.now() - startMillis < MIN_REQUEST_MILLIS) {
        await sleep(getBackoffMillis(failureCount++), signal);
      } else {
        failureCount = 0;
      }
    }
  }

  private createRequest(connection: Connection): HttpRequest {
    this.handleLoss();
    this.removeLossListener?.();
    this.removeLossListener = addAbortListener(connection.signal, () =>
      this.peers.recordLoss(),
    );
    this.sentValue = this.value;
    return {
      method: "POST",
      target: formatPresenceTarget(this.log),
      headers: {
        "gemlog-presence-secret": this.secret,
        "gemlog-presence-epoch": String(++this.epoch),
      },
      body: encodeValue(this.value),
    };
  }

  private handleLoss(): void {
    this.session = undefined;
    this.queued = false;
    this.peers.recordLoss();
  }

  private handleChunk(chunk: Uint8Array, sendChunk: ChunkSender): void {
    const body = chunk.subarray(1);
    switch (chunk[0]) {
      case ServerChunk.Joined:
        this.connectionId = formatHex(body);
        this.session = { sendChunk, unacknowledgedBytes: 0 };
        return this.sendLatestValue();
      case ServerChunk.Frame:
        this.acknowledgeFrame(chunk.length);
        return this.peers.applyFrame(decodeFrame(body), this.connectionId);
      case ServerChunk.Refusal:
        return this.options.onRefusal?.(
          new RejectedError("overloaded", decodeText(body)),
        );
    }
  }

  private acknowledgeFrame(bytes: number): void {
    const { session } = this;
    if (
      session &&
      (session.unacknowledgedBytes += bytes) >= ACKNOWLEDGMENT_BYTES
    ) {
      void session.sendChunk(encodeAcknowledgment(session.unacknowledgedBytes));
      session.unacknowledgedBytes = 0;
    }
  }

  /** The first change after a pause needs no timer, which a hidden tab would delay. */
  private sendLatestValue(): void {
    if (!this.session || this.queued || this.value === this.sentValue) {
      return;
    }
    const delayMillis = this.nextSendMillis - performance.now();
    if (delayMillis <= 0) {
      this.sendValue(this.value);
    } else {
      this.sendTimer ??= setTimeout(() => {
        this.sendTimer = undefined;
        this.sendLatestValue();
      }, Math.ceil(delayMillis));
    }
  }

  private sendValue(value: Uint8Array | undefined): void {
    const { session } = this;
    if (!session || value === this.sentValue) {
      return;
    }
    this.sentValue = value;
    this.nextSendMillis = performance.now() + MIN_SEND_INTERVAL_MILLIS;
    this.queued = true;
    const latestValue = this.value;
    void session.sendChunk(encodeValue(value)).then(() => {
      if (this.session === session) {
        this.queued = false;
        if (this.value !== latestValue) {
          this.sendLatestValue();
        }
      }
    });
  }

  private runCallback(callback: () => void): void {
    try {
      if (!this.closed) {
        callback();
      }
    } catch (error) {
      this.fail(error);
    }
  }

  private fail(error: unknown): void {
    if (!this.closed) {
      this.close();
      // Its exception must not close the socket.
      queueMicrotask(() => this.options.onError?.(toError(error)));
    }
  }
}
