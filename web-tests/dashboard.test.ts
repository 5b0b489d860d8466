import { chromium } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Cluster, type NodeStatus } from "./cluster";

const LOG = "<img src=x onerror=alert(1)>";
const POLL = { timeout: 25_000, interval: 200 };

let cluster: Cluster;
let servers: NodeStatus[];

beforeAll(async () => {
  cluster = await Cluster.start({});
  servers = await cluster.getServers();
});

afterAll(() => cluster.remove());

async function appendEntry(): Promise<void> {
  const url = `${servers[0].httpUrl}/v1/stream/${encodeURIComponent(LOG)}`;
  const headers = { "Content-Type": "text/plain" };
  await fetch(url, { method: "PUT", headers });
  expect((await fetch(url, { method: "POST", headers, body: "edit" })).ok).toBe(
    true,
  );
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

test(
  "the dashboard shows a hot log as text, a dead server with the reason, and blocked shards by cause",
  { timeout: 90_000 },
  async () => {
    const browser = await chromium.launch({
      executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    });
    try {
      const page = await browser.newPage();
      await page.goto(`${servers[0].httpUrl}/dashboard`);
      await page.getByText("All 120 shards are at full strength").waitFor();
      await expect
        .poll(async () => {
          await appendEntry();
          return page.getByRole("cell", { name: LOG }).count();
        }, POLL)
        .toBe(1);
      expect(await page.locator("img").count()).toBe(0);

      process.kill(servers[2].pid!, "SIGKILL");

      await page
        .getByText("120 of 120 shards are below full strength")
        .waitFor();
      await page.getByRole("cell", { name: "down" }).waitFor();
      await page.getByText("server-3#1 has stopped").first().waitFor();
      await page.screenshot({ path: "target/dashboard.png", fullPage: true });

      process.kill(servers[1].pid!, "SIGKILL");
      await page.getByText("server-2#1 has stopped").first().waitFor();
      process.kill(servers[0].pid!, "SIGKILL");
      await cluster.startNode(servers[2].id);
      await page.goto(`${servers[2].httpUrl}/dashboard`);

      await page.getByText("120 of 120 shards need an operator").waitFor();
      const commandCount = await page.getByText("declare-lost").count();
      expect(commandCount).toBeGreaterThan(0);
      expect(commandCount).toBeLessThan(5);
    } finally {
      await browser.close();
    }
  },
);
