import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { openClient } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { loadEditor } from "./yjs-fixtures.js";

let cluster: Cluster;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--controllers=1");
});

afterAll(() => cluster?.remove());

test("a provider may be destroyed while its standby connection is dialed", async () => {
  const urls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
  const onRejection = vi.fn();
  process.on("unhandledRejection", onRejection);
  onTestFinished(() => void process.off("unhandledRejection", onRejection));
  await (await loadEditor(openClient(urls[0]!), "document")).saveText("one");

  for (let count = 0; count < 5; count++) {
    (
      await loadEditor(openClient(urls[0]!, { urls }), "document")
    ).provider.destroy();
  }
  await sleep(1000);

  expect(onRejection).not.toHaveBeenCalled();
});
