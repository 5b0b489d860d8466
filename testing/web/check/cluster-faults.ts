import { setTimeout as sleep } from "node:timers/promises";
import * as prng from "lib0/prng";
import type { Cluster } from "../cluster.js";

export interface ClusterFault {
  signal: "SIGKILL" | "SIGSTOP" | "SIGTERM";
  /** If all three servers exit, the controllers stop too. */
  serverCount: number;
  durationMillis: number;
}

const SERVER_COUNT = 3;
const SIGNALS = ["SIGKILL", "SIGSTOP", "SIGTERM"] as const;
/** Exceeds every timeout of the client, and the 50 s for which a server retries its appends. */
const LONG_OUTAGE_MILLIS = 55_000;

export const SHORT_SCHEDULE: ClusterFault[] = [
  ...SIGNALS.map((signal) => ({
    signal,
    serverCount: 1,
    durationMillis: 1500,
  })),
  { signal: "SIGKILL", serverCount: SERVER_COUNT, durationMillis: 1500 },
];

/** Each round sends each signal to one, two and three servers. Two long outages follow the first round. */
export function drawLongSchedule(
  random: prng.PRNG,
  roundCount: number,
): ClusterFault[] {
  const [firstRound, ...laterRounds] = Array.from({ length: roundCount }, () =>
    [1, 2, SERVER_COUNT].flatMap((serverCount) =>
      SIGNALS.map((signal) => ({
        signal,
        serverCount,
        durationMillis: prng.int32(random, 200, 5000),
      })),
    ),
  );
  const outages = (["SIGSTOP", "SIGKILL"] as const).map((signal) => ({
    signal,
    serverCount: SERVER_COUNT,
    durationMillis: LONG_OUTAGE_MILLIS,
  }));
  return [firstRound, outages, ...laterRounds].flat();
}

/** Resolves once every node runs again. */
export async function injectFault(
  cluster: Cluster,
  random: prng.PRNG,
  { signal, serverCount, durationMillis }: ClusterFault,
): Promise<void> {
  const targets = await cluster.getServers();
  while (targets.length > serverCount) {
    targets.splice(prng.int32(random, 0, targets.length - 1), 1);
  }
  if (signal === "SIGSTOP") {
    await Promise.all(
      targets.map((server) =>
        cluster.pauseServer(server, () => sleep(durationMillis)),
      ),
    );
    return;
  }
  await Promise.all(
    targets.map((server) => cluster.stopServer(server, signal)),
  );
  if (serverCount === SERVER_COUNT) {
    await cluster.stopNodes();
  }
  await sleep(durationMillis);
  await cluster.startNodes();
}
