import type { GemlogProvider } from "@gemlog/client/yjs";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { loadEditor } from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

/** Resolves with the error if an append is too large. */
function flushUntilRefused(provider: GemlogProvider): Promise<unknown> {
  const refusal = new Promise((resolve) =>
    provider.on("connection-error", (error) => {
      if ("code" in error && error.code === "too-large") {
        resolve(error);
      }
    }),
  );
  return Promise.race([provider.flush(), refusal]);
}

test.each([
  { cause: "compaction", imageCount: 12 },
  { cause: "deletion", imageCount: 2 },
])(
  "$imageCount MB of queued edits are saved after a $cause",
  async ({ cause, imageCount }) => {
    const { client, proxy } = await openProxiedClient(url);
    const { provider, doc, saveText } = await loadEditor(client, cause);
    await saveText("first");
    proxy.setOnline(false);
    for (let index = 0; index < imageCount; index++) {
      doc.getArray("images").push([new Uint8Array(1_000_000)]);
    }
    if (cause === "deletion") {
      await fetch(`${url}/v1/stream/${cause}`, { method: "DELETE" });
    } else {
      const other = await loadEditor(openClient(url), cause);
      await other.saveText("second");
      await (await loadEditor(openClient(url), cause)).provider.compact();
    }

    proxy.setOnline(true);

    expect(await flushUntilRefused(provider)).toBeUndefined();
    const reader = await loadEditor(openClient(url), cause);
    expect(reader.doc.getArray("images").length).toBe(imageCount);
    expect(reader.getText()).toContain("first");
  },
);

test("101,000 small edits at once are saved", async () => {
  const { provider, doc } = await loadEditor(openClient(url), "rows", {
    compactionThresholdBytes: Infinity,
  });
  for (let index = 0; index < 101_000; index++) {
    doc.getMap("rows").set(`row-${index}`, "x".repeat(100));
  }

  expect(await flushUntilRefused(provider)).toBeUndefined();
  const reader = await loadEditor(openClient(url), "rows");
  expect(reader.doc.getMap("rows").size).toBe(101_000);
}, 120_000);

test.fails(
  "12 MB of edits behind a deleted oversized edit are saved",
  async () => {
    const { provider, doc } = await loadEditor(openClient(url), "oversized");
    const images = doc.getArray("images");
    images.push([new Uint8Array(11 << 20)]);
    for (let index = 0; index < 12; index++) {
      images.push([new Uint8Array(1_000_000)]);
    }
    await flushUntilRefused(provider);
    images.delete(0);

    expect(await flushUntilRefused(provider)).toBeUndefined();
  },
);

test("loading its own edits again starts no compaction", async () => {
  const client = openClient(url);
  const { provider, doc, saveText } = await loadEditor(client, "reloaded", {
    compactionThresholdBytes: Infinity,
  });
  await saveText("x".repeat(200_000));
  provider.destroy();
  const trim = vi.spyOn(client, "trim");

  const editor = await loadEditor(client, "reloaded", {}, doc);
  expect(trim).not.toHaveBeenCalled();

  await editor.saveText("x".repeat(100_000));
  await pollValue(() => trim).toHaveBeenCalled();
});
