import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { GemlogClient } from "../../client/browser/src/client.js";
import { FakeServer } from "./fake-server.js";

const URLS = ["http://first", "http://second"];
/** The hedge's delay and a few round trips. The connection's monitor needs 300 ms. */
const FAILOVER_MILLIS = 45;

let own: FakeServer;
let other: FakeServer;
let client: GemlogClient;

/** Returns the outcomes so far of one append. */
function startAppend(data: string | Uint8Array = "edit"): unknown[] {
  const outcomes: unknown[] = [];
  client.append("document", data).then(
    () => outcomes.push("saved"),
    (error: Error) => outcomes.push(error.name),
  );
  return outcomes;
}

async function appendWithin(
  millis: number,
  data?: Uint8Array,
): Promise<unknown[]> {
  const outcomes = startAppend(data);
  await vi.advanceTimersByTimeAsync(millis);
  return outcomes;
}

async function openClient(urls: string[]): Promise<void> {
  client = new GemlogClient({ urls });
  client.subscribe("document", { onPage() {}, onError() {} });
  await vi.advanceTimersByTimeAsync(100);
}

const countLiveReads = ({ targets }: FakeServer) =>
  targets.filter((target) => target.includes("live=sse")).length;

beforeEach(async () => {
  vi.useFakeTimers();
  vi.spyOn(Math, "random").mockReturnValue(0);
  [own, other] = FakeServer.install(URLS);
  await openClient(URLS);
});

