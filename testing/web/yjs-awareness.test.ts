import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import type { Awareness } from "y-protocols/awareness";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";
import { loadEditor, openEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

const listNames = (awareness: Awareness) =>
  [...awareness.getStates().values()]
    .map(({ name }) => name as string)
    .sort()
    .join();

test("an editor stays in a shared awareness while any of its providers shows it", async () => {
  const [ada, bob] = ["ada", "bob"].map((name) => {
    const root = openEditor(openClient(url), "root").provider;
    const { client, awareness } = root;
    awareness.setLocalState({ name });
    return {
      root,
      awareness,
      page: openEditor(client, "page", { awareness }).provider,
    };
  });
  // Each provider has the other editor once it has this later one.
  for (const log of ["root", "page"]) {
    openEditor(openClient(url), log).provider.awareness.setLocalState({
      name: log,
    });
  }
  const getNames = () =>
    [ada, bob].map(({ awareness }) => listNames(awareness));
  await pollValue(getNames).toEqual(["ada,bob,page,root", "ada,bob,page,root"]);

  bob.page.destroy();

  expect(listNames(bob.awareness)).toBe("ada,bob,root");
  bob.root.destroy();
  await pollValue(() => listNames(ada.awareness)).toBe("ada,page,root");
});

test("a stock editor sees an editor whose provider was recreated", async () => {
  const stock = await connectProvider(url, "recreated");
  stock.awareness.setLocalState({ name: "stock" });
  const { provider, doc } = await loadEditor(
    openClient(url),
    "notes/docs/recreated",
  );
  for (let cursor = 0; cursor < 200; cursor++) {
    provider.awareness.setLocalState({ name: "first", cursor });
  }
  await pollValue(() => listNames(stock.awareness)).toBe("first,stock");

  provider.destroy();
  openEditor(
    provider.client,
    provider.log,
    {},
    doc,
  ).provider.awareness.setLocalState({ name: "second" });

  await pollValue(() => listNames(stock.awareness)).toBe("second,stock");
});

test("500 providers save and compact beside stock editors, without a warning", async () => {
  const emitWarning = vi.spyOn(process, "emitWarning");
  onTestFinished(() => emitWarning.mockRestore());
  const client = openClient(url);
  const stock = await connectProvider(url, "many-0");
  stock.awareness.setLocalState({ name: "stock" });
  const first = await loadEditor(client, "notes/docs/many-0");
  await pollValue(() => listNames(first.provider.awareness)).toContain("stock");

  const others = Array.from({ length: 499 }, (_, index) =>
    openEditor(client, `notes/docs/many-${index + 1}`),
  );

  await Promise.all([first, ...others].map(({ saveText }) => saveText("x")));
  expect(await first.provider.compact()).toBe(1);
  expect(others.flatMap(({ errors }) => errors)).toEqual([]);
  expect(emitWarning).not.toHaveBeenCalled();
});
