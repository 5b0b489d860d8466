import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { startSite } from "../../examples/canvas/site.js";
import { CanvasPage, drawDuring, expectSavedDrawing } from "./canvas-page.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { launchChromium } from "./chromium.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";
import {
  compactAndTrim,
  isDocumentAppend,
  loadEditor,
} from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 180_000 });

let site: Awaited<ReturnType<typeof startSite>>;
let cluster: Cluster;
let serverUrls: string[];
let browser: Browser;

beforeAll(async () => {
  site = await startSite({ port: 0, serverUrls: [] });
  cluster = await Cluster.start({
    GEMLOG_CORS_ORIGINS: site.origin,
    GEMLOG_HTTP_DRAIN_DELAY: "1s",
  });
  serverUrls = (await cluster.getServers()).map((server) => server.httpUrl);
  browser = await launchChromium();
});

afterAll(() =>
  Promise.all([browser?.close(), site?.close(), cluster?.remove()]),
);

function formatPageUrl(name: string, urls: string[], origin = site.origin) {
  const query = new URLSearchParams([
    ["name", name],
    ...urls.map((url) => ["server", url]),
  ]);
  return `${origin}/?${query}`;
}

/** The tab gets a window of its own, because Chromium delivers one pointer event a second to a hidden tab. */
async function openTab(name: string, urls = serverUrls, origin?: string) {
  return CanvasPage.open(
    await browser.newContext(),
    formatPageUrl(name, urls, origin),
  );
}

async function startProxy(): Promise<FaultProxy> {
  const proxy = await FaultProxy.start(serverUrls[0]);
  onTestFinished(() => proxy.stop());
  return proxy;
}

/** Opens a tab that knows every server, and starts at the one with `serverIndex`. */
async function openTabAt(
  name: string,
  serverIndex: number,
): Promise<CanvasPage> {
  const tab = await openTab(name);
  await tab.page.addInitScript(
    (value) => (Math.random = () => value),
    (serverIndex + 0.5) / serverUrls.length,
  );
  await Promise.all([
    tab.page.waitForEvent(
      "websocket",
      (socket) =>
        new URL(socket.url()).host === new URL(serverUrls[serverIndex]).host,
    ),
    tab.page.reload(),
  ]);
  await tab.waitForStatus("saved");
  return tab;
}

test.each(["日本", "🎨 plan", "100%"])(
  "a drawing named %s is saved",
  async (name) => {
    const tab = await openTab(name);
    await tab.drawStroke();
    await expectSavedDrawing([tab], () => openTab(name));
  },
);

test("eight tabs on one server save, and show each other's cursors", async () => {
  const profile = await browser.newContext();
  const tabs = await Promise.all(
    Array.from({ length: 8 }, () =>
      CanvasPage.open(profile, formatPageUrl("tabs", [serverUrls[0]])),
    ),
  );
  await Promise.all(tabs.map((tab) => tab.drawStroke()));
  await pollValue(() => tabs[0].page.locator("#cursors > *").count()).toBe(7);
  await expectSavedDrawing(tabs, () => openTab("tabs"));
});

test("the page says why it cannot connect", async () => {
  const origin = site.origin.replace("127.0.0.1", "localhost");
  for (const [tab, expectedText] of [
    [
      await openTab("refused", serverUrls, origin),
      `cors-origins lacks ${origin}`,
    ],
    [
      await openTab("refused", ["ftp://127.0.0.1"]),
      "not an http: or https: URL",
    ],
    [await openTab("x".repeat(600)), "512"],
  ] as const) {
    await tab.waitForStatus("offline");
    expect(await tab.getText("problem")).toContain(expectedText);
  }
});

