import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

vi.setConfig({ testTimeout: 120_000 });

const MAX_STREAMS = 24;
const MAX_READERS = 20;

let cluster: Cluster;

beforeAll(async () => {
  cluster = await Cluster.start({
    GEMLOG_HTTP_MAX_STREAMS: String(MAX_STREAMS),
  });
});

afterAll(() => cluster?.remove());

test("idle presence leaves streams to appends, and frees them when it closes", async () => {
  const [{ httpUrl }] = await cluster.getServers();
  const client = openClient(httpUrl);
  const refusals: string[] = [];
  const joinRoom = (log: string) =>
    client.presence(log, {
      onRefusal: ({ message }) => refusals.push(message),
    });
  const rooms = [];
  for (let index = 0; index < MAX_READERS; index++) {
    const room = joinRoom(`room/${index}`);
    await pollValue(() => room.connectionId).toBeDefined();
    rooms.push(room);
  }

  const excess = joinRoom("room/excess");

  await pollValue(() => refusals[0]).toContain("http-max-live-readers=20");
  await client.append("document", "saved");
  expect(excess.connectionId).toBeUndefined();
  rooms[0].close();
  await pollValue(() => excess.connectionId).toBeDefined();
});
