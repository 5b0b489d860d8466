/**
 * Measures how long Chromium takes to open a document with one entry per edit of an editing trace,
 * and then to check its snapshot.
 *
 *     npm run bench:open -- TRACE.json.gz [RUNS]
 */

import { readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import { GemlogClient } from "@gemlog/client";
import * as Y from "yjs";
import { sleep } from "../../client/browser/src/timing.js";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { startBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";
import { applyTransaction, type Trace } from "./trace-replay.js";

declare const gemlog: typeof import("./open-workload.js");

const LOG = "document";
const BATCH_ENTRIES = 5000;
/** A tail is longest while its editor types without a pause, at 1.9 times the threshold. */
const TAIL_LENGTHS = [0, 300, 580];

const [traceFile, runs = "5"] = process.argv.slice(2);
const trace = JSON.parse(
  gunzipSync(readFileSync(traceFile)).toString(),
) as Trace;
const author = new Y.Doc();
const entries: Uint8Array[] = [];
author.on("update", (update) => entries.push(encodeEntry([update])));
author.getText().insert(0, trace.startContent);
trace.txns.forEach((transaction) => applyTransaction(author, transaction));

const browser = await startBrowser("open-workload.ts");
const cluster = await Cluster.start({ GEMLOG_CORS_ORIGINS: browser.origin });
const urls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
const client = new GemlogClient({ urls });

async function appendEntries(log: string, batch: Uint8Array[]): Promise<void> {
  for (let start = 0; start < batch.length; start += BATCH_ENTRIES) {
    await client.append(log, batch.slice(start, start + BATCH_ENTRIES));
  }
}

/** Each tab has a new renderer process, so no code is compiled yet. */
async function openTab(log: string, thresholdBytes?: number) {
  const tab = await browser.openTab();
  const result = await tab.evaluate(
    (parameters) => gemlog.openDocument(...parameters),
    [urls, log, thresholdBytes] as const,
  );
  return { ...result, tab };
}

async function measureOpens(log: string, description: string): Promise<void> {
  const times: string[] = [];
  while (times.length < Number(runs)) {
    const { openMillis, checkMillis, text, tab } = await openTab(log, Infinity);
    await tab.close();
    if (text !== trace.endContent) {
      throw new Error(`the text of log=${log} differs from the trace`);
    }
    times.push(`${openMillis} + ${checkMillis}`);
  }
  console.log(`${description}: ${times.join(", ")} ms`);
}

try {
  await appendEntries(LOG, entries);
  await measureOpens(LOG, `${entries.length} entries, no snapshot`);
  for (const tailLength of TAIL_LENGTHS) {
    const log = `${LOG}-${tailLength}`;
    const tailIndex = entries.length - tailLength;
    await appendEntries(log, entries.slice(0, tailIndex));
    const { tab } = await openTab(log);
    while ((await client.listSnapshots(log)).length === 0) {
      await sleep(100);
    }
    await tab.close();
    await appendEntries(log, entries.slice(tailIndex));
    const [{ sizeBytes }] = await client.listSnapshots(log);
    await measureOpens(
      log,
      `snapshot of ${sizeBytes} bytes and ${tailLength} entries`,
    );
  }
} finally {
  client.close();
  await Promise.all([browser.close(), cluster.remove()]);
}
