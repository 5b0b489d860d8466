import { afterAll, beforeAll, expect, test } from "vitest";
import { openClient, openProxiedClient } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { loadEditor } from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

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

    const refusal = new Promise((resolve) =>
      provider.on("connection-error", (error) => {
        if ("code" in error && error.code === "too-large") {
          resolve(error);
        }
      }),
    );
    proxy.setOnline(true);

    expect(await Promise.race([provider.flush(), refusal])).toBeUndefined();
    const reader = await loadEditor(openClient(url), cause);
    expect(reader.doc.getArray("images").length).toBe(imageCount);
    expect(reader.getText()).toContain("first");
  },
);
