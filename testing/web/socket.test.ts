import { DurableStream } from "@durable-streams/client";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import {
  decodeMessage,
  encodeMessage,
  MessageKind,
  type Message,
} from "../../client/browser/src/messages.js";
import {
  openClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

const MAX_STREAMS = 20;
const MAX_CONNECTIONS = 80;

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({
    GEMLOG_HTTP_DRAIN_DELAY: "1s",
    GEMLOG_HTTP_MAX_CONNECTIONS: String(MAX_CONNECTIONS),
    GEMLOG_HTTP_MAX_LIVE_READERS: String(2 * MAX_STREAMS),
    GEMLOG_HTTP_MAX_STREAMS: String(MAX_STREAMS),
    GEMLOG_HTTP_TRANSFER_TIMEOUT: "3s",
  });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

async function openSocket() {
  const socket = new WebSocket(`${url}/v1/socket`);
  const messages: Message[] = [];
  onTestFinished(() => socket.terminate());
  socket.binaryType = "arraybuffer";
  await once(socket, "message");
  socket.on("message", (data: ArrayBuffer) =>
    messages.push(decodeMessage(data)),
  );
  const findStatus = (id: number) =>
    messages.find(({ requestId }) => requestId === id)?.head?.[":status"];
  return { socket, messages, findStatus };
}

function encodeLiveRead(requestId: number, log: string): Uint8Array {
  return encodeMessage(MessageKind.End, requestId, {
    ":method": "GET",
    ":path": `/v1/stream/${log}?absent=empty&offset=-1&live=sse`,
  });
}

test("the handshake checks the host", async () => {
  const socket = new WebSocket(`${url}/v1/socket`, {
    headers: { host: "unlisted.example" },
  });
  await expect(once(socket, "open")).rejects.toThrow("403");
});

test("a standby socket leaves the last eighth of the connections to other clients", async () => {
  const sendWatch = async () => {
    const { socket } = await openSocket();
    socket.send(encodeMessage(MessageKind.Watch, 2));
    socket.send(encodeMessage(MessageKind.Ping, 0));
    return Promise.race([
      once(socket, "message").then(() => "open"),
      once(socket, "close").then(([code]) => code),
    ]);
  };
  expect(await sendWatch()).toBe("open");
  for (let count = 1; count < (MAX_CONNECTIONS * 7) / 8; count++) {
    await openSocket();
  }
  expect(await sendWatch()).toBe(1013);
  const { socket, findStatus } = await openSocket();
  socket.send(encodeLiveRead(1, "near-limit"));
  await pollValue(() => findStatus(1)).toBe("200");
});

test.each([
  { name: "text", messages: ["hello"] },
  { name: "a truncated message", messages: [Uint8Array.of(1)] },
  { name: "an oversized message", messages: [new Uint8Array(40_000)] },
  {
    name: "a head without a path",
    messages: [encodeMessage(MessageKind.End, 1, {})],
  },
  {
    name: "a request id in use",
    messages: [encodeLiveRead(1, "a"), encodeLiveRead(1, "b")],
  },
])("$name closes the socket", async ({ messages }) => {
  const { socket } = await openSocket();
  messages.forEach((message) => socket.send(message));
  const [code] = await once(socket, "close");
  expect([1002, 1003, 1009]).toContain(code);
});

test("a truncated entry gets 400, and an unfinished request 408", async () => {
  const { socket, findStatus } = await openSocket();
  const head = {
    ":method": "POST",
    ":path": "/v1/stream/partial?absent=empty&format=length-prefixed",
  };
  socket.send(
    encodeMessage(MessageKind.End, 1, head, Uint8Array.of(0, 0, 0, 2, 7)),
  );
  socket.send(
    encodeMessage(MessageKind.Part, 2, head, Uint8Array.of(0, 0, 0, 1, 7)),
  );
  await pollValue(() => [findStatus(1), findStatus(2)]).toEqual(["400", "408"]);
  expect((await fetch(`${url}/v1/stream/partial`)).status).toBe(404);
});

test("a steady upload may take longer than the transfer timeout", async () => {
  const { socket, findStatus } = await openSocket();
  const part = new Uint8Array(16 << 10);
  const head = { ":method": "PUT", ":path": "/v1/stream/steady" };
  socket.send(encodeMessage(MessageKind.Part, 1, head, part));
  for (let index = 0; index < 60; index++) {
    await sleep(100);
    socket.send(encodeMessage(MessageKind.Part, 1, undefined, part));
  }
  socket.send(encodeMessage(MessageKind.End, 1, undefined, part));
  await pollValue(() => findStatus(1)).toBeDefined();
  expect(findStatus(1)).toBe("201");
});

test("the stock client's appendStream() may send a slow source for longer than the transfer timeout", async () => {
  const log = await DurableStream.create({
    url: `${url}/v1/stream/answer`,
    contentType: "text/plain",
  });
  async function* generateWords() {
    for (let count = 0; count < 25; count++) {
      yield "abc ";
      await sleep(200);
    }
  }
  await log.appendStream(generateWords());
  expect(await (await fetch(log.url)).text()).toBe("abc ".repeat(25));
});

test("an empty part announces a large body", async () => {
  await openClient(url).append("announced", "x".repeat(10_000));
  const { socket, messages } = await openSocket();
  const head = { ":method": "GET", ":path": "/v1/stream/announced" };

  socket.send(encodeMessage(MessageKind.End, 1, head));

  await pollValue(() => messages.at(-1)?.kind).toBe(MessageKind.End);
  expect(messages.map(({ body }) => body.length)).toEqual([0, 10_000]);
});

test("a receiver that stalls is disconnected", async () => {
  const client = openClient(url);
  await client.append("large", Array(8).fill("x".repeat(1 << 20)));
  const { socket } = await openSocket();
  socket.pause();
  for (let requestId = 1; requestId <= 10; requestId++) {
    socket.send(encodeLiveRead(requestId, "large"));
  }
  await client.append("large", "saved meanwhile");
  await pollValue(() => {
    socket.ping(); // A paused socket notices the close only when it writes.
    return socket.readyState;
  }).not.toBe(WebSocket.OPEN);
});

test("open requests count against http-max-streams until they are aborted", async () => {
  const { socket, findStatus } = await openSocket();
  for (let requestId = 1; requestId <= MAX_STREAMS + 1; requestId++) {
    socket.send(encodeLiveRead(requestId, "limited"));
  }
  socket.send(encodeMessage(MessageKind.Abort, 1));
  socket.send(encodeLiveRead(MAX_STREAMS + 2, "limited"));
  await pollValue(() =>
    [0, 1, 2].map((excess) => findStatus(MAX_STREAMS + excess)),
  ).toEqual(["200", "503", "200"]);
});

test("the client moves a large entry over a link that is slower than its ping timeout allows", async () => {
  const BYTES_PER_MILLISECOND = 30;
  const SLICE_BYTES = 1500;
  async function* throttleBytes(source: AsyncIterable<Buffer>) {
    for await (const chunk of source) {
      for (let offset = 0; offset < chunk.length; offset += SLICE_BYTES) {
        const slice = chunk.subarray(offset, offset + SLICE_BYTES);
        await sleep(slice.length / BYTES_PER_MILLISECOND);
        yield slice;
      }
    }
  }
  const link = createServer((downstream) => {
    const upstream = connect(Number(new URL(url).port), "127.0.0.1");
    void Promise.allSettled([
      pipeline(downstream, throttleBytes, upstream),
      pipeline(upstream, throttleBytes, downstream),
    ]);
  }).listen(0, "127.0.0.1");
  onTestFinished(() => void link.close());
  await once(link, "listening");
  const client = openClient(
    `http://127.0.0.1:${(link.address() as AddressInfo).port}`,
  );
  const { texts } = recordSubscription(client, "throttled");
  await client.append("throttled", "x".repeat(60_000));
  await client.append("throttled", "end");
  await pollValue(() => texts.map(({ length }) => length)).toEqual([60_000, 3]);
}, 120_000);

test("a stopping server says so, ends live reads, and then closes the socket", async () => {
  const { socket, messages, findStatus } = await openSocket();
  socket.send(encodeLiveRead(1, "drained"));
  await pollValue(() => findStatus(1)).toBe("200");
  const [server] = await cluster.getServers();
  const [[code]] = await Promise.all([
    once(socket, "close"),
    cluster.stopServer(server, "SIGTERM"),
  ]);
  expect(code).toBe(1001);
  expect(messages.map(({ kind }) => kind)).toEqual([
    MessageKind.ChunkEnd,
    MessageKind.Draining,
    MessageKind.End,
  ]);
});
