import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { GemlogClient } from "../../client/browser/src/client.js";
import { FakeServer } from "./fake-server.js";

const URLS = ["http://first", "http://second", "http://third", "http://fourth"];
const CLIENT_COUNT = 48;
/** The random delay of an active viewer, and a few round trips. */
const RECONNECTION_MILLIS = 310;

let servers: FakeServer[];
let clients: GemlogClient[];

beforeEach(async () => {
  vi.useFakeTimers();
  let seed = 1;
  vi.spyOn(Math, "random").mockImplementation(
    () => (seed = (seed * 48_271) % (2 ** 31 - 1)) / 2 ** 31,
  );
  servers = FakeServer.install(URLS);
  clients = Array.from(
    { length: CLIENT_COUNT },
    () => new GemlogClient({ urls: URLS }),
  );
  await vi.advanceTimersByTimeAsync(100);
});

async function subscribeClients(): Promise<void> {
  clients.forEach((client) =>
    client.subscribe("document", { onPage() {}, onError() {} }),
  );
  await vi.advanceTimersByTimeAsync(100);
}

afterEach(() => {
  clients.forEach((client) => client.close());
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

function listUrls(): (string | undefined)[] {
  return clients.map((client) => client.getStatus().url);
}

test("the clients of a failed server spread over all others", async () => {
  await subscribeClients();
  const movedClients = clients.filter(
    (client) => client.getStatus().url === URLS[0],
  );

  servers[0].crash();
  await vi.advanceTimersByTimeAsync(RECONNECTION_MILLIS);

  expect(new Set(movedClients.map((client) => client.getStatus().url))).toEqual(
    new Set(URLS.slice(1)),
  );
});

test("a client waits for its first handshake with slow servers, and starts at most three", async () => {
  const countSockets = () => servers.flatMap(({ sockets }) => sockets).length;
  const initialCount = countSockets();
  servers.forEach((server) => (server.handshakeMillis = 2000));
  const client = new GemlogClient({ urls: URLS });
  clients.push(client);
  await vi.advanceTimersByTimeAsync(2010);
  expect(client.getStatus().state).toBe("connected");
  expect(countSockets() - initialCount).toBe(3);
});

test("with a third of 72 servers paused, each client connects within a second", async () => {
  const urls = Array.from(
    { length: 72 },
    (_, index) => `http://server${index}`,
  );
  FakeServer.install(urls)
    .slice(0, 24)
    .forEach((server) => (server.handshakeMillis = 60_000));
  clients.forEach((client) => client.close());
  clients = Array.from({ length: 100 }, () => new GemlogClient({ urls }));
  await vi.advanceTimersByTimeAsync(1000);
  expect(new Set(clients.map((client) => client.getStatus().state))).toEqual(
    new Set(["connected"]),
  );
});

test("the idle clients of a failed server reconnect over a second, and one that appends at once", async () => {
  clients.forEach((client) => client.close());
  servers.forEach((server) => (server.serverId = undefined)); // No viewer has a second socket.
  clients = clients.map(() => new GemlogClient({ urls: URLS }));
  await subscribeClients();
  await vi.advanceTimersByTimeAsync(31_000);
  const [writer, ...viewers] = clients.filter(
    (client) => client.getStatus().url === URLS[0],
  );
  const countConnected = () =>
    viewers.filter((client) => client.getStatus().state === "connected").length;
  servers[0].crash();
  const onSave = vi.fn();
  void writer.append("document", "edit").then(onSave);
  await vi.advanceTimersByTimeAsync(10);
  expect(onSave).toHaveBeenCalled();
  expect(countConnected()).toBeLessThan(viewers.length / 2);
  await vi.advanceTimersByTimeAsync(1000);
  expect(countConnected()).toBe(viewers.length);
});

test("clients return with their subscriptions once their server is ready, and stay connected meanwhile", async () => {
  await subscribeClients();
  const [home] = servers;
  const initialUrls = listUrls();
  const countSockets = () =>
    servers.reduce((sum, server) => sum + server.countOpenSockets(), 0);
  home.crash();
  await vi.advanceTimersByTimeAsync(RECONNECTION_MILLIS);
  const states = new Set<string>();
  clients.forEach((client) =>
    client.addStatusListener(({ state }) => states.add(state)),
  );

  Object.assign(home, { running: true, ready: false });
  home.targets.length = 0;
  home.watches.clear();
  await vi.advanceTimersByTimeAsync(61_000);
  expect(listUrls()).not.toContain(URLS[0]);
  expect(new Set(home.targets)).toEqual(new Set(["/ready"]));
  expect(
    home.sockets.filter(
      (socket) => socket.onmessage && !home.watches.has(socket),
    ),
  ).toEqual([]);
  expect(countSockets()).toBe(2 * CLIENT_COUNT);
  home.ready = true;
  home.targets.length = 0;
  await vi.advanceTimersByTimeAsync(121_000);

  expect(initialUrls).toContain(URLS[0]);
  expect(listUrls()).toEqual(initialUrls);
  expect(countSockets()).toBe(2 * CLIENT_COUNT);
  expect(
    home.targets.filter((target) => target.includes("live=sse")),
  ).toHaveLength(initialUrls.filter((url) => url === URLS[0]).length);
  expect([...states]).toEqual(["connected"]);
});

describe("a client whose handshakes all time out", () => {
  let attemptCount: number;

  beforeEach(async () => {
    const countSockets = () => servers.flatMap(({ sockets }) => sockets).length;
    clients.forEach((client) => client.close());
    servers.forEach((server) => (server.handshakeMillis = 600_000));
    clients = [new GemlogClient({ urls: URLS })];
    await vi.advanceTimersByTimeAsync(20_000);
    const initialCount = countSockets();
    await vi.advanceTimersByTimeAsync(80_000);
    attemptCount = countSockets() - initialCount;
  });

  test("keeps trying", () => expect(attemptCount).toBeGreaterThan(0));

  // A gateway that is far beyond its capacity cannot even accept and close these attempts.
  test.fails("makes at most one in 8 s", () =>
    expect(attemptCount).toBeLessThanOrEqual(10),
  );
});
