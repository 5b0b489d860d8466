import { MIN_TRANSFER_BYTES_PER_MILLI } from "./send-window.js";
import { startTimer } from "./timing.js";

export interface MonitoredConnection {
  sendPing(onPong: () => void): void;
  getBytesBeforeInput(): number;
  findOldestUnansweredId(): number | undefined;
  hasProgressReport(requestId?: number): boolean;
  isTransferring(): boolean;
  /** Runs at each tick after a ping's timeout, until there is input. */
  reportSilence(reason: string): void;
  close(reason: string): void;
}

const TICK_MILLIS = 50;
const IDLE_TICK_MILLIS = 1500;
const ACTIVITY_WINDOW_MILLIS = 30_000;
/** While a request waits for its response. */
const SILENT_TICKS_BEFORE_PING = 2;
/** After a report of progress. Ten pings a second from each waiting tab would sustain an overload. */
const BUSY_SILENT_TICKS_BEFORE_PING = 9;
const ACTIVE_SILENT_TICKS_BEFORE_PING = 15;
/** 28.5 s: below the idle timeouts of common proxies, and above the interval of the server's heartbeats. */
const IDLE_SILENT_TICKS_BEFORE_PING = 19;
const PING_TIMEOUT_MILLIS = 200;
const RESPONSE_TIMEOUT_MILLIS = 750;
const MAX_ROUND_TRIP_MILLIS = 1000;
/** Lengthened timeouts halve after this long without a late answer. */
const RECOVERY_INTERVAL_MILLIS = 2000;
/** About one packet, whose transfer {@link PING_TIMEOUT_MILLIS} includes. */
const PACKET_BYTES = 1400;

/**
 * Reports a server that is silent, and leaves one that answers pings but not a request. It counts silence
 * in timer ticks, so that a blocked or suspended page does not blame its server. See
 * journal/browser-failover.md.
 */
export class HealthMonitor {
  private readonly createdMillis = performance.now();
  private cancelTimer?: () => void;
  private tickingSlowly = false;
  private activeUntilMillis = 0;
  private roundTripMillis = 0;
  private awaitingPong = false;
  /** The ticks since the last input or ping. */
  private silentTickCount = 0;
  private oldestRequestId?: number;
  private oldestRequestTickCount = 0;
  /** When a pong first proved that the server has that request. */
  private oldestReceivedMillis?: number;
  /** Since when no answer has been late, and `timeoutFactor` has not changed. */
  private punctualSinceMillis = this.createdMillis;

  constructor(
    private readonly connection: MonitoredConnection,
    private timeoutFactor: number,
  ) {}

  /** The duration of the handshake stands for the round trip until the first pong. */
  start(): void {
    this.roundTripMillis = performance.now() - this.createdMillis;
    this.sendPing();
    this.scheduleTick();
  }

  stop(): void {
    this.cancelTimer?.();
    this.cancelTimer = undefined;
  }

  recordInput(): void {
    this.silentTickCount = 0;
  }

  /** A busy connection has no silence in which a ping would correct a sample that was too slow. */
  recordResponse(elapsedMillis: number): void {
    this.roundTripMillis = Math.min(this.roundTripMillis, elapsedMillis);
  }

  getRoundTripMillis(): number {
    return Math.min(this.roundTripMillis, MAX_ROUND_TRIP_MILLIS);
  }

  restartResponseTimeout(): void {
    this.oldestReceivedMillis = undefined;
  }

  recordActivity(): void {
    this.activeUntilMillis = performance.now() + ACTIVITY_WINDOW_MILLIS;
    this.resumeQuickTicks();
  }

  isActive(): boolean {
    return performance.now() < this.activeUntilMillis;
  }

  /** Must follow the start of a request or a download. */
  resumeQuickTicks(): void {
    if (this.tickingSlowly && this.cancelTimer) {
      this.scheduleTick();
    }
  }

  private isWaiting(): boolean {
    return (
      this.awaitingPong ||
      this.connection.findOldestUnansweredId() !== undefined ||
      this.connection.isTransferring()
    );
  }

  private scheduleTick(): void {
    this.cancelTimer?.();
    this.tickingSlowly = !this.isWaiting() && !this.isActive();
    this.cancelTimer = startTimer(
      () => this.handleTick(),
      this.tickingSlowly ? IDLE_TICK_MILLIS : TICK_MILLIS,
    );
  }

