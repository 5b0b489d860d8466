/**
 * Measures a Chromium tab's longest waits when its own server fails. Arguments: the run count, then
 * signals. Options:
 *
 *     --traces DIRECTORY    replays editing traces through the Yjs provider
 *     --servers N           sets the server count
 *     --cores-per-server N  pins the servers to the first allowed cores, and all other processes to the rest
 *     --load-rate N         runs `gemlog bench gemline` at N appends/s meanwhile
 *     --load-seconds N      is the duration of that load; runs that do not fit in it are skipped
 *     --load-set KEY=VALUE  overrides a key of that workload
 */

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { startBackgroundLoad } from "./background-load.js";
import { startClientEditor, startTraceEditor } from "./benchmark-editors.js";
import { startBrowser, startWorkload } from "./browser.js";
import { Cluster, type NodeStatus } from "./cluster.js";
import { CoreAssignment } from "./core-assignment.js";

const WARM_UP_MILLIS = 2000;
const OBSERVATION_MILLIS = 1500;
const MIN_REMAINING_LOAD_SECONDS = 8;
const {
  values: options,
  positionals: [runCount = "10", ...chosenSignals],
} = parseArgs({
  options: {
    traces: { type: "string" },
    servers: { type: "string", default: "3" },
    "cores-per-server": { type: "string", default: "0" },
    "load-rate": { type: "string", default: "0" },
    "load-set": { type: "string", multiple: true, default: [] },
    "load-seconds": { type: "string", default: "600" },
  },
  allowPositionals: true,
});
const { traces } = options;
const loadRate = Number(options["load-rate"]);
const loadSeconds = Number(options["load-seconds"]);
const signals =
  chosenSignals.length > 0 ? chosenSignals : ["SIGKILL", "SIGTERM", "SIGSTOP"];

const cores = new CoreAssignment(
  Number(options.servers),
  Number(options["cores-per-server"]),
);
const browser = await startBrowser(traces && "trace-replay.ts");
const cluster = await Cluster.start(
  { GEMLOG_CORS_ORIGINS: browser.origin },
  `--servers=${options.servers}`,
);
const otherEditors: Awaited<ReturnType<typeof startWorkload>>[] = [];
const faultSeconds: number[] = [];
let load: Awaited<ReturnType<typeof startBackgroundLoad>> | undefined;

async function measureFault(
  signal: NodeJS.Signals,
  runIndex: number,
  servers: NodeStatus[],
): Promise<number> {
  const tab = await browser.openTab();
  const urls = servers.map(({ httpUrl }) => httpUrl);
  const prefix = `${signal}/${runIndex}`;
  const editor = await (traces
    ? startTraceEditor(tab, urls, prefix, traces, runIndex)
    : startClientEditor(tab, urls, prefix));
  const [primary] = await Promise.all([
    cluster.findPrimary(`${prefix}/edits`),
    sleep(WARM_UP_MILLIS),
  ]);
  await editor.takeLongestMillis();
  await sleep(OBSERVATION_MILLIS);
  const url = await editor.getServerUrl();
  const server = servers.find(({ httpUrl }) => httpUrl === url)!;
  const before = await editor.takeLongestMillis();
  if (load) faultSeconds.push(load.getElapsedSeconds());
  if (signal === "SIGSTOP") {
    await cluster.pauseServer(server, () =>
      sleep(OBSERVATION_MILLIS).then(() => editor.finishEditing()),
    );
  } else {
    await Promise.all([
      cluster.stopServer(server, signal),
      sleep(OBSERVATION_MILLIS),
    ]);
    await editor.finishEditing();
    await cores.startServer(cluster, server);
  }
  const during = await editor.takeLongestMillis();
  const details = await editor.verifyEdits();
  console.log(
    JSON.stringify({
      signal,
      isPrimary: primary.id === server.id,
      faultSecond: faultSeconds.at(-1),
      before,
      during,
      ...details,
      load: loadavg()[0],
    }),
  );
  await tab.close();
  return Math.max(...Object.values(during));
}

try {
  const servers = await cluster.getServers();
  await cores.pinServers(cluster);
  // Each server has other users, as in production.
  for (const { id, httpUrl } of servers) {
    otherEditors.push(await startWorkload(undefined, [httpUrl], id, id));
  }
  if (loadRate > 0)
    load = await startBackgroundLoad(
      cluster,
      loadRate,
      loadSeconds,
      options["load-set"],
    );
  for (const signal of signals as NodeJS.Signals[]) {
    const longestMillis: number[] = [];
    while (longestMillis.length < Number(runCount)) {
      await cluster.waitUntilHealthy();
      if (
        load &&
        loadSeconds - load.getElapsedSeconds() < MIN_REMAINING_LOAD_SECONDS
      ) {
        console.log(
          `${signal}: --load-seconds=${loadSeconds} allowed ${longestMillis.length} of ${runCount} runs`,
        );
        break;
      }
      longestMillis.push(
        await measureFault(
          signal,
          longestMillis.length,
          await cluster.getServers(),
        ),
      );
    }
    console.log(
      `${signal}: longest waits in ms: ${longestMillis.sort((first, second) => first - second).join(" ")}`,
    );
  }
  if (load) {
    const { series, ...summary } = await load.waitForSummary();
    const longestSaveMillisByFault = faultSeconds.map((second) =>
      Math.max(
        ...series
          .slice(
            Math.floor(second),
            Math.ceil(second + OBSERVATION_MILLIS / 1000),
          )
          .map(({ appendMaxMillis }) => Math.round(appendMaxMillis)),
      ),
    );
    const longestSaveMillisBySecond = series.map(({ appendMaxMillis }) =>
      Math.round(appendMaxMillis),
    );
    console.log(
      JSON.stringify({
        ...summary,
        longestSaveMillisBySecond,
        longestSaveMillisByFault,
      }),
    );
  }
} finally {
  load?.stopGenerator();
  await Promise.all(otherEditors.map((callEditor) => callEditor("close")));
  await Promise.all([browser.close(), cluster.remove()]);
}
