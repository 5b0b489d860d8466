import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import {
  afterAll,
  beforeAll,
  describe,
  expect,
  onTestFinished,
  test,
} from "vitest";
import { WebSocket } from "ws";
import { encodeRequest } from "../../client/browser/src/connection.js";
import { dialServers } from "../../client/browser/src/dial.js";
import {
  decodeMessage,
  encodeMessage,
  MessageKind,
} from "../../client/browser/src/messages.js";
import { Cluster } from "./cluster.js";

const ENTRY_BYTES = 10 << 20;
const TIMEOUT_MILLIS = 120_000;

let cluster: Cluster;
let httpUrl: string;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_JAVA_OPTIONS: "-XX:MaxRAM=512m" });
  [{ httpUrl }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

test(
  "bodies beyond http-buffer-size wait, and need no retry",
  async () => {
    const { signal } = new AbortController();
    const statuses = Array.from({ length: 6 }, async (_, index) => {
      const connection = await dialServers([httpUrl], {
        timeoutMillis: TIMEOUT_MILLIS,
        timeoutFactor: Infinity,
        signal,
      });
      onTestFinished(() => connection.close("the test has ended"));
      const request = {
        method: "POST" as const,
        target: `/v1/stream/${index}?absent=empty`,
        headers: { "content-type": "application/octet-stream" },
        body: new Uint8Array(ENTRY_BYTES),
      };
      return (await connection.sendRequest(request, signal))?.status;
    });
    expect(await Promise.all(statuses)).toEqual(Array(6).fill(204));
  },
  TIMEOUT_MILLIS,
);

/** Returns the status of a request whose last message follows the others after `pauseMillis`. */
async function sendMessages(messages: Uint8Array[], pauseMillis = 0) {
  const socket = new WebSocket(`${httpUrl}/v1/socket`);
  onTestFinished(() => socket.terminate());
  socket.binaryType = "arraybuffer";
  await once(socket, "message");
  const response = once(socket, "message");
  messages.slice(0, -1).forEach((message) => socket.send(message));
  await Promise.race([response, sleep(pauseMillis)]);
  messages.slice(-1).forEach((message) => socket.send(message));
  const [data] = (await response) as [ArrayBuffer];
  return decodeMessage(data).head?.[":status"];
}

// A shortage of memory would lower the transfer timeout from 20 s to 2 s.
test(
  "uploads of 6 MB in total keep the transfer timeout",
  async () => {
    const statuses = Array.from({ length: 8 }, (_, index) =>
      sendMessages(
        encodeRequest(1, {
          method: "POST",
          target: `/v1/stream/paused-${index}?absent=empty`,
          headers: { "content-type": "application/octet-stream" },
          body: new Uint8Array(750_000),
        }),
        10_000,
      ),
    );
    expect(await Promise.all(statuses)).toEqual(Array(8).fill("204"));
  },
  TIMEOUT_MILLIS,
);

test.each([
  { length: "3", status: "201" },
  { length: "2", status: "400" },
  { length: "4", status: "400" },
  { length: "-1", status: "400" },
  { length: "99999999999", status: "413" },
])(
  "3 bytes with content-length=$length get $status",
  async ({ length, status }) => {
    const head = {
      ":method": "PUT",
      ":path": `/v1/stream/length-${length}`,
      "content-length": length,
    };
    const message = encodeMessage(MessageKind.End, 1, head, new Uint8Array(3));
    expect(await sendMessages([message])).toBe(status);
  },
);

describe("700 sockets without a request, each within a message of 16 KiB", () => {
  const sockets: WebSocket[] = [];

  beforeAll(async () => {
    for (let count = 0; count < 700; count++) {
      const socket = new WebSocket(`${httpUrl}/v1/socket`);
      sockets.push(socket);
      await once(socket, "message");
      socket.send(new Uint8Array(16 << 10), { fin: false });
    }
    await sleep(500);
  }, TIMEOUT_MILLIS);

  afterAll(() => sockets.forEach((socket) => socket.terminate()));

  // Incomplete HTTP/2 frames and TLS records are not charged either.
  test.fails(
    "get at most a quarter of http-buffer-size, like incomplete heads",
    () => {
      const openCount = sockets.filter(
        ({ readyState }) => readyState === WebSocket.OPEN,
      ).length;
      expect(openCount * (16 << 10)).toBeLessThanOrEqual(8 << 20);
    },
  );
});
