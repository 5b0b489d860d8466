/**
 * Usage: compare-yjs gemlog|hocuspocus [--servers N] [--cores-per-server N] [--threads N] [--pause]
 * [-- BENCH_ARGUMENTS]
 *
 * With `--pause`, the first server is paused for the measured period.
 * Prints one line of JSON, and exits with status 1 if the document of any tab is wrong or incomplete.
 */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { createHistogram } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker } from "node:worker_threads";
import { GEMLOG } from "../../../testing/web/cluster.ts";
import { CoreAssignment } from "../../../testing/web/core-assignment.ts";
import { DEPLOYERS, Deployment } from "./deployments.ts";
import { getClockMillis, LATENCY_NAMES, type Recorder } from "./recorder.ts";
import { parseSchedule } from "./schedule.ts";
import { countVerdicts, type TabResult } from "./verdicts.ts";
import type { WorkerOptions } from "./worker.ts";

type WorkerResult = Pick<Recorder, "histograms" | "counts" | "savedClocks"> & {
  tabResults: TabResult[];
};

const CLOCK_TICKS_PER_SECOND = 100;
/** Hocuspocus then has stored and unloaded its documents. */
const UNLOAD_MILLIS = 3000;
const PERCENTILES = { P50: 50, P99: 99, P999: 99.9, Max: 100 };

const {
  values: options,
  positionals: [system, ...benchArguments],
} = parseArgs({
  options: {
    servers: { type: "string", default: "4" },
    "cores-per-server": { type: "string", default: "1" },
    threads: { type: "string" },
    pause: { type: "boolean", default: false },
  },
  allowPositionals: true,
});
if (system !== "gemlog" && system !== "hocuspocus") {
  throw new Error(`system=${system} is neither gemlog nor hocuspocus`);
}
const scheduleText = execFileSync(
  GEMLOG,
  [
    "bench",
    "--print-schedule",
    ...(benchArguments.length > 0 ? benchArguments : ["tabs"]),
  ],
  {
    encoding: "utf8",
    maxBuffer: Infinity,
    stdio: ["ignore", "pipe", "inherit"],
  },
);
const { warmupMillis, durationMillis, roomsByUser } =
  parseSchedule(scheduleText);
const serverCount = Number(options.servers);
const cores = new CoreAssignment(
  serverCount,
  Number(options["cores-per-server"]),
);
const threadCount = Number(options.threads ?? availableParallelism());
const deployment = new Deployment(cores);
await DEPLOYERS[system](deployment, serverCount).catch(async (error) => {
  await deployment.remove();
  throw error;
});
const workers = Array.from({ length: threadCount }, (_, threadIndex) => {
  const workerData: WorkerOptions = {
    system,
    urls: deployment.urls,
    scheduleText,
    threadIndex,
    threadCount,
  };
  return new Worker(new URL("worker.ts", import.meta.url), { workerData });
});

function receiveResults<T>(): Promise<T[]> {
  return Promise.all(
    workers.map(async (worker) => (await once(worker, "message"))[0]),
  );
}

function runPhase<T>(message?: unknown): Promise<T[]> {
  workers.forEach((worker) => worker.postMessage(message));
  return receiveResults();
}

function sum(values: number[]): number {
  return values.reduce((total, value) => total + value, 0);
}

function readCpuSeconds(pids: number[]): number {
  const ticks = pids.flatMap((pid) =>
    readFileSync(`/proc/${pid}/stat`, "utf8")
      .split(") ")[1]
      .split(" ")
      .slice(11, 13),
  );
  return sum(ticks.map(Number)) / CLOCK_TICKS_PER_SECOND;
}

function readResidentKib(pid: number): number {
  return Number(
    /VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))![1],
  );
}

async function measureResources() {
  const { pids } = deployment;
  const initialKib = sum(pids.map(readResidentKib));
  await sleep(warmupMillis);
  console.error("measuring");
  const serverSeconds = readCpuSeconds(pids);
  const clientSeconds = readCpuSeconds([process.pid]);
  if (options.pause) process.kill(pids[0], "SIGSTOP");
  await sleep(durationMillis);
  if (options.pause) process.kill(pids[0], "SIGCONT");
  return {
    serverCpuCores:
      ((readCpuSeconds(pids) - serverSeconds) * 1000) / durationMillis,
    clientCpuCores:
      ((readCpuSeconds([process.pid]) - clientSeconds) * 1000) / durationMillis,
    serverKibPerTab:
      (sum(pids.map(readResidentKib)) - initialKib) / roomsByUser.length,
  };
}

function summarizeLatencies(results: WorkerResult[]): Record<string, number> {
  const figures: Record<string, number> = {};
  for (const name of LATENCY_NAMES) {
    const histogram = createHistogram({ figures: 2 });
    results.forEach(({ histograms }) => histogram.add(histograms[name]));
    if (histogram.percentile(100) > 0) {
      figures[`${name}Count`] = sum(
        results.map(({ histograms }) => histograms[name].count),
      );
      for (const [label, percentile] of Object.entries(PERCENTILES)) {
        figures[`${name}${label}Millis`] =
          histogram.percentile(percentile) / 1000;
      }
    }
  }
  return figures;
}

try {
  await receiveResults();
  const [results, resources] = await Promise.all([
    runPhase<WorkerResult>(getClockMillis()),
    measureResources(),
  ]);
  await runPhase();
  await sleep(UNLOAD_MILLIS);
  const readerResults = (await runPhase<TabResult[]>()).flat();
  const { violationCount, incompleteCount } = countVerdicts(
    [...results.flatMap(({ tabResults }) => tabResults), ...readerResults],
    new Map(results.flatMap(({ savedClocks }) => [...savedClocks])),
  );
  const summary = {
    system,
    tabCount: roomsByUser.length,
    durationSeconds: durationMillis / 1000,
    ...summarizeLatencies(results),
    ...resources,
    reconnectionCount: sum(results.map(({ counts }) => counts.reconnections)),
    errorCount: sum(results.map(({ counts }) => counts.errors)),
    violationCount,
    incompleteCount,
    readBackLogCount: readerResults.length,
  };
  console.log(
    JSON.stringify(summary, (_, value) =>
      typeof value === "number" ? Number(value.toFixed(3)) : value,
    ),
  );
  process.exitCode = violationCount + incompleteCount > 0 ? 1 : 0;
} finally {
  await Promise.all(workers.map((worker) => worker.terminate()));
  await deployment.remove();
}