afterEach(() => {
  client.close();
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

test("a client keeps a second socket for five minutes after a write, without a subscription", async () => {
  client.close();
  client = new GemlogClient({ urls: URLS });
  await vi.advanceTimersByTimeAsync(100);
  expect(other.countOpenSockets()).toBe(0);
  await appendWithin(100);
  expect(other.countOpenSockets()).toBe(1);
  expect(other.targets).toEqual([]);
  await vi.advanceTimersByTimeAsync(301_000);
  expect(other.countOpenSockets()).toBe(0);
});

test("a write to a paused server is repeated unchanged on the second socket, and live reads follow", async () => {
  await appendWithin(100);
  const states: string[] = [];
  client.addStatusListener(({ state }) => states.push(state));
  own.delayMillis = 10_000;
  expect(await appendWithin(FAILOVER_MILLIS)).toEqual(["saved"]);
  expect(other.writes).toEqual([own.writes.at(-1)]);
  expect(other.sockets).toHaveLength(1);
  expect(countLiveReads(other)).toBe(1);
  expect(states).toEqual(["connected"]);
});

test("a first write during a pause registers in a new epoch on a new socket", async () => {
  client.close();
  client = new GemlogClient({ urls: URLS });
  await vi.advanceTimersByTimeAsync(100);
  own.delayMillis = 10_000;
  expect(await appendWithin(FAILOVER_MILLIS)).toEqual(["saved"]);
  expect(own.writes).toEqual(["1:0"]);
  expect(other.writes).toEqual(["2:0", "2:1"]);
});

test("the second socket replaces that of a crashed server", async () => {
  await appendWithin(100);
  own.crash();
  expect(await appendWithin(5)).toEqual(["saved"]);
  expect(other.sockets).toHaveLength(1);
});

test("a slow write to a server that answers pings is not repeated", async () => {
  await appendWithin(100);
  own.answersRequests = false;
  await appendWithin(700);
  expect(other.writes).toEqual([]);
});

test("a large upload is not repeated", async () => {
  await appendWithin(100);
  own.delayMillis = 200;
  expect(await appendWithin(250, new Uint8Array(10_000))).toEqual(["saved"]);
  expect(other.writes).toEqual([]);
});

test("a refusal is not final while its hedge is unanswered", async () => {
  await appendWithin(100);
  Object.assign(own, { delayMillis: 40, writeStatus: 507 });
  other.delayMillis = 100;
  const outcomes = await appendWithin(90);
  expect(outcomes).toEqual([]);
  await vi.advanceTimersByTimeAsync(100);
  expect(outcomes).toEqual(["saved"]);
  expect(client.getStatus().url).toBe(URLS[0]);
});

test("a refused hedge leaves the outcome of the unanswered write unknown", async () => {
  await appendWithin(100);
  own.delayMillis = 10_000;
  other.writeStatus = 507;
  expect(await appendWithin(100)).toEqual(["OutcomeUnknownError"]);
});

test("steadily slow servers get one hedge, and irregular ones at most one per twenty writes", async () => {
  await appendWithin(100);
  own.delayMillis = other.delayMillis = 80;
  for (let count = 0; count < 20; count++) {
    await appendWithin(100);
  }
  expect(other.writes).toHaveLength(1);
  for (let count = 0; count < 50; count++) {
    own.delayMillis = 1;
    await appendWithin(10_000);
    own.delayMillis = 80;
    await appendWithin(200);
  }
  expect(other.writes.length).toBeGreaterThan(5);
  expect(other.writes.length).toBeLessThanOrEqual(3 + 120 / 20);
});

test("behind a balancer, the second socket leads to another server", async () => {
  client.close();
  const sequence = [own, own, other];
  vi.stubGlobal("WebSocket", function () {
    return sequence.shift()!.acceptSocket();
  });
  await openClient(["http://balancer"]);
  await appendWithin(100);
  expect([own.countOpenSockets(), other.countOpenSockets()]).toEqual([1, 1]);
  own.delayMillis = 10_000;
  expect(await appendWithin(FAILOVER_MILLIS)).toEqual(["saved"]);
});

test("a client of a single server soon stops looking for another", async () => {
  client.close();
  own.sockets.length = 0;
  await openClient([URLS[0]]);
  for (let second = 0; second < 300; second++) {
    await appendWithin(1000);
  }
  expect(own.sockets).toHaveLength(1 + 15);
  expect(own.countOpenSockets()).toBe(1);
});

async function deliverEntry(): Promise<void> {
  own.deliverEntry();
  await vi.advanceTimersByTimeAsync(2100);
}

async function expectViewerToLeavePausedServer(): Promise<void> {
  own.delayMillis = 10_000;
  other.reportSuspicion(own.serverId);
  await vi.advanceTimersByTimeAsync(25);
  expect(countLiveReads(other)).toBe(1);
}

test("a viewer that has just opened an empty log leaves a paused server", () =>
  expectViewerToLeavePausedServer());

test("a viewer of a log that is idle for an hour leaves a paused server", async () => {
  await vi.advanceTimersByTimeAsync(3_600_000);
  await expectViewerToLeavePausedServer();
  expect(other.sockets).toHaveLength(1);
});

test("a viewer replaces a lost second socket without a further entry", async () => {
  await vi.advanceTimersByTimeAsync(60_000);
  other.sockets[0].onclose?.({ code: 1006 });
  await vi.advanceTimersByTimeAsync(2100);
  await expectViewerToLeavePausedServer();
});

// Among hundreds of servers, each needless suspension thus moves all tabs of its server.
describe("after a short pause of its server", () => {
  beforeEach(async () => {
    await vi.advanceTimersByTimeAsync(60_000);
    own.delayMillis = 250;
    other.reportSuspicion(own.serverId);
    own.delayMillis = 1;
    await vi.advanceTimersByTimeAsync(1000);
  });

  test("an idle viewer is connected, and has moved at most once", () => {
    expect(client.getStatus().state).toBe("connected");
    expect(countLiveReads(own)).toBe(1);
    expect(countLiveReads(other)).toBeLessThanOrEqual(1);
  });

  test.fails("an idle viewer stays", () => {
    expect(countLiveReads(other)).toBe(0);
  });
});

/** Delays what the servers get in the next `millis` until the end of that time. */
async function stallServers(
  servers: FakeServer[],
  millis: number,
): Promise<void> {
  for (let remaining = millis; remaining > 0; remaining--) {
    servers.forEach((server, index) => {
      server.delayMillis = server.handshakeMillis = remaining + 10 * index;
    });
    await vi.advanceTimersByTimeAsync(1);
  }
  servers.forEach(
    (server) => (server.delayMillis = server.handshakeMillis = 1),
  );
  await vi.advanceTimersByTimeAsync(100);
}

test.each([1100, 3000])(
  "a viewer keeps both sockets while all servers stall for %i ms",
  async (millis) => {
    await deliverEntry();
    await stallServers([other, own], millis);
    await vi.advanceTimersByTimeAsync(5000);
    expect(client.getStatus()).toEqual({ state: "connected", url: URLS[0] });
    expect([own, other].map(countLiveReads)).toEqual([1, 0]);
    expect([own, other].map((server) => server.countOpenSockets())).toEqual([
      1, 1,
    ]);
  },
);

test("a stall does not lengthen the timeouts of a viewer that entries keep from pinging", async () => {
  await deliverEntry();
  await stallServers([other, own], 3000);
  for (let count = 0; count < 10; count++) {
    own.deliverEntry();
    await vi.advanceTimersByTimeAsync(200);
  }
  await expectViewerToLeavePausedServer();
});

test("a viewer leaves for a third server if both of its own are paused", async () => {
  client.close();
  const urls = [...URLS, "http://third"];
  const servers = FakeServer.install(urls);
  await openClient(urls);
  servers
    .slice(0, 2)
    .forEach(
      (server) => (server.delayMillis = server.handshakeMillis = 60_000),
    );
  await vi.advanceTimersByTimeAsync(1300);
  expect(servers.map(countLiveReads)).toEqual([1, 0, 1]);
  expect(servers.map((server) => server.countOpenSockets())).toEqual([0, 0, 1]);
});

test("a client whose servers all stay silent reports that it is offline", async () => {
  [own, other].forEach(
    (server) => (server.delayMillis = server.handshakeMillis = 60_000),
  );
  await vi.advanceTimersByTimeAsync(1300);
  expect(client.getStatus().state).toBe("connecting");
  await vi.advanceTimersByTimeAsync(9000);
  expect(client.getStatus().state).toBe("offline");
});

test("a second socket waits if the first handshake was slow", async () => {
  client.close();
  own.handshakeMillis = other.handshakeMillis = 1500;
  await openClient(URLS);
  await vi.advanceTimersByTimeAsync(10_000);
  expect(other.countOpenSockets()).toBe(0);
  await vi.advanceTimersByTimeAsync(10_000);
  expect([...other.watches.keys()]).toContain(other.sockets.at(-1));
});

test("a viewer that has moved opens another second socket after the failover", async () => {
  await expectViewerToLeavePausedServer();
  own.delayMillis = 1;
  await vi.advanceTimersByTimeAsync(100);
  expect(own.countOpenSockets()).toBe(0);
  await vi.advanceTimersByTimeAsync(2000);
  expect([...own.watches.values()]).toEqual([other.serverId]);
});

test("a viewer backs off while a server closes each second socket", async () => {
  for (let second = 0; second < 300; second++) {
    other.sockets.at(-1)!.onclose?.({ code: 1013 });
    await vi.advanceTimersByTimeAsync(1000);
  }
  expect(other.sockets).toHaveLength(5);
});

test("a hidden page whose log is idle for an hour watches its server", async () => {
  client.close();
  other.watches.clear();
  vi.stubGlobal("document", { hidden: true, addEventListener() {} });
  await openClient(URLS);
  await vi.advanceTimersByTimeAsync(3_600_000);
  expect(other.countOpenSockets()).toBe(1);
  expect([...other.watches.values()]).toEqual([own.serverId]);
});

test.each([
  { domainIds: "1112", expectedSockets: [1, 0, 0, 1] },
  { domainIds: "1111", expectedSockets: [1, 0, 0, 1] },
  { domainIds: "1231", expectedSockets: [1, 1, 0, 0] },
])(
  "the second socket prefers another zone or host among $domainIds",
  async ({ domainIds, expectedSockets }) => {
    client.close();
    const urls = [...URLS, "http://third", "http://fourth"];
    const servers = FakeServer.install(urls);
    servers.forEach((server, index) => (server.domainId = domainIds[index]));
    await openClient(urls);
    await vi.advanceTimersByTimeAsync(60_000);
    expect(servers.map((server) => server.countOpenSockets())).toEqual(
      expectedSockets,
    );
    expect(servers.every(({ sockets }) => sockets.length <= 1)).toBe(true);
  },
);

test("a viewer leaves a paused server that the cluster has removed", async () => {
  await deliverEntry();
  await expectViewerToLeavePausedServer();
  expect(other.sockets).toHaveLength(1);
});

test("a viewer leaves a removed server that answers pings but no read", async () => {
  await deliverEntry();
  own.answersRequests = false;
  other.reportSuspicion(own.serverId);
  await vi.advanceTimersByTimeAsync(1200);
  expect(countLiveReads(other)).toBe(1);
});

test("after a crash, live reads resume at once, and presence after the failover", async () => {
  client.presence("document");
  await deliverEntry();
  own.crash();
  await vi.advanceTimersByTimeAsync(100);
  expect(other.targets).toEqual([expect.stringContaining("live=sse")]);
  await vi.advanceTimersByTimeAsync(205);
  expect(other.targets).toContain("/v1/presence/document");
});

test("a viewer stays at a removed server that answers, and watches it again", async () => {
  await deliverEntry();
  other.reportSuspicion(own.serverId);
  await vi.advanceTimersByTimeAsync(1000);
  expect(client.getStatus().url).toBe(URLS[0]);
  expect([...other.watches.values()]).toEqual([own.serverId]);
});

test("servers of version 0.2.0 get no watch, and no second socket of a viewer", async () => {
  client.close();
  own.serverId = other.serverId = undefined;
  other.watches.clear();
  await openClient(URLS);
  await deliverEntry();
  expect(other.countOpenSockets()).toBe(0);
  await appendWithin(100);
  expect([other.countOpenSockets(), other.watches.size]).toEqual([1, 0]);
});
