import { once } from "node:events";
import { connect } from "node:net";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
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

/** Starts six uploads of the largest entry, each on its own connection, and returns their statuses. */
async function startLargestUploads(prefix: string) {
  const { signal } = new AbortController();
  const options = {
    timeoutMillis: TIMEOUT_MILLIS,
    timeoutFactor: Infinity,
    signal,
  };
  const connections = await Promise.all(
    Array.from({ length: 6 }, () => dialServers([httpUrl], options)),
  );
  const body = new Uint8Array(ENTRY_BYTES);
  const statuses: Promise<number | undefined>[] = [];
  for (const [index, connection] of connections.entries()) {
    onTestFinished(() => connection.close("the test has ended"));
    const request = {
      method: "POST" as const,
      target: `/v1/stream/${prefix}${index}?absent=empty`,
      headers: { "content-type": "application/octet-stream" },
      body,
    };
    const response = connection.sendRequest(request, signal);
    statuses.push(response.then((result) => result?.status));
    // Encoding a request blocks the started uploads. Each sends 256 KiB per iteration, so all overlap.
    await setImmediate();
  }
  return statuses;
}

test(
  "bodies beyond http-buffer-size wait, and need no retry",
  async () => {
    const statuses = await startLargestUploads("");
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

const PARTIAL_BYTES = 16_000;
const HTTP2_PREFACE = Buffer.from(
  "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0",
);
/** The start of a HEADERS frame of 16 KiB on stream 1. */
const HTTP2_FRAME_HEADER = Buffer.from([0, 0x40, 0, 1, 4, 0, 0, 0, 1]);

/** Each returns a test of whether its connection is open. */
const PARTIAL_SENDERS = {
  async WebSocket() {
    const socket = new WebSocket(`${httpUrl}/v1/socket`).on("error", () => {});
    onTestFinished(() => socket.terminate());
    await once(socket, "message");
    socket.send(new Uint8Array(PARTIAL_BYTES), { fin: false });
    return () => socket.readyState === WebSocket.OPEN;
  },
  async "HTTP/2"() {
    const { hostname, port } = new URL(httpUrl);
    const socket = connect(Number(port), hostname).on("error", () => {});
    onTestFinished(() => void socket.destroy());
    socket.write(HTTP2_PREFACE);
    await once(socket, "data");
    socket.write(
      Buffer.concat([HTTP2_FRAME_HEADER, Buffer.alloc(PARTIAL_BYTES)]),
    );
    return () => !socket.destroyed;
  },
};

test.each(["WebSocket", "HTTP/2"] as const)(
  "incomplete %s input gets a quarter of http-buffer-size, and other sockets stay open",
  async (protocol) => {
    const idle = new WebSocket(`${httpUrl}/v1/socket`);
    onTestFinished(() => idle.terminate());
    await once(idle, "message");
    const openTests: (() => boolean)[] = [];
    for (let count = 0; count < 700; count++) {
      openTests.push(await PARTIAL_SENDERS[protocol]());
    }

    await expect
      .poll(
        () => openTests.filter((isOpen) => isOpen()).length * PARTIAL_BYTES,
        { timeout: 20_000 },
      )
      .toBeLessThanOrEqual(8 << 20);
    expect(openTests.at(-1)!()).toBe(true);
    expect(idle.readyState).toBe(WebSocket.OPEN);
  },
  TIMEOUT_MILLIS,
);

// The last test, since the pause removes the server from its shards.
test(
  "a pause of the server during a shortage is not blamed on the senders",
  async () => {
    const [server] = await cluster.getServers();
    const statuses = await startLargestUploads("paused-");
    await sleep(100);
    await cluster.pauseServer(server, () => sleep(2500));
    expect(await Promise.all(statuses)).not.toContain(408);
  },
  TIMEOUT_MILLIS,
);
