import type { JSHandle } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import {
  decodeMessage,
  MessageKind,
} from "../../client/browser/src/messages.js";
import {
  startBrowser,
  startWorkload,
  type ClientBrowser,
  type WorkloadHandle,
} from "./browser.js";
import {
  openClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster, type NodeStatus } from "./cluster.js";
import { FaultProxy, isAppend } from "./fault-proxy.js";
import { startNginx } from "./nginx.js";
import { readTexts } from "./workload.js";

const TEST_TIMEOUT_MILLIS = 240_000;

let browser: ClientBrowser;
let cluster: Cluster;
let urls: string[];

beforeAll(async () => {
  browser = await startBrowser();
  cluster = await Cluster.start({
    GEMLOG_CORS_ORIGINS: browser.origin,
    GEMLOG_HTTP_DRAIN_DELAY: "1s",
  });
  urls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

async function openTab() {
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  return tab;
}

/** Starts one editor in Node.js and one in Chromium. */
async function startEditors(
  prefix: string,
  nodeUrls = urls,
  tabUrls = urls,
): Promise<WorkloadHandle[]> {
  const editors = [
    await startWorkload(undefined, nodeUrls, prefix, "node"),
    await startWorkload(await openTab(), tabUrls, prefix, "tab"),
  ];
  onTestFinished(() => editors[0]("close"));
  await waitForDeliveries(editors);
  return editors;
}

async function waitForDeliveries(editors: WorkloadHandle[]): Promise<void> {
  for (const callEditor of editors) {
    const getCount = async () =>
      (await callEditor("getProgress")).deliveredCount;
    const initialCount = await getCount();
    await pollValue(getCount).toBeGreaterThan(initialCount + 20);
  }
}

async function findOwnServer(callEditor: WorkloadHandle): Promise<NodeStatus> {
  const servers = await cluster.getServers();
  let url: string | undefined;
  await pollValue(
    async () => (url = (await callEditor("getProgress")).url),
  ).toBeDefined();
  return servers.find(({ httpUrl }) => httpUrl === url)!;
}

/** Every operation succeeded, and the logs hold exactly what was acknowledged and delivered. */
async function checkHistories(
  prefix: string,
  editors: WorkloadHandle[],
): Promise<void> {
  await Promise.all(editors.map((callEditor) => callEditor("finishEditing")));
  const reader = openClient(urls[0]);
  const stored = await readTexts(reader, `${prefix}/edits`);
  const expectedTurns: string[] = [];
  for (const callEditor of editors) {
    await pollValue(() => callEditor("getProgress")).toMatchObject({
      deliveredCount: stored.length,
    });
    const { edits, wonTurns, delivered, errors } =
      await callEditor("getHistory");
    expect(errors).toEqual([]);
    expect(delivered).toEqual(stored);
    const ownTexts = new Set(edits.map(({ text }) => text));
    expect(stored.filter((text) => ownTexts.has(text))).toEqual([...ownTexts]);
    expect(
      edits.filter(
        ({ text, entryNumber }) =>
          entryNumber && stored[entryNumber - 1] !== text,
      ),
    ).toEqual([]);
    for (const { text, entryNumber } of wonTurns) {
      expect(expectedTurns[entryNumber - 1]).toBeUndefined();
      expectedTurns[entryNumber - 1] = text;
    }
  }
  expect(await readTexts(reader, `${prefix}/turns`)).toEqual(expectedTurns);
}

test(
  "ten tabs follow 200 logs each, replace half of them, and save, without TLS",
  async () => {
    const tabs = await Promise.all(Array.from({ length: 10 }, openTab));
    const followers = await Promise.all(
      tabs.map((tab) =>
        tab.evaluateHandle((url) => {
          const client = new gemlog.GemlogClient({ urls: [url] });
          const counts = Array<number | string>(300).fill(0);
          const followLog = (index: number) =>
            client.subscribe(`many/${index}`, {
              onPage: ({ entries }) =>
                (counts[index] = Number(counts[index]) + entries.length),
              onError: ({ message }) => (counts[index] = message),
            });
          const subscriptions = counts
            .slice(0, 200)
            .map((_, index) => followLog(index));
          return { client, counts, followLog, subscriptions };
        }, urls[0]),
      ),
    );

    async function saveAndExpectCounts(
      ...countsPerHundred: number[]
    ): Promise<void> {
      await Promise.all(
        followers.map((follower) =>
          follower.evaluate(({ client, counts }) =>
            Promise.all(
              counts.map((_, index) => client.append(`many/${index}`, "edit")),
            ),
          ),
        ),
      );
      for (const follower of followers) {
        await pollValue(() =>
          follower.evaluate(({ counts }) => counts),
        ).toEqual(countsPerHundred.flatMap((count) => Array(100).fill(count)));
      }
      await pollValue(countUpstreamSubscriptions).toBe(200);
    }

    await saveAndExpectCounts(10, 10, 0);
    for (const follower of followers) {
      await follower.evaluate(({ followLog, subscriptions }) =>
        subscriptions.slice(0, 100).forEach((subscription, index) => {
          subscription.cancel();
          followLog(200 + index);
        }),
      );
    }
    await saveAndExpectCounts(10, 20, 20);
    await Promise.all(tabs.map((tab) => tab.close()));
    await pollValue(countUpstreamSubscriptions).toBe(0);
  },
  TEST_TIMEOUT_MILLIS,
);

async function countUpstreamSubscriptions(): Promise<number> {
  let count = 0;
  for (const url of urls) {
    const metrics = await (await fetch(`${url}/metrics`)).text();
    count += Number(/^gemlog_subscriptions (\d+)/m.exec(metrics)![1]);
  }
  return count;
}

test(
  "editors lose nothing when single requests and responses are dropped",
  async () => {
    const proxies = await Promise.all(urls.slice(0, 2).map(FaultProxy.start));
    onTestFinished(() => proxies.forEach((proxy) => proxy.stop()));
    const editors = await startEditors(
      "dropped",
      [proxies[0].url],
      [proxies[1].url],
    );
    for (const proxy of proxies) {
      for (const fault of ["drop-request", "drop-response"] as const) {
        proxy.injectFault(
          fault,
          (head) => isAppend(head) && "if-match" in head,
        );
        proxy.injectFault(
          fault,
          (head) => isAppend(head) && !("if-match" in head),
        );
        proxy.injectFault(fault, (head) => head[":method"] === "GET");
      }
    }
    await pollValue(() =>
      proxies.map(({ injectedCount }) => injectedCount),
    ).toEqual([6, 6]);
    await checkHistories("dropped", editors);
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "editors continue while their server is paused, and its resumption doubles nothing",
  async () => {
    const editors = await startEditors("paused");
    for (const editor of editors) {
      const server = await findOwnServer(editor);
      await cluster.pauseServer(server, () => waitForDeliveries(editors));
      await cluster.waitUntilHealthy();
    }
    await checkHistories("paused", editors);
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "another server tells a viewer of the pause of its own, and the viewer misses nothing",
  async () => {
    const tab = await openTab();
    const messages: [MessageKind, number][] = [];
    tab.on("websocket", (socket) => {
      const recordMessage = ({ payload }: { payload: string | Buffer }) => {
        const { kind, requestId } = decodeMessage(
          new Uint8Array(payload as Buffer).buffer,
        );
        messages.push([kind, requestId]);
      };
      socket.on("framesent", recordMessage).on("framereceived", recordMessage);
    });
    const viewer = await tab.evaluateHandle((urls) => {
      const client = new gemlog.GemlogClient({ urls });
      const numbers: number[] = [];
      client.subscribe("viewed", {
        onPage: ({ entries }) =>
          numbers.push(...entries.map(({ number }) => number)),
        onError: console.error,
      });
      return { client, numbers };
    }, urls);
    const writer = openClient(urls[0]);
    const expectedNumbers: number[] = [];
    const appendEntry = async () => {
      await writer.append("viewed", "edit");
      expectedNumbers.push(expectedNumbers.length + 1);
    };
    await pollValue(async () => {
      await appendEntry();
      return messages.map(([kind]) => kind);
    }).toContain(MessageKind.Watch);
    const ownUrl = await viewer.evaluate(
      ({ client }) => client.getStatus().url,
    );
    const serverIndex = urls.indexOf(ownUrl!);
    await cluster.pauseServer(
      (await cluster.getServers())[serverIndex],
      async () => {
        await pollValue(() => messages).toContainEqual([
          MessageKind.Suspicion,
          serverIndex + 1,
        ]);
      },
    );
    await appendEntry();
    await pollValue(() => viewer.evaluate(({ numbers }) => numbers)).toEqual(
      expectedNumbers,
    );
    await cluster.waitUntilHealthy();
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "behind a balancer, a tab repeats its write to a paused server, whose resumption doubles nothing",
  async () => {
    const nginx = await startNginx(
      "http",
      urls,
      `location / {
        proxy_pass http://gemlog;
        proxy_http_version 1.1;
        proxy_set_header Upgrade $http_upgrade;
        proxy_set_header Connection upgrade;
      }`,
    );
    onTestFinished(nginx.stop);
    const tab = await openTab();
    const sentWrites: string[] = [];
    tab.on("websocket", (socket) =>
      socket.on("framesent", ({ payload }) => {
        const { head } = decodeMessage(
          new Uint8Array(payload as Buffer).buffer,
        );
        if (head && isAppend(head)) {
          sentWrites.push(JSON.stringify(head));
        }
      }),
    );
    const editor = await startWorkload(tab, [nginx.url], "balanced", "tab");
    await waitForDeliveries([editor]);
    const countRepetitions = () => sentWrites.length - new Set(sentWrites).size;
    for (const server of await cluster.getServers()) {
      await cluster.pauseServer(server, () => waitForDeliveries([editor]));
      await cluster.waitUntilHealthy();
    }
    expect(countRepetitions()).toBeGreaterThan(0);
    await checkHistories("balanced", [editor]);
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "an idle subscriber leaves a server that answers pings but is cut off from its cluster, and an EventSource continues afterwards",
  async () => {
    const [server] = await cluster.getServers();
    const client = openClient(server.httpUrl);
    const { pages } = recordSubscription(client, "idle");
    await pollValue(() => pages).toHaveLength(1);
    const errorMessages: unknown[] = [];
    client.addStatusListener(({ error }) => errorMessages.push(error?.message));
    const tab = await openTab();
    const eventsUrl = `${server.httpUrl}/v1/stream/idle?absent=empty&offset=-1&live=sse`;
    let events: JSHandle<string[]>;
    await cluster.isolateServer(server, async () => {
      events = await tab.evaluateHandle((url) => {
        const types: string[] = [];
        const source = new EventSource(url);
        for (const type of ["data", "error"]) {
          source.addEventListener(type, () => types.push(type));
        }
        return types;
      }, eventsUrl);
      await pollValue(() => errorMessages.join()).toContain(
        "did not answer a request",
      );
      await pollValue(() => events.jsonValue()).toContain("error");
    });
    await client.append("idle", "later");
    await pollValue(() => events.jsonValue()).toContain("data");
    await cluster.waitUntilHealthy();
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "a live change feed ends when its server is cut off from its cluster",
  async () => {
    const [server] = await cluster.getServers();
    const client = openClient(server.httpUrl);
    const pages = client.followChanges("cut-feed/", { cursor: "now" });
    await pages.next();
    const errorMessages: unknown[] = [];
    client.addStatusListener(({ error }) => errorMessages.push(error?.message));
    await cluster.isolateServer(server, () =>
      expect
        // Below the shortest lifetime of a live read, which would end it too.
        .poll(() => errorMessages.join(), { timeout: 25_000 })
        .toContain("did not answer a request"),
    );
    await client.append("cut-feed/1", "later");
    for await (const { changes } of pages) {
      if (changes.length > 0) {
        expect(changes).toMatchObject([{ log: "cut-feed/1" }]);
        break;
      }
    }
    await cluster.waitUntilHealthy();
  },
  TEST_TIMEOUT_MILLIS,
);

test.each(["SIGKILL", "SIGTERM"] as const)(
  "editors continue through %s and a restart of their server",
  async (signal) => {
    const editors = await startEditors(signal);
    for (const editor of editors) {
      const server = await findOwnServer(editor);
      await cluster.stopServer(server, signal);
      await waitForDeliveries(editors);
      await cluster.startNode(server.id);
      await cluster.waitUntilHealthy();
    }
    await checkHistories(signal, editors);
  },
  TEST_TIMEOUT_MILLIS,
);

test(
  "editors report a stop of the whole cluster, and save their edits after it",
  async () => {
    const editors = await startEditors("outage");
    await cluster.stopNodes();
    for (const callEditor of editors) {
      await pollValue(() => callEditor("getProgress")).toMatchObject({
        state: "offline",
      });
    }
    await cluster.startNodes();
    await waitForDeliveries(editors);
    await checkHistories("outage", editors);
  },
  TEST_TIMEOUT_MILLIS,
);
