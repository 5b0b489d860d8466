import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { startSite } from "../../examples/canvas/site.js";
import { CanvasPage } from "./canvas-page.js";
import { launchChromium } from "./chromium.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";

vi.setConfig({ testTimeout: 120_000 });

let site: Awaited<ReturnType<typeof startSite>>;
let cluster: Cluster;
let url: string;
let browser: Browser;

beforeAll(async () => {
  [cluster, browser] = await Promise.all([
    Cluster.start({}, "--servers=1", "--controllers=1"),
    launchChromium(),
  ]);
  [{ httpUrl: url }] = await cluster.getServers();
  site = await startSite({ port: 0, serverUrls: [url] });
});

afterAll(() =>
  Promise.all([browser?.close(), site?.close(), cluster?.remove()]),
);

test("a deleted drawing accepts no stroke, and asks for a reload", async () => {
  const tab = await CanvasPage.open(
    await browser.newContext(),
    `${site.origin}/?name=deleted`,
  );
  await tab.drawStroke();
  await tab.waitForStatus("saved");

  await openClient(url).delete("canvas/docs/deleted");

  await tab.waitForStatus("offline");
  expect(await tab.getText("problem")).toContain("Reload");
  await tab.drawStroke();
  expect(await tab.getText("problem")).not.toContain("not saved");
});

test("strokes from before the first token survive a reload", async () => {
  const profile = await browser.newContext();
  await profile.route("**/editor-token", (route) => route.abort());
  const tab = await CanvasPage.open(profile, `${site.origin}/?name=tokenless`);
  tab.page.on("dialog", (dialog) => dialog.accept());
  await tab.drawStroke();

  await tab.page.reload();
  await profile.unrouteAll();

  await tab.waitForStatus("saved");
  await pollValue(() => tab.getText("count")).toBe(
    String(tab.drawnSegmentCount),
  );
});

test("a page without its backend shows the user's unsaved strokes", async () => {
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  const profile = await browser.newContext();
  const token = `e30.${Buffer.from('{"sub":"ada"}').toString("base64url")}.`;
  await profile.route("**/editor-token", (route) =>
    route.fulfill({ body: token }),
  );
  const tab = await CanvasPage.open(
    profile,
    `${site.origin}/?name=offline&server=${proxy.url}`,
  );
  tab.page.on("dialog", (dialog) => dialog.accept());
  await tab.waitForStatus("saved");
  proxy.setOnline(false);
  await tab.drawStroke();

  await profile.route("**/editor-token", (route) => route.abort());
  await tab.page.reload();

  await pollValue(() => tab.getText("count")).toBe(
    String(tab.drawnSegmentCount),
  );
});
