import { GemlogClient, type Presence } from "@gemlog/client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Cluster } from "./cluster.js";

const ROOM_COUNT = 20;
const VALUES_PER_ROOM = 50;
const VALUE = new Uint8Array(4_000);
const WAIT_OPTIONS = { timeout: 60_000 };

let cluster: Cluster;
const clients: GemlogClient[] = [];
const observerRefusals: string[] = [];

// The rooms take 4.4 MiB, and a gateway may hold 4. Two gateways have the values' tabs of half of
// the rooms each. The third has one tab without a value in every room.
beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_HTTP_BUFFER_SIZE: "8MiB" });
  for (const { httpUrl } of await cluster.getServers()) {
    clients.push(new GemlogClient({ urls: [httpUrl] }));
  }
  const logs = Array.from(
    { length: ROOM_COUNT },
    (_, index) => `room/${index}`,
  );
  for (const [index, log] of logs.entries()) {
    await fillRoom(clients[index % 2], log);
  }

  const observers = logs.map((log) =>
    clients[2].presence(log, {
      onRefusal: ({ message }) => observerRefusals.push(message),
    }),
  );
  await vi.waitUntil(
    () => observerRefusals.length > 0 || observers.every(hasAllValues),
    WAIT_OPTIONS,
  );
  for (const message of observerRefusals) {
    expect(message).toContain("half of http-buffer-size");
  }
});

afterAll(() => {
  clients.forEach((client) => client.close());
  return cluster?.remove();
});

async function fillRoom(client: GemlogClient, log: string) {
  const observer = client.presence(log, {});
  for (let count = 0; count < VALUES_PER_ROOM; count++) {
    client.presence(log, {}).setValue(VALUE);
  }
  await vi.waitUntil(() => hasAllValues(observer), WAIT_OPTIONS);
  observer.close();
}

function hasAllValues(observer: Presence): boolean {
  return observer.getStates().size === VALUES_PER_ROOM;
}

// A gateway holds every state of each room in which it has a tab.
test.fails("a gateway with one tab in each of 20 rooms refuses none", () => {
  expect(observerRefusals).toEqual([]);
});
