/** Mixes all operations on a few names under faults, and compares them with a model. See docs/testing.md. */

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import * as prng from "lib0/prng";
import { expect, onTestFinished, test } from "vitest";
import { Cluster, type NodeStatus } from "../cluster.js";
import { HttpClient, waitForValue } from "./http-client.js";
import { Tenant } from "./tenant.js";

const FIRST_SEED = Number(process.env.LIFECYCLE_SEED ?? 1);
const RUN_COUNT = Number(process.env.LIFECYCLE_RUNS ?? 1);
const SEEDS_PER_RUN = 16;
const OPERATIONS_PER_PHASE = 20;
const SHARD_COUNT = 4;
const PAUSE_MILLIS = 2000;
const TEST_TIMEOUT_MILLIS = 1_200_000;

/** Each occurs over ten times in a typical run, and none depends on a fault's timing. */
const REQUIRED_RESULTS = [
  "append ok",
  "delete ok",
  "fork ok",
  "fork 409 name-used",
  "fork 410 trimmed",
  "read-by-time ok",
  "retain ok",
  "snapshot ok",
  "stale 412 fenced",
];

async function startCluster(...options: string[]) {
  const cluster = await Cluster.start({}, ...options);
  onTestFinished(() => cluster.remove());
  const urls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
  return { cluster, client: new HttpClient(urls) };
}

function runCommand(cluster: Cluster, ...parameters: string[]) {
  const options = [`--directory=${cluster.directory}`, "--timeout=180"];
  return cluster.startCommand([...parameters, ...options]);
}

const getBackupDirectory = (cluster: Cluster) =>
  join(cluster.directory, "backup");

const exportBackup = (cluster: Cluster) =>
  runCommand(cluster, "backup", "export", getBackupDirectory(cluster));

/** A shard splits only at full strength, which a busy machine can take from it at any time. */
function splitShard(cluster: Cluster, shard: number) {
  return waitForValue(`the split of shard=${shard}`, () =>
    runCommand(cluster, "admin", "split", `${shard}`, "--yes").catch(
      (error) => void console.warn(error.message),
    ),
  );
}

async function restartServer(cluster: Cluster, server: NodeStatus) {
  await cluster.stopServer(server, "SIGKILL");
  await cluster.startNodes();
}

async function runPhase(
  tenants: Tenant[],
  operationCount = OPERATIONS_PER_PHASE,
) {
  await Promise.all(
    tenants.map((tenant) => tenant.runOperations(operationCount)),
  );
}

async function runUnderFaults(
  cluster: Cluster,
  tenants: Tenant[],
  random: prng.PRNG,
) {
  const faults: ((server: NodeStatus) => Promise<unknown>)[] = [
    () => splitShard(cluster, prng.int32(random, 0, SHARD_COUNT - 1)),
    (server) => restartServer(cluster, server),
    (server) => cluster.pauseServer(server, () => sleep(PAUSE_MILLIS)),
    () => exportBackup(cluster), // The final export is thus incremental.
  ];
  for (const injectFault of faults) {
    const server = prng.oneOf(random, await cluster.getServers());
    await Promise.all([
      runPhase(tenants),
      sleep(prng.int32(random, 0, 1000)).then(() => injectFault(server)),
    ]);
  }
}

async function runAfterRestore(original: Cluster, tenants: Tenant[]) {
  await exportBackup(original);
  await original.stopNodes();
  const { cluster, client } = await startCluster(
    "--shards=3",
    "--servers=1",
    "--controllers=1",
  );
  await runCommand(cluster, "backup", "restore", getBackupDirectory(original));
  await runCommand(cluster, "admin", "confirm-cursor-reset", "--yes");
  tenants.forEach((tenant) => tenant.switchToRestoredCluster(client));
  await runPhase(tenants, 0);
  await runPhase(tenants);
}

test.for(
  Array.from(
    { length: RUN_COUNT },
    (_, run) => FIRST_SEED + run * SEEDS_PER_RUN,
  ),
)(
  `${SEEDS_PER_RUN} seeds from %i match the model through faults and a restore`,
  { timeout: TEST_TIMEOUT_MILLIS },
  async (firstSeed) => {
    const { cluster, client } = await startCluster(`--shards=${SHARD_COUNT}`);
    const resultCounts = new Map<string, number>();
    const countResult = (key: string) =>
      resultCounts.set(key, (resultCounts.get(key) ?? 0) + 1);
    const tenants = Array.from(
      { length: SEEDS_PER_RUN },
      (_, index) => new Tenant(firstSeed + index, client, countResult),
    );
    try {
      await runUnderFaults(cluster, tenants, prng.create(firstSeed));
      await runAfterRestore(cluster, tenants);
    } finally {
      console.log(
        [...resultCounts]
          .sort()
          .map((pair) => pair.join(": "))
          .join(", "),
      );
      for (const { violation } of tenants) {
        expect.soft(violation === undefined, violation).toBe(true);
      }
    }
    expect(REQUIRED_RESULTS.filter((key) => !resultCounts.has(key))).toEqual(
      [],
    );
  },
);