test("strokes from before the first connection are saved, and closing asks first until then", async () => {
  const proxy = await startProxy();
  proxy.setOnline(false);
  const tab = await openTab("early", [proxy.url]);
  await tab.drawStroke();
  await tab.waitForStatus("offline");
  expect(await tab.getText("problem")).toContain("not saved");
  await tab.page.screenshot({ path: "target/canvas-offline.png" });
  const dialogTypes: string[] = [];
  tab.page.on("dialog", (dialog) =>
    dialog.dismiss().then(() => dialogTypes.push(dialog.type())),
  );
  await tab.page.close({ runBeforeUnload: true });
  await pollValue(() => dialogTypes).toEqual(["beforeunload"]);

  await drawDuring([tab], async () => {
    proxy.setOnline(true);
    await pollValue(() => tab.getText("status")).toMatch(/saving|saved/);
  });
  await tab.waitForStatus("saved");
  await tab.page.reload();
  expect(dialogTypes).toHaveLength(1);
  await expectSavedDrawing([tab], () => openTab("early"));
});

test("strokes survive a dropped request and a dropped response", async () => {
  const proxy = await startProxy();
  const tabs = [await openTab("drops", [proxy.url]), await openTab("drops")];
  await drawDuring(tabs, async () => {
    proxy.injectFault("drop-response", isDocumentAppend);
    proxy.injectFault("drop-request", isDocumentAppend);
    await pollValue(() => proxy.injectedCount).toBe(2);
  });
  await expectSavedDrawing(tabs, () => openTab("drops"));
});

test("a tab that was offline across a compaction catches up and saves", async () => {
  const proxy = await startProxy();
  const tabs = [await openTab("trim", [proxy.url]), await openTab("trim")];
  await tabs[0].waitForStatus("saved");
  await drawDuring(tabs, async () => proxy.setOnline(false));
  await tabs[1].waitForStatus("saved");
  const { provider } = await loadEditor(
    openClient(serverUrls[1]),
    "canvas/docs/trim",
  );
  await drawDuring(tabs, () => compactAndTrim(provider));
  proxy.setOnline(true);
  await expectSavedDrawing(tabs, () => openTab("trim"));
});

test("while a server is paused, its tab saves elsewhere, or says that it is offline", async () => {
  const [server] = await cluster.getServers();
  const tabs = [
    await openTabAt("pause", 0),
    await openTab("pause", [server.httpUrl]),
  ];
  await tabs[1].waitForStatus("saved");
  await cluster.pauseServer(server, async () => {
    await Promise.all(tabs.map((tab) => tab.drawStroke()));
    expect(await tabs[1].getText("status")).not.toBe("saved");
    await tabs[0].waitForStatus("saved");
    await tabs[1].waitForStatus("offline");
  });
  await expectSavedDrawing(tabs, () => openTab("pause"));
  await cluster.waitUntilHealthy();
});

test.each(["SIGKILL", "SIGTERM"] as const)(
  "strokes survive %s and a restart of the page's own server",
  async (signal) => {
    const [, server] = await cluster.getServers();
    const tabs = [
      await openTabAt(signal, 1),
      await openTab(signal, [server.httpUrl]),
    ];
    await drawDuring(tabs, async () => {
      await cluster.stopServer(server, signal);
      await cluster.startNodes();
    });
    await expectSavedDrawing(tabs, () => openTab(signal, [server.httpUrl]));
  },
);

test("strokes survive a stop of the whole cluster", async () => {
  const tabs = [await openTab("outage"), await openTab("outage")];
  await drawDuring(tabs, () => cluster.stopNodes());
  await Promise.all(tabs.map((tab) => tab.waitForStatus("offline")));
  await cluster.startNodes();
  await expectSavedDrawing(tabs, () => openTab("outage"));
});

test("two canvases converge while the primary is killed", async () => {
  const primary = await cluster.findPrimary("canvas/docs/default");
  const survivorUrls = serverUrls.filter((url) => url !== primary.httpUrl);
  const tabs = await Promise.all(
    survivorUrls.map((url) => openTab("default", [url])),
  );
  await drawDuring(tabs, async () => {
    const count = await tabs[0].getText("count");
    await pollValue(() => tabs[0].getText("count")).not.toBe(count);
    await cluster.stopServer(primary, "SIGKILL");
  });
  await expectSavedDrawing(tabs, async () => {
    await cluster.startNode(primary.id);
    return openTab("default", [primary.httpUrl]);
  });
});
