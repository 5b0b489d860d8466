/** Checks the promises of the client and its Yjs provider under faults. See docs/testing.md. */

import { mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import * as prng from "lib0/prng";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { startBrowser, type ClientBrowser } from "../browser.js";
import { pollValue } from "../client-fixtures.js";
import { Cluster } from "../cluster.js";
import { ClusterBackend } from "./cluster-backend.js";
import {
  drawLongSchedule,
  injectFault,
  SHORT_SCHEDULE,
} from "./cluster-faults.js";
import { checkDocument } from "./document-checker.js";
import { groupElements, isRead, type ReportViolation } from "./history.js";
import { checkLogs } from "./log-checker.js";
import { LossyNetwork } from "./lossy-network.js";
import { startNodeUser, startTabUser, type UserHandle } from "./user-handle.js";
import type { User, UserHistory } from "./user.js";

const SEED = Number(process.env.CHECK_SEED ?? 1);
const ROUND_COUNT = Number(process.env.CHECK_ROUNDS ?? 0);
const TEST_TIMEOUT_MILLIS = (1 + ROUND_COUNT) * 600_000;
const MAX_EVIDENCE_LENGTH = 1500;

const USERS = [
  { name: "node-direct", tokenLifetimeMillis: 4000 },
  { name: "node-lossy-1", tokenLifetimeMillis: 4000 },
  { name: "node-lossy-2", tokenLifetimeMillis: 3_600_000 },
  { name: "tab-direct", tokenLifetimeMillis: 3_600_000 },
  { name: "tab-lossy", tokenLifetimeMillis: 4000 },
];

const random = prng.create(SEED);
const drawSeed = () => prng.int31(random, 1, 2 ** 30);
const network = new LossyNetwork(prng.create(drawSeed()));
const users: UserHandle[] = [];
const pageErrors: Error[] = [];
let browser: ClientBrowser;
let cluster: Cluster;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  browser = await startBrowser("check/user.ts");
  cluster = await Cluster.start(
    { GEMLOG_CORS_ORIGINS: browser.origin, GEMLOG_HTTP_DRAIN_DELAY: "500ms" },
    "--secure",
  );
});

afterAll(async () => {
  await Promise.allSettled(
    users.map((callUser) => callUser((user) => user.close())),
  );
  network.close();
  await Promise.all([browser?.close(), cluster?.remove()]);
});

async function startUsers(): Promise<void> {
  const serverUrls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
  const proxyUrls = await Promise.all(
    serverUrls.map((url) => network.startProxy(url)),
  );
  const backend = new ClusterBackend(cluster.directory, serverUrls);
  for (const user of USERS) {
    const urls = user.name.includes("lossy") ? proxyUrls : serverUrls;
    const options = { ...user, urls, seed: drawSeed() };
    if (user.name.startsWith("tab")) {
      const tab = await browser.openTab();
      tab.on("pageerror", (error) => pageErrors.push(error));
      users.push(await startTabUser(tab, options, backend));
    } else {
      users.push(startNodeUser(options, backend));
    }
  }
}

function callUsers<Result>(
  action: (user: User, argument: number) => Result | Promise<Result>,
  argument?: number,
): Promise<Result[]> {
  return Promise.all(users.map((callUser) => callUser(action, argument)));
}

/** A timeout fails the test but does not end it, because the history shows the cause. */
async function waitForUsers(
  condition: (user: User, startMillis: number) => boolean,
): Promise<void> {
  const startMillis = Date.now();
  await pollValue(() => callUsers(condition, startMillis))
    .not.toContain(false)
    .then(undefined, (error) =>
      expect.soft(error, String(condition)).toBeUndefined(),
    );
}

const waitForSaves = () =>
  waitForUsers((user, startMillis) => user.hasSavedSince(startMillis));

function countNames(names: string[]): Record<string, number> {
  const groups = groupElements(names.toSorted(), (name) => name);
  return Object.fromEntries(
    [...groups].map(([name, { length }]) => [name, length]),
  );
}

function countEvents(histories: UserHistory[]): Record<string, number> {
  const events = histories.flatMap(({ operations, document }) => [
    ...operations.map(
      ({ kind, failure }) => `${kind} ${failure?.name ?? "ok"}`,
    ),
    ...document.edits.map(({ savedMillis }) =>
      savedMillis ? "edit saved" : "edit abandoned",
    ),
    ...document.loads.map(() => "document load"),
  ]);
  const pages = histories.flatMap(({ operations }) =>
    operations.filter(isRead).flatMap(({ pages }) => pages),
  );
  return {
    ...countNames(events),
    ...countNames(network.faults),
    "entry received": pages.reduce((sum, page) => sum + page.entries.length, 0),
    "token refused": network.unauthorizedCount,
  };
}

/** Returns the count and the first evidence for each violated promise. */
function findViolations(histories: UserHistory[]) {
  const violations: Record<string, { count: number; evidence: string }> = {};
  const report: ReportViolation = (promise, evidence) => {
    violations[promise] ??= {
      count: 0,
      evidence: JSON.stringify({ ...evidence, pages: undefined }).slice(
        0,
        MAX_EVIDENCE_LENGTH,
      ),
    };
    violations[promise].count++;
  };
  checkLogs(
    histories.flatMap(({ operations }) => operations),
    report,
  );
  checkDocument(
    histories.map(({ document }) => document),
    report,
  );
  return violations;
}

function saveHistories(serializedHistories: string[]): void {
  const directory = mkdtempSync(join(tmpdir(), "gemlog-histories-"));
  serializedHistories.forEach((json, index) =>
    writeFileSync(join(directory, `${USERS[index].name}.json`), json),
  );
  console.log(`The histories are in ${directory}`);
}

test(
  `clients and providers keep their promises under faults, with seed=${SEED}`,
  async () => {
    const schedule =
      ROUND_COUNT > 0 ? drawLongSchedule(random, ROUND_COUNT) : SHORT_SCHEDULE;
    await startUsers();
    await waitForSaves();
    for (const fault of schedule) {
      await injectFault(cluster, random, fault);
      await waitForSaves();
    }
    await callUsers((user) => user.stopLoad());
    await network.stopFaults();
    await waitForUsers((user) => user.isIdle());
    await callUsers((user) => user.readFinalState());
    await waitForUsers((user) => user.hasFinalState());

    const serialized = await callUsers((user) => user.serializeHistory());
    const histories = serialized.map((json): UserHistory => JSON.parse(json));
    const counts = countEvents(histories);
    console.log({ seed: SEED, "cluster fault": schedule.length, ...counts });
    const violations = findViolations(histories);
    if (Object.keys(violations).length > 0) {
      saveHistories(serialized);
    }
    expect(violations).toEqual({});
    expect(pageErrors).toEqual([]);
    expect(Object.keys(counts)).toEqual(
      expect.arrayContaining([
        "append ConflictError",
        "append OutcomeUnknownError",
        "append RejectedError",
        "read TrimmedError",
      ]),
    );
    expect(network.faults).not.toEqual([]);
    expect(network.unauthorizedCount).toBeGreaterThan(0);
  },
  TEST_TIMEOUT_MILLIS,
);
