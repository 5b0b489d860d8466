import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./chromium.js";
import { Cluster, type NodeStatus } from "./cluster";

const LOG = "<img src=x onerror=alert(1)>";
const POLL = { timeout: 25_000, interval: 200 };

let cluster: Cluster;
let servers: NodeStatus[];
let browser: Browser;

beforeAll(async () => {
  cluster = await Cluster.start({});
  servers = await cluster.getServers();
  browser = await launchChromium();
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

async function openDashboard(): Promise<Page> {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  await page.goto(servers[0].httpUrl);
  await page.getByText("All 120 shards are at full strength").waitFor();
  return page;
}

async function lookUpLog(page: Page, log: string): Promise<void> {
  await page.getByLabel("Log name").fill(log);
  await page.keyboard.press("Enter");
}

async function appendEntry(): Promise<void> {
  const url = `${servers[0].httpUrl}/v1/stream/${encodeURIComponent(LOG)}`;
  const headers = { "Content-Type": "text/plain" };
  await fetch(url, { method: "PUT", headers });
  expect((await fetch(url, { method: "POST", headers, body: "edit" })).ok).toBe(
    true,
  );
}

/** A shard without a write during a server's absence can recover from that server alone. */
async function writeToEveryShard(): Promise<void> {
  for (let batch = 0; batch < 20; batch++) {
    await Promise.all(
      Array.from({ length: 50 }, (_, index) =>
        fetch(`${servers[0].httpUrl}/v1/stream/${batch}-${index}`, {
          method: "PUT",
        }),
      ),
    );
  }
}

async function sumMetric(name: string): Promise<number> {
  let sum = 0;
  for (const server of servers) {
    const text = await (await fetch(`${server.httpUrl}/metrics`)).text();
    sum += Number(text.match(new RegExp(`^${name} (.+)$`, "m"))?.[1]);
  }
  return sum;
}

test("health checks pass, and metrics count entries and shards", async () => {
  for (const path of ["health", "ready"]) {
    expect((await fetch(`${servers[0].httpUrl}/${path}`)).status).toBe(200);
  }
  await appendEntry();
  await appendEntry();

  expect(await sumMetric("gemlog_appended_entries_total")).toBe(2);
  expect(
    await sumMetric("gemlog_commit_latency_seconds_count"),
  ).toBeGreaterThanOrEqual(2);
  await expect.poll(() => sumMetric("gemlog_primary_shards"), POLL).toBe(120);
});

test("the lookup shows the servers of a log, or why its name is invalid", async () => {
  const page = await openDashboard();
  const log = "日本 100% a+b&c";
  await lookUpLog(page, log);
  const primary = await cluster.findPrimary(log);
  await page.getByRole("columnheader", { name: "Witnesses" }).waitFor();
  const cells = await page.locator("#description td").allTextContents();
  await page.getByRole("heading", { name: `${log} does not exist` }).waitFor();
  expect(cells[1]).toBe(primary.id);
  expect([cells[1], ...cells[2].split(", ")].sort()).toEqual(
    servers.map((server) => server.id),
  );

  await lookUpLog(page, "x".repeat(513));
  await page.getByText(/parameter log is invalid.*512/).waitFor();
});

test("the lookup shows the entries of a log that exists", async () => {
  await appendEntry();
  const page = await openDashboard();

  await lookUpLog(page, LOG);

  await page.getByRole("heading", { name: `Servers of ${LOG}` }).waitFor();
  await page.getByRole("columnheader", { name: "Last entry" }).waitFor();
});

test("a log that is only read is among the hottest logs", async () => {
  const url = `${servers[0].httpUrl}/v1/stream/popular`;
  await fetch(url, { method: "PUT", body: "entry" });
  const page = await openDashboard();
  const row = page.getByRole("row", { name: "popular" });

  await expect
    .poll(async () => {
      await Promise.all(
        servers.map(async ({ httpUrl }) =>
          (await fetch(`${httpUrl}/v1/stream/popular`)).text(),
        ),
      );
      const [, , writes, , reads] = await row.locator("td").allTextContents();
      return writes === "0" && Number(reads) > 0;
    }, POLL)
    .toBe(true);
  expect(await sumMetric("gemlog_read_bytes_total")).toBeGreaterThan(0);
}, 60_000);

test("a shard with a running member is not called unavailable", async () => {
  const page = await openDashboard();

  await page.route("**/status", async (route) => {
    const json = await (await route.fetch()).json();
    json.servingShardCount -= 40;
    await route.fulfill({ json });
  });

  await page
    .locator("#summary.warning", {
      hasText: /^40 of 120 shards are changing their primary$/,
    })
    .waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("a server is not blamed while its report waits for an election", async () => {
  const page = await openDashboard();
  await page.route("**/status", () => {});
  await page
    .getByText("No current status: the controllers or other servers")
    .waitFor({ timeout: POLL.timeout });
});

test("the servers' own report is shown while the controllers have no leader", async () => {
  const controllers = await cluster.getControllers();
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  controllers.forEach(({ pid }) => process.kill(pid!, "SIGSTOP"));
  try {
    await page.goto(servers[0].httpUrl);
    await page.getByText("The controllers have no leader").waitFor();
    await page.getByRole("cell", { name: servers[2].address }).waitFor();
    expect(await page.locator("#report.stale").count()).toBe(0);
  } finally {
    controllers.forEach(({ pid }) => process.kill(pid!, "SIGCONT"));
  }
  await page.getByText("All 120 shards are at full strength").waitFor();
}, 90_000);

test("a refresh keeps the selection and the scroll offset, and a down server without shards is a warning", async () => {
  const page = await openDashboard();
  await page.setViewportSize({ width: 400, height: 600 });
  const cell = page.getByRole("cell", { name: servers[0].address });
  const section = page.locator("section", { has: cell });
  await cell.selectText();
  await section.evaluate((element) => (element.scrollLeft = 70));

  await page.route(
    "**/status",
    async (route) => {
      const json = await (await route.fetch()).json();
      json.servers.push({ id: "server-4", state: "down", memberCount: 0 });
      await route.fulfill({ json });
    },
    { times: 1 },
  );

  await page
    .locator("#summary.warning", { hasText: "1 of 4 servers down" })
    .waitFor();
  expect(await section.evaluate((element) => element.scrollLeft)).toBe(70);
  expect(await page.evaluate(() => String(getSelection()))).toBe(
    servers[0].address,
  );
});

test("the report is marked as stale while the dashboard's own server is paused", async () => {
  const page = await openDashboard();
  process.kill(servers[0].pid!, "SIGSTOP");
  try {
    await page
      .locator("#summary.error", {
        hasText: /does not respond\s+The data below is \d+ s old/,
      })
      .waitFor();
    await page.locator("#report.stale").waitFor();
    await page.screenshot({ path: "target/dashboard-stale.png" });
  } finally {
    process.kill(servers[0].pid!, "SIGCONT");
  }
  await page.locator("#report:not(.stale)").waitFor();
}, 60_000);

test(
  "the dashboard shows a hot log as text, a dead server with the reason, and blocked shards by cause",
  { timeout: 90_000 },
  async () => {
    const page = await openDashboard();
    await expect
      .poll(async () => {
        await appendEntry();
        return page.getByRole("cell", { name: LOG }).count();
      }, POLL)
      .toBe(1);
    expect(await page.locator("img").count()).toBe(0);
    expect(await page.locator("#plots path[d*=L]").count()).toBe(3);
    const markers = page.locator("#plots line.reconfiguration", {
      hasText: "server-3#1 has stopped",
    });
    expect(await markers.count()).toBe(0);
    await lookUpLog(page, LOG);

    process.kill(servers[2].pid!, "SIGKILL");

    await page.getByText("120 of 120 shards are below full strength").waitFor();
    await page.getByRole("cell", { name: "down", exact: true }).waitFor();
    await page.getByRole("cell", { name: "server-3 (down)" }).waitFor();
    await page
      .getByRole("cell", { name: "server-3#1 has stopped" })
      .first()
      .waitFor();
    await page.screenshot({ path: "target/dashboard.png", fullPage: true });
    await page.reload();
    await markers.first().waitFor({ state: "attached" });

    await writeToEveryShard();
    process.kill(servers[1].pid!, "SIGKILL");
    await page
      .getByRole("cell", { name: "server-2#1 has stopped" })
      .first()
      .waitFor();
    process.kill(servers[0].pid!, "SIGKILL");
    await cluster.startNode(servers[2].id);
    await page.goto(`${servers[2].httpUrl}/dashboard`);

    await page.getByText("120 of 120 shards need an operator").waitFor();
    const commandCount = await page.getByText("gemlog admin wait").count();
    expect(commandCount).toBeGreaterThan(0);
    expect(commandCount).toBeLessThan(5);
  },
);
