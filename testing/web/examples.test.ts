import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { launchChromium } from "./chromium.js";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";

const CONVERGENCE = { timeout: 90_000 };

let cluster: Cluster;
let browser: Browser;

beforeAll(async () => {
  cluster = await Cluster.start({});
  browser = await launchChromium();
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

test("the stock Yjs provider shares awareness, and edits after a reconnection", async () => {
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
