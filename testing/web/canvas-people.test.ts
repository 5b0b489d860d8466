import type { Browser, BrowserContextOptions } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { startSite } from "../../examples/canvas/site.js";
import { CanvasPage, expectSavedDrawing } from "./canvas-page.js";
import { launchChromium } from "./chromium.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";
import { loadEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

const PHONE = {
  viewport: { width: 360, height: 700 },
  isMobile: true,
  hasTouch: true,
};

let site: Awaited<ReturnType<typeof startSite>>;
let cluster: Cluster;
let url: string;
let browser: Browser;

beforeAll(async () => {
  site = await startSite({ port: 0, serverUrls: [] });
  [cluster, browser] = await Promise.all([
    Cluster.start(
      { GEMLOG_CORS_ORIGINS: site.origin },
      "--servers=1",
      "--controllers=1",
    ),
    launchChromium(),
  ]);
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() =>
  Promise.all([browser?.close(), site?.close(), cluster?.remove()]),
);

async function openTab(
  query: string,
  options?: BrowserContextOptions,
  serverUrl = url,
) {
  return CanvasPage.open(
    await browser.newContext(options),
    `${site.origin}/?server=${serverUrl}&${query}`,
  );
}

async function listPeople({ page }: CanvasPage): Promise<string[]> {
  return (await page.locator("#people > *").allTextContents()).sort();
}

test("the page names everyone who is there, until a tab closes", async () => {
  const tabs = [
    await openTab("name=people"),
    await openTab("name=people"),
    await openTab("name=people&view"),
  ];
  const [ada, bob, viewer] = tabs;
  for (const [index, name] of ["Ada", "<b>Bob</b>", "Cy"].entries()) {
    await tabs[index].page.locator("#name").fill(name);
  }
  await bob.drawStroke();
  await pollValue(() => listPeople(ada)).toEqual([
    "<b>Bob</b>",
    "Ada (you)",
    "Cy (viewing)",
  ]);
  await pollValue(() =>
    ada.page.locator("#cursors > *").allTextContents(),
  ).toEqual(["<b>Bob</b>"]);
  await ada.page.screenshot({ path: "target/canvas-people.png" });

  await bob.page.close();
  await viewer.page.reload();

  await pollValue(() => listPeople(ada)).toEqual(["Ada (you)", "Cy (viewing)"]);
  await pollValue(() => listPeople(viewer)).toEqual(["Ada", "Cy (you)"]);
});

test("a browser without URL.canParse connects", async () => {
  const tab = await openTab("name=earlier");
  await tab.page.addInitScript(() => Reflect.deleteProperty(URL, "canParse"));
  await tab.page.reload();
  await tab.waitForStatus("saved");
});

test("on a phone, the drawing fits, and two fingers draw two strokes", async () => {
  const { page } = await openTab("name=fingers", PHONE);
  const box = (await page.locator("canvas").boundingBox())!;
  expect(box.x + box.width).toBeLessThanOrEqual(PHONE.viewport.width);
  const session = await page.context().newCDPSession(page);
  for (let step = 0; step <= 5; step++) {
    await session.send("Input.dispatchTouchEvent", {
      type: step === 0 ? "touchStart" : "touchMove",
      touchPoints: [0.25, 0.75].map((share, id) => ({
        id,
        x: box.x + 20 + 50 * step,
        y: box.y + share * box.height,
      })),
    });
  }
  await session.send("Input.dispatchTouchEvent", {
    type: "touchEnd",
    touchPoints: [],
  });

  const { doc } = await loadEditor(openClient(url), "canvas/docs/fingers");
  const segments = doc.getArray<{ from: number[]; to: number[] }>("segments");
  await pollValue(
    () => new Set(segments.map(({ from, to }) => `${from[1]} ${to[1]}`)),
  ).toEqual(new Set(["120 120", "360 360"]));
  await page.screenshot({ path: "target/canvas-phone.png" });
});

test("strokes survive a reload while offline, and the reason leaves them visible", async () => {
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  const tab = await openTab("name=offline", {}, proxy.url);
  await tab.drawStroke();
  await tab.waitForStatus("saved");
  proxy.setOnline(false);
  await tab.drawStroke();
  tab.page.on("dialog", (dialog) => dialog.accept());
  await tab.page.reload();

  await pollValue(() => tab.getText("count")).toBe(
    String(tab.drawnSegmentCount),
  );
  await tab.waitForStatus("offline");
  const canvas = (await tab.page.locator("canvas").boundingBox())!;
  const problem = (await tab.page.locator("#problem").boundingBox())!;
  expect(problem.y).toBeGreaterThanOrEqual(canvas.y + canvas.height);
  await tab.page.screenshot({ path: "target/canvas-reloaded.png" });
  proxy.setOnline(true);
  await expectSavedDrawing([tab], () => openTab("name=offline"));
});
