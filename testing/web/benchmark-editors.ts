import { deepStrictEqual } from "node:assert";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { gunzipSync } from "node:zlib";
import type { Page } from "playwright-core";
import { startWorkload } from "./browser.js";

declare const gemlog: typeof import("./trace-replay.js");

/** Edits the log PREFIX/edits in a tab. */
export interface BenchmarkEditor {
  getServerUrl(): Promise<string | undefined>;
  takeLongestMillis(): Promise<Record<string, number>>;
  finishEditing(): Promise<void>;
  /** Throws if an edit was lost, doubled or reordered. The result has further measurements. */
  verifyEdits(): Promise<object | undefined>;
}

export async function startClientEditor(
  tab: Page,
  urls: string[],
  prefix: string,
): Promise<BenchmarkEditor> {
  const callEditor = await startWorkload(tab, urls, prefix, "tab");
  return {
    getServerUrl: async () => (await callEditor("getProgress")).url,
    takeLongestMillis: () => callEditor("takeLongestMillis"),
    finishEditing: () => callEditor("finishEditing"),
    async verifyEdits() {
      const { edits, delivered, errors } = await callEditor("getHistory");
      deepStrictEqual(
        { delivered, errors },
        { delivered: edits.map(({ text }) => text), errors: [] },
      );
      return undefined;
    },
  };
}

/** Consecutive values of `runIndex` select the traces of `directory`, and the servers, in turn. */
export async function startTraceEditor(
  tab: Page,
  urls: string[],
  prefix: string,
  directory: string,
  runIndex: number,
): Promise<BenchmarkEditor> {
  const files = readdirSync(directory).filter((file) =>
    file.endsWith(".json.gz"),
  );
  if (files.length === 0)
    throw new Error(`directory=${directory} has no *.json.gz`);
  const trace = files[runIndex % files.length];
  const replay = await tab.evaluateHandle(
    ({ urls, log, json }) => new gemlog.TraceReplay(urls, log, json),
    {
      urls: urls.map((_, index) => urls[(runIndex + index) % urls.length]),
      log: `${prefix}/edits`,
      json: gunzipSync(readFileSync(join(directory, trace))).toString(),
    },
  );
  await replay.evaluate((replay) => replay.startEditing());
  return {
    getServerUrl: () => replay.evaluate((replay) => replay.getServerUrl()),
    takeLongestMillis: () =>
      replay.evaluate((replay) => replay.takeLongestMillis()),
    finishEditing: () => replay.evaluate((replay) => replay.stopEditing()),
    verifyEdits: async () => ({
      trace,
      ...(await replay.evaluate((replay) => replay.finishTrace())),
    }),
  };
}
