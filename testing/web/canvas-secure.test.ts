import { spawn, type ChildProcess } from "node:child_process";
import { createInterface } from "node:readline";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { CanvasPage, expectSavedDrawing } from "./canvas-page.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { launchChromium } from "./chromium.js";
import { Cluster } from "./cluster.js";
import { loadEditor } from "./yjs-fixtures.js";

let cluster: Cluster;
let site: ChildProcess;
let origin: string;
let browser: Browser;

beforeAll(async () => {
  cluster = await Cluster.start(
    { GEMLOG_HTTP_DRAIN_DELAY: "1s" },
    "--secure",
    "--servers=1",
    "--controllers=1",
  );
  site = spawn(
    process.execPath,
    ["examples/canvas/serve.js", "--directory", cluster.directory],
    {
      env: { ...process.env, PORT: "0" },
      stdio: ["ignore", "pipe", "inherit"],
    },
  );
  for await (const line of createInterface(site.stdout!)) {
    origin = line.split("The canvas is at ")[1];
    if (origin) break;
  }
  browser = await launchChromium();
});

afterAll(() =>
  Promise.all([browser?.close(), site?.kill(), cluster?.remove()]),
);

function openClientWith(getToken: () => Promise<string>) {
  return openClient(`${origin}/server-1`, { getToken });
}

const createToken = (operations: string) =>
  cluster.createToken("ada", operations, "--prefix=");

test("an editor and a viewer share a canvas on a secure cluster", async () => {
  const profile = await browser.newContext();
  const viewer = await CanvasPage.open(profile, `${origin}/?view`);
  await viewer.waitForStatus("saved");
  const editor = await CanvasPage.open(profile, origin);
  await editor.drawStroke();
  await viewer.page.locator("#cursors > *").waitFor();
  await expectSavedDrawing([editor, viewer], () =>
    CanvasPage.open(profile, origin),
  );
});

test("the site gives no token to another origin", async () => {
  const headers = { origin: "http://127.0.0.1:1" };
  expect((await fetch(`${origin}/editor-token`, { headers })).status).toBe(403);
});

test("an edit with a read-only token is unsaved, until the token permits it", async () => {
  let token = createToken("read");
  const client = openClientWith(() => token);
  const { provider, text, errors } = await loadEditor(client, "promoted");
  expect(provider.saveState).toBe("saved");

  text.insert(0, "edit");
  await pollValue(() => provider.saveState).toBe("offline");
  expect(provider.error?.message).toContain("append");
  expect(provider.hasUnsavedChanges).toBe(true);

  token = createToken("read,append");
  await provider.flush();
  expect((await loadEditor(client, "promoted")).getText()).toBe("edit");
  expect(errors).toEqual([]);
});

test("a token that cannot trim confirms no snapshot", async () => {
  const token = createToken("read,append");
  const client = openClientWith(() => token);
  const editor = await loadEditor(client, "uncompacted", {
    snapshotThresholdBytes: 1,
  });
  await editor.saveText("edit");
  const { provider } = await loadEditor(client, "uncompacted");
  await expect(provider.compact()).rejects.toMatchObject({ code: "forbidden" });
  expect(await client.getLastEntryNumber("uncompacted")).toBe(1);
  expect(editor.errors).toEqual([]);
});
