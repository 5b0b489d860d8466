import assert from "node:assert/strict";
import * as prng from "lib0/prng";
import { CheckedLogs } from "./checked-logs.js";
import { MAX_PLAIN_LENGTH, OK, type HttpClient } from "./http-client.js";
import { NEVER_WRITTEN, NO_RESUMABLE_FORK, SHORT_SECONDS } from "./model.js";
import { checkListing, checkTimeRead, FeedConsumer } from "./reads.js";
import * as writes from "./writes.js";
import type { Write, WriteContext } from "./writes.js";

/** The latest names, to which the operations go. */
const ACTIVE_NAME_COUNT = 5;
const LONG_NAME_LENGTH = 500;
const TRACE_LINE_COUNT = 80;

/** Runs the operations of one seed, one at a time, under a prefix of its own. */
export class Tenant {
  /** The first broken expectation with its trace. It ends this tenant's operations. */
  violation?: string;
  private readonly random: prng.PRNG;
  private readonly checked: CheckedLogs;
  private feed = new FeedConsumer();

  /** Each operation with its relative frequency. */
  private readonly operations: [number, () => Promise<void>][] = [
    [18, () => this.applyUpdate(writes.drawAppend)],
    [8, () => this.applyUpdate(writes.drawTrim)],
    [9, () => this.applyUpdate(writes.drawDeletion)],
    [12, () => this.applyUpdate(writes.drawSnapshot)],
    [3, () => this.applyUpdate(writes.drawDiscard)],
    [3, () => this.applyUpdate(writes.drawRetention)],
    [3, () => this.applyUpdate(writes.drawRefusedWrite)],
    [10, () => this.checked.applyWrite(this.drawCreation())],
    [8, () => this.checked.applyWrite(this.drawFork())],
    [2, () => this.forkRepeatedly()],
    [4, () => this.forkAmidRefusedWrites()],
    [4, () => this.interruptFork()],
    [1, () => this.expireLog()],
    [2, () => this.fenceWriter()],
    [3, () => this.writeUnderQuota()],
    [5, () => checkTimeRead(this.checked, this.random, this.drawName(true))],
    [2, () => checkListing(this.checked)],
    [3, () => this.feed.checkIndex(this.checked)],
  ];

  constructor(
    private readonly seed: number,
    client: HttpClient,
    countResult: (description: string) => void,
  ) {
    this.random = prng.create(seed);
    this.checked = new CheckedLogs(client, `seed-${seed}/`, countResult);
  }

  /** Ends with a comparison of all names, the listing and the feed. */
  runOperations(operationCount: number): Promise<void> {
    const weighted = this.operations.flatMap(([weight, run]) =>
      Array<typeof run>(weight).fill(run),
    );
    return this.recordViolation(async () => {
      for (let index = 0; index < operationCount; index++) {
        await prng.oneOf(this.random, weighted)();
      }
      for (const name of this.checked.logs.keys()) {
        await this.checked.checkState(name);
      }
      await checkListing(this.checked);
      await this.feed.checkIndex(this.checked);
    });
  }

  /** A backup has no unfinished fork, and a restore invalidates feed cursors. */
  switchToRestoredCluster(client: HttpClient): void {
    this.checked.trace.push("export and restore");
    this.checked.client = client;
    this.feed = new FeedConsumer();
    for (const [name, log] of this.checked.logs) {
      this.checked.logs.set(name, {
        ...log,
        unfinishedFork: log.unfinishedFork && NO_RESUMABLE_FORK,
      });
    }
  }

  private async recordViolation(action: () => Promise<void>): Promise<void> {
    try {
      await (this.violation ? undefined : action());
    } catch (error) {
      const trace = this.checked.trace.slice(-TRACE_LINE_COUNT);
      this.violation = [
        `seed=${this.seed}: ${(error as Error).message}`,
        ...trace,
      ]
        .join("\n  ")
        .replaceAll(/_{100,}/g, "(long)");
    }
  }

  private addName(): string {
    const { prefix, logs } = this.checked;
    const length = prng.bool(this.random) ? LONG_NAME_LENGTH : 0;
    const name = `${prefix}${logs.size}`.padEnd(length, "_");
    logs.set(name, NEVER_WRITTEN);
    return name;
  }

  /** Mostly returns a name whose log `exists`, or does not. */
  private drawName(exists: boolean): string {
    const active = [...this.checked.logs]
      .filter(([, log]) => !log.undetermined)
      .slice(-ACTIVE_NAME_COUNT);
    const isTypical = prng.int32(this.random, 0, 9) > 0;
    const names = active.filter(
      ([, log]) => log.exists === exists || !isTypical,
    );
    return names.length > 0
      ? prng.oneOf(this.random, names)[0]
      : this.addName();
  }

  private createContext(name: string): WriteContext {
    const { logs } = this.checked;
    return { random: this.random, logs, name, log: logs.get(name)! };
  }

  /** Creates a log instead if none exists. */
  private applyUpdate(
    drawWrite: (context: WriteContext) => Write,
  ): Promise<void> {
    const context = this.createContext(this.drawName(true));
    return this.checked.applyWrite(
      context.log === NEVER_WRITTEN
        ? writes.drawCreation(context)
        : drawWrite(context),
    );
  }

  private drawCreation(): Write {
    const context = this.createContext(this.drawName(false));
    return context.log.exists
      ? writes.drawAppend(context)
      : writes.drawCreation(context);
  }

  private drawFork(source = this.drawName(true)): Write {
    const target = prng.bool(this.random)
      ? this.addName()
      : this.drawName(false);
    return writes.drawFork(this.createContext(target), source);
  }

