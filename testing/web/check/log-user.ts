import type { RequestOptions } from "@gemlog/client";
import * as prng from "lib0/prng";
import {
  getPosition,
  isAcknowledged,
  type Operation,
  type StartPosition,
} from "./history.js";
import {
  RecordingClient,
  type RecordedSubscription,
} from "./recording-client.js";
import {
  runRandomAction,
  type Backend,
  type UserOptions,
} from "./user-context.js";

/** In descending order of load. */
const LOGS = ["busy", "large", "a b/ü?#%", "deleted/1", "quiet", "deleted/2"];
const MAX_PENDING_REQUESTS = 1000;
const MAX_EXTRA_SUBSCRIPTIONS = 3;
const SMALL_ENTRY_BYTES = 30;
/** An entry of this size spans many messages, and exceeds a batch. */
const MAX_ENTRY_BYTES = 300_000;

/** Makes random calls without waiting for earlier ones. */
export class LogUser {
  readonly history: Operation[] = [];
  private readonly random: prng.PRNG;
  private client: RecordingClient;
  private clientCount = 0;
  private valueCount = 0;
  /** Each starts at its log's first entry, so some user has received every entry below its position. */
  private readonly followers = new Map<string, RecordedSubscription>();
  private readonly extraSubscriptions: RecordedSubscription[] = [];
  private readonly finalPositions = new Map<string, StartPosition>();

  constructor(
    private readonly options: UserOptions,
    private readonly backend: Backend,
  ) {
    this.random = prng.create(options.seed);
    this.client = this.openClient();
  }

  runStep(): void {
    const { client, random } = this;
    if (client.pendingCount >= MAX_PENDING_REQUESTS) {
      return;
    }
    const log = LOGS[Math.floor(prng.real53(random) ** 2 * LOGS.length)];
    const position = this.followLog(log);
    const options = this.drawRequestOptions();
    const appendValues = (count: number, expectedLastEntryNumber?: number) =>
      client.appendValues(
        log,
        this.createValues(log, count),
        options,
        expectedLastEntryNumber,
      );
    runRandomAction(random, [
      [40, () => appendValues(1)],
      [10, () => appendValues(prng.int32(random, 2, 6))],
      [10, () => appendValues(prng.int32(random, 1, 2), position - 1)],
      [3, () => appendValues(1, position + prng.int32(random, 0, 3))],
      [25, () => client.readPage(log, this.drawStart(position), options)],
      [4, () => client.findFirstEntry(log, options)],
      [4, () => position > 1 && this.removeEntries(log, position, options)],
      [1, () => this.replaceSubscription(log, this.drawStart(position))],
      [0.02, () => this.replaceClient()],
    ]);
  }

  hasSavedSince(millis: number): boolean {
    const append = this.history.findLast(
      (call) => call.kind === "append" && isAcknowledged(call),
    );
    return append !== undefined && append.startMillis > millis;
  }

  isIdle(): boolean {
    return this.client.pendingCount === 0;
  }

  async readFinalState(): Promise<void> {
    const reader = this.openClient();
    for (const log of LOGS) {
      let page = await reader.readPage(log, "start");
      while (page && !page.upToDate) {
        page = await reader.readPage(log, page.nextEntryNumber);
      }
      if (!page) {
        throw new Error(
          `the final read failed: ${JSON.stringify(this.history.at(-1))}`,
        );
      }
      this.finalPositions.set(log, page.nextEntryNumber);
    }
    reader.close();
  }

  hasFinalState(): boolean {
    return [...this.followers.values(), ...this.extraSubscriptions].every(
      ({ record }) =>
        record.endMillis !== undefined ||
        getPosition(record) === this.finalPositions.get(record.log),
    );
  }

  close(): void {
    this.client.close();
  }

  private openClient(): RecordingClient {
    return new RecordingClient(
      this.options,
      this.backend,
      this.clientCount++,
      this.history,
    );
  }

  private replaceClient(): void {
    this.client.close();
    this.client = this.openClient();
  }

  /** Restarts the follower of `log` if it has ended, and returns its next entry number. */
  private followLog(log: string): number {
    const record = this.followers.get(log)?.record;
    if (!record || record.endMillis !== undefined) {
      this.followers.set(log, this.client.followLog(log, "start"));
    }
    return record?.pages.at(-1)?.nextEntryNumber ?? 1;
  }

  private replaceSubscription(log: string, from: StartPosition): void {
    this.extraSubscriptions.push(this.client.followLog(log, from));
    if (this.extraSubscriptions.length > MAX_EXTRA_SUBSCRIPTIONS) {
      this.extraSubscriptions.shift()?.cancel();
    }
  }

  private removeEntries(
    log: string,
    position: number,
    options: RequestOptions,
  ): void {
    if (log.startsWith("deleted/")) {
      this.client.deleteLog(log, position);
    } else {
      const retainedCount = prng.oneOf(this.random, [0, 1, 20, 100]);
      this.client.trimLog(log, Math.max(1, position - retainedCount), options);
    }
  }

  private createValues(log: string, count: number): string[] {
    return Array.from({ length: count }, () => {
      const large = log === "large" && prng.real53(this.random) < 0.01;
      const sizeBytes = large
        ? prng.int32(this.random, 1, MAX_ENTRY_BYTES)
        : SMALL_ENTRY_BYTES;
      return `${sizeBytes}:${this.options.name}:${this.valueCount++}`;
    });
  }

  private drawStart(position: number): StartPosition {
    const count = prng.int32(this.random, 0, 20);
    return prng.oneOf<StartPosition>(this.random, [
      "start",
      "end",
      { last: count },
      Math.max(1, position - count),
    ]);
  }

  private drawRequestOptions(): RequestOptions {
    return prng.real53(this.random) < 0.3
      ? { signal: AbortSignal.timeout(2 ** prng.int32(this.random, 0, 11)) }
      : {};
  }
}
