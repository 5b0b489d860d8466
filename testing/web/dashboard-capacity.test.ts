import { expect, onTestFinished, test } from "vitest";
import { launchChromium } from "./chromium.js";
import { Cluster } from "./cluster.js";

test("the dashboard and the status name the servers whose log index is full", async () => {
  const cluster = await Cluster.start({ GEMLOG_LOG_INDEX_SIZE: "1KiB" });
  onTestFinished(() => cluster.remove());
  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const [{ httpUrl }] = await cluster.getServers();
  let logCount = 0;
  const createLog = async () =>
    (await fetch(`${httpUrl}/v1/stream/${logCount++}`, { method: "PUT" }))
      .status;
  await expect.poll(createLog, { timeout: 60_000, interval: 10 }).toBe(507);

  const page = await browser.newPage();
  await page.goto(httpUrl);

  await page.getByText(/[1-3] of 3 servers have a full log index/).waitFor();
  expect(
    await cluster.runAdminCommand(await cluster.getServers(), "status"),
  ).toContain("Full log indexes refuse new logs on server-");
}, 180_000);
