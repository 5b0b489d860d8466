/**
 * After every step of a seeded run in Chromium: if a tab is `saved`, a fresh reader has everything
 * that it has, and otherwise a reload has it. See docs/testing.md.
 */

import * as prng from "lib0/prng";
import { afterAll, beforeAll, onTestFinished, test, vi } from "vitest";
import { startBrowser, type ClientBrowser } from "../browser.js";
import { Cluster } from "../cluster.js";
import { EditingSession, type Deployment } from "./editing-session.js";
import {
  BASIC_STEPS,
  OPTIONAL_STEPS,
  recreateCluster,
  storeWrongSnapshot,
  trimTooFar,
  type Step,
} from "./steps.js";
import { SwitchedNetwork } from "./switched-network.js";

/** Each of the default seeds has found another bug. See journal/yjs-save-invariant.md. */
const SEEDS = (process.env.GEMLOG_YJS_SEEDS ?? "7,10,13,14,17,25,105")
  .split(",")
  .flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from(
      { length: last - first + 1 },
      (_, index) => first + index,
    );
  });
const STEP_COUNT = 40;
/** Lower seeds keep the steps with which they fail on release 0.3.0. */
const FIRST_WRONG_SNAPSHOT_SEED = 100;

let browser: ClientBrowser;
let clusters: Cluster[] = [];
let deployments: Deployment[];

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The clusters have CAs of their own.
  browser = await startBrowser("yjs-page-workload.ts");
  const environment = { GEMLOG_CORS_ORIGINS: browser.origin };
  clusters = await Promise.all(
    [0, 1].map(() =>
      Cluster.start(environment, "--secure", "--servers=1", "--controllers=1"),
    ),
  );
  deployments = await Promise.all(clusters.map(describeDeployment));
});

afterAll(() =>
  Promise.all([
    browser?.close(),
    ...clusters.map((cluster) => cluster.remove()),
  ]),
);

async function describeDeployment(cluster: Cluster): Promise<Deployment> {
  const createToken = (subject: string, operations: string) =>
    cluster.createToken(subject, operations, "--prefix=", "--lifetime=12h");
  const [[{ httpUrl }], ada, bob, backend] = await Promise.all([
    cluster.getServers(),
    createToken("ada", "read,append"),
    createToken("bob", "read,append"),
    createToken("backend", "read,append,manage"),
  ]);
  return { cluster, url: httpUrl, tokens: { ada, bob, backend } };
}

function drawSteps(random: prng.PRNG, seed: number): [string, Step][] {
  const optional = Object.entries(OPTIONAL_STEPS).filter(() =>
    prng.bool(random),
  );
  if (seed >= FIRST_WRONG_SNAPSHOT_SEED) {
    optional.push(["storeWrongSnapshot", [2, storeWrongSnapshot]]);
  }
  const choices = [...Object.entries(BASIC_STEPS), ...optional].flatMap(
    ([name, [weight, step]]) =>
      Array<[string, Step]>(Math.round(10 * weight)).fill([name, step]),
  );
  const steps = Array.from({ length: STEP_COUNT }, () =>
    prng.oneOf(random, choices),
  );
  if (prng.int31(random, 0, 2) === 0) {
    steps[prng.int31(random, 10, STEP_COUNT - 1)] = [
      "recreateCluster",
      (session) => recreateCluster(session, deployments[1]),
    ];
  }
  return [...steps, ["settleTabs", BASIC_STEPS.settleTabs[1]]];
}

test.each(SEEDS)(
  "saved means saved, and a reload has the rest, with seed=%d",
  async (seed) => {
    const random = prng.create(seed);
    const network = await SwitchedNetwork.start(deployments[0].url);
    const session = new EditingSession(
      random,
      `seed-${seed}/`,
      browser,
      network,
    );
    session.useDeployment(deployments[0]);
    onTestFinished(() => session.close());
    const steps = drawSteps(random, seed);
    for (let count = prng.int31(random, 1, 2); count > 0; count--) {
      await session.addTab();
    }
    const names: string[] = [];
    try {
      for (const [name, step] of steps) {
        names.push(name);
        await step(session);
        await session.checkInvariant();
      }
      names.push("trimTooFar");
      await trimTooFar(session);
    } catch (error) {
      (error as Error).message += `\nafter the steps ${names.join(" ")}`;
      throw error;
    }
  },
  600_000,
);