  /** Mostly returns a source whose copy takes several writes. */
  private async prepareLargeSource(): Promise<string> {
    const name = this.drawName(true);
    const { log } = this.createContext(name);
    const hasLargeEntry = log.entries.some(
      (digest) => digest.length > MAX_PLAIN_LENGTH,
    );
    if (!hasLargeEntry && !(log.trimmed && log.snapshotted)) {
      await this.checked.applyWrite(
        writes.drawAppend(this.createContext(name), true),
      );
    }
    return name;
  }

  /** Writes to a source whose links have made its properties long, which changes its records. */
  private async forkRepeatedly(): Promise<void> {
    const source = this.drawName(true);
    for (let count = prng.int32(this.random, 2, 6); count > 0; count--) {
      await this.checked.applyWrite(this.drawFork(source));
    }
    for (let count = 0; count < 4; count++) {
      const drawWrite = prng.oneOf(this.random, [
        writes.drawDeletion,
        writes.drawTrim,
        writes.drawTrim,
        writes.drawSnapshot,
        writes.drawSnapshot,
        writes.drawSnapshot,
      ]);
      await this.checked.applyWrite(drawWrite(this.createContext(source)));
    }
  }

  private async forkAmidRefusedWrites(): Promise<void> {
    const fork = this.drawFork(await this.prepareLargeSource());
    // The number of refused writes varies, and must not change the later draws.
    const random = prng.create(prng.int32(this.random, 1, 2 ** 30));
    const context = { ...this.createContext(fork.name), random };
    let isCopying = true;
    const sendRefusedWrites = async () => {
      while (isCopying) {
        await this.checked.sendWrite(writes.drawRefusedWrite(context));
      }
    };
    const [{ result }] = await Promise.all([
      this.checked.sendWrite(fork).finally(() => (isCopying = false)),
      sendRefusedWrites(),
    ]);
    await this.checked.checkEffect(fork, result);
  }

  /** Fences the target during the copy, and sometimes repeats the fork. */
  private async interruptFork(): Promise<void> {
    const source = await this.prepareLargeSource();
    const name = this.addName();
    const readCount = prng.int32(this.random, 0, 3);
    const fork = writes.createFork(this.createContext(name), source);
    fork.refusals.push("412 fenced");
    fork.refusedState = fork.interruptedState;
    const fenceTarget = async () => {
      for (let index = 0; index < readCount; index++) {
        await this.checked.client.sendOnce({
          method: "HEAD",
          path: `stream/${name}`,
        });
      }
      await this.checked.fenceLog(name);
    };
    const [{ result }] = await Promise.all([
      this.checked.sendWrite(fork),
      fenceTarget(),
    ]);
    await this.checked.checkEffect(fork, result);
    if (prng.bool(this.random)) {
      await this.checked.applyWrite(
        writes.drawRefusedWrite(this.createContext(name)),
      );
      await this.checked.applyWrite(
        writes.createFork(this.createContext(name), source),
      );
    }
  }

  private async expireLog(): Promise<void> {
    const context = this.createContext(this.drawName(false));
    if (context.log.exists) {
      return;
    }
    const creation = writes.drawCreation(context, SHORT_SECONDS);
    const startMillis = performance.now();
    const { result } = await this.checked.sendWrite(creation);
    if (result === OK) {
      await this.checked.waitForAbsence(context.name);
      const millis = performance.now() - startMillis;
      assert(millis >= SHORT_SECONDS * 1000, `expired after millis=${millis}`);
    }
    await this.checked.checkEffect(creation, result);
  }

  /** Fences a name, and then writes to it with the previous epoch. */
  private async fenceWriter(): Promise<void> {
    const write = this.drawAnyWrite();
    await this.checked.fenceLog(write.name);
    const stale = {
      ...write,
      kind: "stale",
      // Repeating a fork is no write.
      successStates: write.successStates.filter(
        (log) =>
          write.kind === "fork" && log === this.checked.logs.get(write.name),
      ),
      refusals: [...write.refusals, "412 fenced"],
      refusedState: undefined,
      interruptedState: undefined,
    };
    const epoch = this.checked.getEpoch(write.name) - 1;
    await this.checked.checkEffect(
      stale,
      (await this.checked.sendWrite(stale, epoch)).result,
    );
  }

  /** `maxLogs=0` refuses every new log. A limit of bytes is approximate, and can stop a copy. */
  private async writeUnderQuota(): Promise<void> {
    const { client, prefix, logs, trace } = this.checked;
    const limits = prng.oneOf(this.random, [
      "maxLogs=0",
      "maxBytes=1",
      "maxBytes=2000000",
    ]);
    const write = this.drawAnyWrite();
    if (!["trim", "delete"].includes(write.kind)) {
      write.refusals = [...write.refusals, "429 quota-exceeded"];
    }
    if (limits !== "maxLogs=0") {
      write.refusedState = write.interruptedState;
    }
    trace.push(`the next write has the quota ${limits}`);
    await client.setQuota(prefix, limits);
    const { result } = await this.checked.sendWrite(write);
    await client.setQuota(prefix, "");
    const { exists, unfinishedFork } = logs.get(write.name)!;
    const addsLog = result === OK && !exists && !unfinishedFork; // A copy counts already.
    assert(
      !(addsLog && limits === "maxLogs=0"),
      `${write.kind} exceeded ${limits}`,
    );
    await this.checked.checkEffect(write, result);
  }

  private drawAnyWrite(): Write {
    const drawContext = () => this.createContext(this.drawName(true));
    return prng.oneOf(this.random, [
      () => this.drawCreation(),
      () => this.drawFork(),
      () => writes.drawAppend(drawContext()),
      () => writes.drawSnapshot(drawContext()),
      () => writes.drawTrim(drawContext()),
      () => writes.drawDeletion(drawContext()),
    ])();
  }
}