  private getTicksBeforePing(): number {
    if (this.isWaiting()) {
      return this.connection.hasProgressReport(this.oldestRequestId)
        ? BUSY_SILENT_TICKS_BEFORE_PING
        : SILENT_TICKS_BEFORE_PING;
    }
    return this.tickingSlowly
      ? IDLE_SILENT_TICKS_BEFORE_PING
      : ACTIVE_SILENT_TICKS_BEFORE_PING;
  }

  private handleTick(): void {
    this.silentTickCount++;
    this.trackOldestRequest();
    this.shortenTimeouts();
    if (this.awaitingPong) {
      const silentMillis = this.silentTickCount * TICK_MILLIS;
      const transferMillis =
        Math.max(0, this.connection.getBytesBeforeInput() - PACKET_BYTES) /
        MIN_TRANSFER_BYTES_PER_MILLI;
      if (
        silentMillis >=
        this.scaleTimeout(PING_TIMEOUT_MILLIS) + transferMillis
      ) {
        this.connection.reportSilence(
          `the server did not answer a ping within ${silentMillis} ms`,
        );
      }
    } else if (
      Math.max(this.silentTickCount, this.oldestRequestTickCount) >=
      this.getTicksBeforePing()
    ) {
      this.sendPing();
    }
    if (this.cancelTimer) {
      this.scheduleTick();
    }
  }

  /** An answer counts as late at half of its normal timeout, so a wait never shortens its own limit. */
  private shortenTimeouts(): void {
    const nowMillis = performance.now();
    const pingMillis = this.awaitingPong
      ? this.silentTickCount * TICK_MILLIS
      : 0;
    const requestMillis = nowMillis - (this.oldestReceivedMillis ?? nowMillis);
    const roundTripMillis = this.getRoundTripMillis();
    if (
      pingMillis > PING_TIMEOUT_MILLIS / 2 + roundTripMillis ||
      requestMillis > RESPONSE_TIMEOUT_MILLIS / 2 + roundTripMillis
    ) {
      this.punctualSinceMillis = nowMillis;
    } else if (
      nowMillis - this.punctualSinceMillis >=
      RECOVERY_INTERVAL_MILLIS
    ) {
      this.punctualSinceMillis = nowMillis;
      this.timeoutFactor = Math.max(1, this.timeoutFactor / 2);
    }
  }

  private trackOldestRequest(): void {
    const requestId = this.connection.findOldestUnansweredId();
    if (requestId !== undefined && requestId === this.oldestRequestId) {
      this.oldestRequestTickCount++;
    } else {
      this.oldestRequestId = requestId;
      this.oldestRequestTickCount = 0;
      this.oldestReceivedMillis = undefined;
    }
  }

  private sendPing(): void {
    const sentMillis = performance.now();
    const requestId = this.oldestRequestId;
    this.awaitingPong = true;
    this.silentTickCount = 0;
    this.oldestRequestTickCount = 0;
    this.connection.sendPing(() => {
      this.awaitingPong = false;
      const previousMillis = this.roundTripMillis;
      this.roundTripMillis = performance.now() - sentMillis;
      if (
        requestId !== undefined &&
        requestId === this.connection.findOldestUnansweredId()
      ) {
        this.checkResponseDelay(sentMillis);
      } else if (
        this.roundTripMillis >
        2 * previousMillis + PING_TIMEOUT_MILLIS
      ) {
        this.sendPing(); // Steady input would otherwise keep the sample of a stall for good.
      }
    });
  }

  /** Pings queue with requests and responses, so the time between two excludes every transfer. */
  private checkResponseDelay(pingSentMillis: number): void {
    this.oldestReceivedMillis ??= performance.now();
    const delayMillis = Math.round(pingSentMillis - this.oldestReceivedMillis);
    if (delayMillis >= this.scaleTimeout(RESPONSE_TIMEOUT_MILLIS)) {
      this.connection.close(
        `the server did not answer a request within ${delayMillis} ms`,
      );
    }
  }

  private scaleTimeout(baseMillis: number): number {
    return this.timeoutFactor * baseMillis + 2 * this.getRoundTripMillis();
  }
}
