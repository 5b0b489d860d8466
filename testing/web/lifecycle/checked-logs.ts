import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import {
  OK,
  UNAVAILABLE,
  UNKNOWN,
  waitForValue,
  type Answer,
  type HttpClient,
} from "./http-client.js";
import * as model from "./model.js";
import type { Log, LogView } from "./model.js";
import type { Write } from "./writes.js";

/** The logs under one prefix. It is their only writer, and compares them with the model. */
export class CheckedLogs {
  readonly logs = new Map<string, Log>();
  readonly trace: string[] = [];
  /** By name and entry number, also for entries that have been trimmed since. */
  readonly timestamps = new Map<string, Map<number, number>>();
  private readonly epochs = new Map<string, number>();

  constructor(
    public client: HttpClient,
    readonly prefix: string,
    readonly countResult: (description: string) => void,
  ) {}

  getEpoch(name: string): number {
    return this.epochs.get(name) ?? 0;
  }

  /** Sends `write` once, and asserts that the model allows the answer. */
  async sendWrite(
    write: Write,
    epoch = this.getEpoch(write.name),
  ): Promise<Answer> {
    const { method, path, body } = write;
    const headers = {
      ...write.headers,
      ...(epoch ? { "gemlog-writer-epoch": `${epoch}` } : {}),
    };
    const answer = await this.client.sendOnce({ method, path, headers, body });
    this.trace.push(
      `${method} ${path} ${JSON.stringify(headers)} ${body?.slice(0, 40) ?? ""} -> ${answer.result}`,
    );
    this.countResult(`${write.kind} ${answer.result}`);
    const expected = [
      ...(write.successStates.length > 0 ? [OK] : []),
      ...write.refusals,
    ];
    assert(
      [...expected, UNKNOWN, UNAVAILABLE].includes(answer.result),
      `${write.kind} got result=${answer.result} instead of [${expected}]: ${answer.text}`,
    );
    return answer;
  }

  /** Asserts that the name is in a state that `result` allows. A refused write changes nothing. */
  async checkEffect(write: Write, result: string): Promise<void> {
    const { name, successStates } = write;
    const before = this.logs.get(name)!;
    const interrupted = write.interruptedState ?? before;
    if (
      result === UNKNOWN ||
      (result === UNAVAILABLE && write.kind === "fork")
    ) {
      await this.fenceLog(name); // The request can no longer take effect.
    }
    if (result === UNKNOWN && write.kind === "expire") {
      await this.waitForAbsence(name);
    }
    if (result === OK) {
      await this.checkState(name, successStates);
    } else if (result === UNKNOWN) {
      await this.checkState(name, [interrupted, ...successStates]);
    } else if (result === UNAVAILABLE) {
      await this.checkState(name, [interrupted]);
    } else {
      await this.checkState(name, [write.refusedState ?? before]);
    }
  }

  async applyWrite(write: Write): Promise<void> {
    await this.checkEffect(write, (await this.sendWrite(write)).result);
  }

  async fenceLog(name: string): Promise<void> {
    const epoch = this.getEpoch(name) + 1;
    const request = { method: "POST", path: `fence/${name}?claim=${epoch}` };
    let answer = await this.client.sendOnce(request);
    if ([UNKNOWN, UNAVAILABLE].includes(answer.result)) {
      answer = await this.client.sendUntilAnswered(request);
      if (answer.headers.get("gemlog-next-writer-epoch") === `${epoch + 1}`) {
        answer.result = OK; // An earlier attempt has issued it.
      }
    }
    this.trace.push(`POST ${request.path} -> ${answer.result}`);
    assert.equal(answer.result, OK, `fence: ${answer.text}`);
    this.epochs.set(name, epoch);
  }

  /** A HEAD restarts no TTL. */
  async waitForAbsence(name: string): Promise<void> {
    const request = { method: "HEAD", path: `stream/${name}` };
    await waitForValue(`the expiry of ${name}`, async () =>
      (await this.client.sendUntilAnswered(request)).result === OK
        ? undefined
        : true,
    );
  }

  /** Adopts the one of `candidates` that the cluster has, and waits until its retention is applied. */
  async checkState(
    name: string,
    candidates = [this.logs.get(name)!],
  ): Promise<void> {
    const state = await waitForValue(`the retention of ${name}`, async () => {
      const {
        view,
        entries = [],
        logStart,
      } = (await this.client.readLog(name)) ?? {};
      const matches = candidates.filter((log) => matchesView(log, view));
      assert(
        matches.length > 0,
        `log=${name} is ${JSON.stringify(view ?? "absent")} instead of one of ${JSON.stringify(candidates)}`,
      );
      if (!view) {
        const [first] = matches;
        return matches.every((log) => log.lastNumber === first.lastNumber)
          ? first
          : { ...first, undetermined: true };
      }
      const timestamps = this.timestamps.get(name) ?? new Map<number, number>();
      this.timestamps.set(name, timestamps);
      for (const { number, timestampMillis } of entries) {
        assert.equal(
          timestamps.get(number) ?? timestampMillis,
          timestampMillis,
        );
        assert(timestampMillis >= (timestamps.get(number - 1) ?? 0));
        timestamps.set(number, timestampMillis);
      }
      const retained = model.applyRetention(matches[0]);
      if (retained.entries.length < entries.length) {
        return undefined;
      }
      const expectedStart = retained.trimmed ? "trimmed" : "start";
      assert(
        !logStart || logStart === expectedStart,
        `log=${name} has logStart=${logStart} instead of ${expectedStart}`,
      );
      return retained;
    });
    this.logs.set(name, state);
    if (!state.exists) {
      this.timestamps.delete(name);
    }
  }
}

/** The retention of `log` may have removed any part of what it allows. */
function matchesView(log: Log, view?: LogView): boolean {
  if (!view || !log.exists) {
    return !view && !log.exists;
  }
  const firstNumber = Math.min(
    model.getFirstNumber(view),
    model.getFirstNumber(model.applyRetention(log)),
  );
  const expected = model.trimLog(log, firstNumber);
  return isDeepStrictEqual({ ...expected, ...view }, expected);
}
