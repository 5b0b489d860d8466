/** Compares bounded reads, listings and the change feed with the model. */

import assert from "node:assert/strict";
import * as prng from "lib0/prng";
import type { CheckedLogs } from "./checked-logs.js";
import { OK, parseNextOffset, type Entry } from "./http-client.js";
import { getFirstNumber } from "./model.js";

interface Change {
  log: string;
  firstEntryNumber: number;
  lastEntryNumber: number;
  createdAfter: number;
  deleted: boolean;
}

/** Reads around the timestamp of one of the log's entries, which may have been trimmed. */
export async function checkTimeRead(
  checked: CheckedLogs,
  random: prng.PRNG,
  name: string,
): Promise<void> {
  const log = checked.logs.get(name)!;
  const timestamps = [...(checked.timestamps.get(name) ?? [])];
  if (timestamps.length === 0) {
    return;
  }
  const millis = prng.oneOf(random, timestamps)[1] + prng.int32(random, 0, 1);
  const firstNumber = getFirstNumber(log);
  const nextNumber =
    timestamps.find(([, stamp]) => stamp >= millis)?.[0] ?? log.lastNumber + 1;
  const [query, fromNumber, beforeNumber] = prng.oneOf(random, [
    [`since=${millis}`, Math.max(firstNumber, nextNumber), log.lastNumber + 1],
    [`since=${millis}&limit=0`, nextNumber, nextNumber],
    [`until=${millis}`, firstNumber, nextNumber],
    [`until=${millis}&last=0`, nextNumber, nextNumber],
  ] as const);
  const path = `stream/${name}?format=entries&paged=false&${query}`;
  const answer = await checked.client.sendUntilAnswered({
    method: "GET",
    path,
  });
  checked.trace.push(`GET ${path} -> ${answer.result}`);
  checked.countResult(`read-by-time ${answer.result}`);
  if (answer.result === "410 trimmed") {
    assert(
      log.trimmed && beforeNumber <= firstNumber,
      `read-by-time: ${answer.text}`,
    );
    return;
  }
  assert.equal(answer.result, OK, `read-by-time: ${answer.text}`);
  const position = parseNextOffset(answer);
  assert.equal(
    position,
    beforeNumber - 1,
    `read-by-time got position=${position} instead of ${beforeNumber - 1}, with firstNumber=${firstNumber}`,
  );
  assert.deepEqual(
    (JSON.parse(answer.text) as Entry[]).map(({ number }) => number),
    Array.from(
      { length: beforeNumber - fromNumber },
      (_, index) => fromNumber + index,
    ),
  );
}

export async function checkListing({
  client,
  prefix,
  logs,
}: CheckedLogs): Promise<void> {
  assert.deepEqual(
    await client.getJson(`streams?prefix=${prefix}`),
    [...logs.keys()].filter((name) => logs.get(name)!.exists).sort(),
  );
}

/** Builds an index of the existing logs from the change feed alone. */
export class FeedConsumer {
  private readonly index = new Map<string, Change>();
  private cursor = "";

  async checkIndex({ client, prefix, logs }: CheckedLogs): Promise<void> {
    for (let upToDate = false; !upToDate;) {
      const page = await client.getJson<{
        changes: Change[];
        cursor: string;
        upToDate: boolean;
      }>(
        `changes?prefix=${prefix}&limit=3${this.cursor && `&cursor=${this.cursor}`}`,
      );
      for (const change of page.changes) {
        assert(
          logs.has(change.log),
          `the feed has the unknown log=${change.log}`,
        );
        if (change.deleted) {
          this.index.delete(change.log);
        } else {
          this.index.set(change.log, change);
        }
      }
      ({ upToDate, cursor: this.cursor } = page);
    }
    const expected = new Map<string, Change>();
    for (const [name, log] of logs) {
      if (log.exists) {
        expected.set(name, {
          log: name,
          firstEntryNumber: getFirstNumber(log),
          lastEntryNumber: log.lastNumber,
          createdAfter: log.createdAfter,
          deleted: false,
        });
      }
    }
    assert.deepEqual(this.index, expected);
  }
}
