import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Connection } from "../../client/browser/src/connection.js";
import type { Connector } from "../../client/browser/src/connector.js";
import {
  encodeText,
  MAX_PART_BYTES,
  MessageKind,
} from "../../client/browser/src/messages.js";
import { Requester } from "../../client/browser/src/requester.js";
import { Standby } from "../../client/browser/src/standby.js";
import { TokenCache } from "../../client/browser/src/token-cache.js";
import { FakeSocket } from "./fake-socket.js";

const LARGE_BODY_BYTES = 1 << 20;
const WINDOW_BYTES = 256 << 10;
const PARTS_PER_BODY = LARGE_BODY_BYTES / MAX_PART_BYTES;

let socket: FakeSocket;
let connection: Connection;
let lifetime: AbortController;

beforeEach(() => {
  vi.useFakeTimers();
  lifetime = new AbortController();
  socket = new FakeSocket();
  connection = new Connection("fake", socket as unknown as WebSocket, 1);
  socket.emitMessage(MessageKind.Hello);
  socket.deliverParts(0);
  connection.recordActivity();
});

afterEach(() => {
  connection.close("the test has ended");
  vi.useRealTimers();
});

function createRequest(bodyBytes: number) {
  return {
    method: "POST" as const,
    target: "/",
    body: new Uint8Array(bodyBytes),
  };
}

/** Requests get the ids 1, 2 and so on. */
function sendRequest(bodyBytes = 0): void {
  void connection.sendRequest(createRequest(bodyBytes), lifetime.signal);
}

function fetchWithRetries(bodyBytes = 0) {
  // The fake connector has no other connection for a further attempt.
  void connection.closed.then(() => lifetime.abort());
  const connector = {
    getConnection: () => Promise.resolve(connection),
    standby: new Standby(
      () => Promise.reject(new Error("no other server")),
      lifetime.signal,
    ),
  };
  const tokens = new TokenCache(undefined, () => {}, lifetime);
  return new Requester(connector as unknown as Connector, tokens).fetchSuccess({
    createRequest: () => createRequest(bodyBytes),
    signal: lifetime.signal,
  });
}

function refuseRequest(requestId: number, status: number, code: string): void {
  const body = encodeText(JSON.stringify({ code, message: code }));
  socket.emitMessage(
    MessageKind.End,
    requestId,
    { ":status": String(status) },
    body,
  );
}

/** The link carries one part per second. */
async function runLink(seconds: number): Promise<void> {
  for (let millis = 50; millis <= seconds * 1000; millis += 50) {
    await vi.advanceTimersByTimeAsync(50);
    socket.deliverParts(millis % 1000 === 0 ? 1 : 0);
  }
}

test("an upload buffers one window in the socket", () => {
  sendRequest(LARGE_BODY_BYTES);
  expect(socket.sentBodyBytes).toBe(WINDOW_BYTES);
  socket.deliverParts(PARTS_PER_BODY);
  expect(socket.sentBodyBytes).toBe(LARGE_BODY_BYTES);
});

test("a refused upload stops", async () => {
  sendRequest(LARGE_BODY_BYTES);
  refuseRequest(1, 408, "slow-sender");
  await runLink(PARTS_PER_BODY);
  expect(socket.sentBodyBytes).toBe(WINDOW_BYTES);
});

test("a slow upload keeps its connection until it stalls", async () => {
  sendRequest(LARGE_BODY_BYTES);
  await runLink(30);
  expect(connection.isOpen()).toBe(true);
  await vi.advanceTimersByTimeAsync(5000);
  expect(connection.isOpen()).toBe(false);
});

test("a slow download keeps its connection until it stalls", async () => {
  sendRequest();
  for (let index = 0; index < 30; index++) {
    socket.emitMessage(MessageKind.Part, 1);
    await vi.advanceTimersByTimeAsync(1000);
  }
  expect(connection.isOpen()).toBe(true);
  await vi.advanceTimersByTimeAsync(5000);
  expect(connection.isOpen()).toBe(false);
});

test("an upload follows the socket's buffer while its pongs are behind a download", () => {
  const emitParts = () => {
    for (let index = 0; index < 10; index++) {
      socket.emitMessage(
        MessageKind.Part,
        1,
        undefined,
        new Uint8Array(MAX_PART_BYTES),
      );
    }
  };
  sendRequest();
  sendRequest(LARGE_BODY_BYTES);
  emitParts();
  expect(socket.sentBodyBytes).toBe(WINDOW_BYTES);
  socket.bufferedAmount = 0;
  emitParts();
  expect(socket.sentBodyBytes).toBe(2 * WINDOW_BYTES);
});

test("an unanswered request ends the connection only after another's download", async () => {
  sendRequest();
  sendRequest();
  for (let index = 0; index < 30; index++) {
    socket.emitMessage(MessageKind.Part, 2);
    await runLink(1);
  }
  expect(connection.isOpen()).toBe(true);
  socket.emitMessage(MessageKind.End, 2);
  await runLink(2);
  expect(connection.isOpen()).toBe(false);
});

test("refusals end the connection only after another request's download", async () => {
  const refuseRequests = async (requestIds: number[]) => {
    for (const requestId of requestIds) {
      while (
        connection.isOpen() &&
        connection.findOldestUnansweredId() !== requestId
      ) {
        await runLink(0.05);
      }
      refuseRequest(requestId, 503, "unavailable");
    }
    await runLink(0.05);
  };
  sendRequest();
  socket.emitMessage(MessageKind.Part, 1);
  fetchWithRetries().catch(() => {});
  await refuseRequests([2, 3, 4, 5]);
  expect(connection.isOpen()).toBe(true);
  socket.emitMessage(MessageKind.End, 1);
  await refuseRequests([6]);
  expect(connection.isOpen()).toBe(false);
});

test("refusals of an upload end its connection", async () => {
  fetchWithRetries(LARGE_BODY_BYTES).catch(() => {});
  for (const requestId of [1, 2, 3, 4]) {
    await runLink(0.15);
    refuseRequest(requestId, 503, "overloaded");
  }
  await runLink(0.05);
  expect(connection.isOpen()).toBe(false);
});

test("a request fails once its upload was too slow twice", async () => {
  const onError = vi.fn();
  fetchWithRetries().catch(onError);
  for (const requestId of [1, 2]) {
    await runLink(0.1);
    refuseRequest(requestId, 408, "slow-sender");
  }
  await runLink(0.1);
  expect(onError.mock.calls).toMatchObject([[{ code: "slow-sender" }]]);
});
