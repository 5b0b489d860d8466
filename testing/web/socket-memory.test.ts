import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { dialServers } from "../../client/browser/src/dial.js";
import {
  decodeMessage,
  encodeMessage,
  MAX_PART_BYTES,
  MessageKind,
} from "../../client/browser/src/messages.js";
import { Cluster } from "./cluster.js";

const ENTRY_BYTES = 10 << 20;
const TIMEOUT_MILLIS = 120_000;

let cluster: Cluster;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_JAVA_OPTIONS: "-XX:MaxRAM=512m" });
});

afterAll(() => cluster?.remove());

test(
  "bodies beyond http-buffer-size wait, and need no retry",
  async () => {
    const [{ httpUrl }] = await cluster.getServers();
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

/** Returns the status of an upload of 750 KB that pauses for half of the transfer timeout. */
async function uploadWithPause(httpUrl: string, index: number) {
  const socket = new WebSocket(`${httpUrl}/v1/socket`);
  onTestFinished(() => socket.terminate());
  socket.binaryType = "arraybuffer";
  await once(socket, "message");
  const response = once(socket, "message");
  const head = { ":method": "PUT", ":path": `/v1/stream/paused-${index}` };
  socket.send(encodeMessage(MessageKind.Part, 1, head));
  for (let bytes = 0; bytes < 750_000; bytes += MAX_PART_BYTES) {
    socket.send(
      encodeMessage(
        MessageKind.Part,
        1,
        undefined,
        new Uint8Array(MAX_PART_BYTES),
      ),
    );
  }
  await Promise.race([response, sleep(10_000)]);
  socket.send(encodeMessage(MessageKind.End, 1));
  const [data] = (await response) as [ArrayBuffer];
  return decodeMessage(data).head?.[":status"];
}

// Each body reserves 10 MiB, and the resulting shortage lowers every transfer's timeout to 2 s.
test.fails(
  "uploads of 6 MB in total keep the transfer timeout",
  async () => {
    const [{ httpUrl }] = await cluster.getServers();
    const statuses = Array.from({ length: 8 }, (_, index) =>
      uploadWithPause(httpUrl, index),
    );
    expect(await Promise.all(statuses)).toEqual(Array(8).fill("201"));
  },
  TIMEOUT_MILLIS,
);
