import { YjsProvider } from "@durable-streams/y-durable-streams";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { chromium, type Browser, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";
import { serveCanvas } from "../examples/canvas/serve.js";
import { Cluster } from "./cluster.js";

const SEGMENTS_PER_STROKE = 20;
const CONVERGENCE = { timeout: 90_000 };

let site: Awaited<ReturnType<typeof serveCanvas>>;
let cluster: Cluster;
let browser: Browser;

beforeAll(async () => {
  site = await serveCanvas(0);
  cluster = await Cluster.start({ GEMLOG_CORS_ORIGINS: site.origin });
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
  });
});

afterAll(() =>
  Promise.all([browser?.close(), site?.close(), cluster?.remove()]),
);

async function openCanvas(serverUrl: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(`${site.origin}/?server=${serverUrl}`);
  await page.locator("#status", { hasText: /^connected$/ }).waitFor();
  return page;
}

async function drawStroke(page: Page, row: number): Promise<void> {
  const { x, y } = (await page.locator("canvas").boundingBox())!;
  await page.mouse.move(x + 10, y + 20 * row);
  await page.mouse.down();
  await page.mouse.move(x + 700, y + 400 - 20 * row, {
    steps: SEGMENTS_PER_STROKE,
  });
  await page.mouse.up();
}

async function expectSameDrawing(
  pages: Page[],
  strokeCount: number,
): Promise<void> {
  const images = new Set<string>();
  for (const page of pages) {
    await expect
      .poll(() => page.locator("#count").textContent(), CONVERGENCE)
      .toBe(String(strokeCount * SEGMENTS_PER_STROKE));
    images.add(
      await page
        .locator("canvas")
        .evaluate((canvas: HTMLCanvasElement) => canvas.toDataURL()),
    );
  }
  expect(images.size).toBe(1);
}

function connectProvider(serverUrl: string, name: string) {
  const doc = new Y.Doc();
  const awareness = new Awareness(doc);
  const provider = new YjsProvider({
    doc,
    awareness,
    baseUrl: `${serverUrl}/v1/stream/notes`,
    docId: name,
    connect: false,
  });
  onTestFinished(async () => {
    await provider.disconnect();
    doc.destroy();
  });
  return provider
    .connect()
    .then(() => ({ provider, awareness, text: doc.getText() }));
}

test("the Yjs provider shares awareness, and edits after a reconnection", async () => {
  const servers = await cluster.getServers();
  const first = await connectProvider(servers[0].httpUrl, "reconnection");
  const second = await connectProvider(servers[1].httpUrl, "reconnection");

  first.text.insert(0, "before");
  first.awareness.setLocalStateField("user", "ada");
  await expect
    .poll(() => [...second.awareness.getStates().values()], CONVERGENCE)
    .toContainEqual({ user: "ada" });
  await first.provider.disconnect();
  await first.provider.connect();
  first.text.insert(6, " after");

  await expect
    .poll(() => second.text.toString(), CONVERGENCE)
    .toBe("before after");
}, 300_000);

test("the Java example loses no increment", async () => {
  const [server] = await cluster.getServers();
  const java = process.env.JAVA_HOME
    ? join(process.env.JAVA_HOME, "bin", "java")
    : "java";
  const { stdout } = await promisify(execFile)(java, [
    "-cp",
    "target/launcher/lib/*",
    "examples/java/SharedCounter.java",
    server.address,
  ]);
  expect(stdout).toBe("counter=100\n");
}, 300_000);

test("a stored page runs no script and has an opaque origin", async () => {
  const [server] = await cluster.getServers();
  const url = `${server.httpUrl}/v1/stream/page`;
  const body = "<title>inert</title><script>document.title = 'ran'</script>";
  await fetch(url, {
    method: "PUT",
    headers: { "content-type": "text/html" },
    body,
  });
  const page = await browser.newPage();
  await page.goto(url);
  expect(await page.title()).toBe("inert");
  expect(await page.evaluate(() => window.origin)).toBe("null");
});

test("two canvases converge while the primary is killed", async () => {
  const primary = await cluster.findPrimary("canvas/docs/default");
  const survivors = (await cluster.getServers()).filter(
    (server) => server.id !== primary.id,
  );
  const pages = await Promise.all(
    survivors.map((server) => openCanvas(server.httpUrl)),
  );
  await Promise.all(pages.map((page, index) => drawStroke(page, 1 + index)));
  await expectSameDrawing(pages, 2);

  const strokes = Promise.all(
    pages.map(async (page, index) => {
      for (let row = 3; row < 11; row += 2) await drawStroke(page, row + index);
    }),
  );
  await pages[0].waitForFunction(
    (count) => Number(document.getElementById("count")?.textContent) > count,
    2 * SEGMENTS_PER_STROKE,
  );
  process.kill(primary.pid!, "SIGKILL");
  await strokes;
  await expectSameDrawing(pages, 10);

  // A new page has only the log, so it shows that every segment was stored.
  await cluster.startNode(primary.id);
  await expectSameDrawing([...pages, await openCanvas(primary.httpUrl)], 10);
}, 300_000);
