import { afterEach, beforeEach, expect, test, vi } from "vitest";
import {
  Connection,
  type ChunkSender,
} from "../../client/browser/src/connection.js";
import { MessageKind } from "../../client/browser/src/messages.js";
import { FakeSocket } from "./fake-socket.js";

/** A tick, the silence before a ping, and the ping's timeout. */
const DETECTION_MILLIS = 350;

let socket: FakeSocket;
let connection: Connection;
let lastRequestId: number;

beforeEach(() => {
  vi.useFakeTimers();
  socket = new FakeSocket();
  connection = new Connection("fake", socket as unknown as WebSocket, 1);
  lastRequestId = 0;
  socket.emitMessage(MessageKind.Hello);
});

afterEach(() => {
  connection.close("the test has ended");
  vi.useRealTimers();
});

function sendSave(): number {
  void connection.sendRequest(
    { method: "POST", target: "/", body: new Uint8Array(200) },
    new AbortController().signal,
  );
  return ++lastRequestId;
}

/** The responses leave no silence in which the client would ping. */
async function saveContinuously(saveCount: number): Promise<void> {
  for (let index = 0; index < saveCount; index++) {
    const requestId = sendSave();
    socket.deliverParts(Infinity);
    socket.emitMessage(MessageKind.End, requestId, { ":status": "200" });
    await vi.advanceTimersByTimeAsync(33);
  }
}

/** Returns the pings of a period in which the server answers only those. */
async function countPings(seconds: number): Promise<number> {
  const initialCount = socket.pingCount;
  for (let millis = 0; millis < seconds * 1000; millis += 10) {
    socket.deliverParts(0);
    await vi.advanceTimersByTimeAsync(10);
  }
  return socket.pingCount - initialCount;
}

async function expectSaveToDetectPause(): Promise<void> {
  expect(connection.isOpen()).toBe(true);
  sendSave();
  await vi.advanceTimersByTimeAsync(DETECTION_MILLIS);
  expect(connection.isOpen()).toBe(false);
}

test("the bytes of answered requests do not extend a ping's timeout", async () => {
  socket.deliverParts(0);
  await saveContinuously(50);
  await expectSaveToDetectPause();
});

test("quick responses replace the round trip of a slow pong", async () => {
  await vi.advanceTimersByTimeAsync(0);
  vi.spyOn(performance, "now").mockReturnValueOnce(performance.now() + 900);
  socket.deliverParts(0);
  await saveContinuously(1);
  await expectSaveToDetectPause();
});

test("an idle connection pings twice a minute, and a save on it notices a pause", async () => {
  expect(await countPings(60)).toBe(2);
  await expectSaveToDetectPause();
});

test("heartbeats spare an idle connection its pings", async () => {
  for (let count = 0; count < 3; count++) {
    expect(await countPings(25)).toBe(0);
    socket.emitMessage(MessageKind.Heartbeat);
  }
});

test("old chunks of an open request do not extend a ping's timeout", async () => {
  let sendChunk: ChunkSender | undefined;
  void connection.sendRequest(
    { method: "POST", target: "/" },
    new AbortController().signal,
    (_, sender) => (sendChunk = sender),
  );
  socket.deliverParts(0);
  for (let count = 0; count < 80; count++) {
    socket.emitMessage(MessageKind.ChunkEnd, 1);
    void sendChunk!(new Uint8Array(150));
    await vi.advanceTimersByTimeAsync(50);
  }
  await expectSaveToDetectPause();
});

test("an idle connection notices a pause within 30 s", async () => {
  await countPings(1);
  await vi.advanceTimersByTimeAsync(29_000);
  expect(connection.isOpen()).toBe(false);
});

test("a viewer of an active log pings every 750 ms, and notices a pause within a second", async () => {
  connection.recordActivity();
  expect(await countPings(15.1)).toBe(20);
  await vi.advanceTimersByTimeAsync(1000);
  expect(connection.isOpen()).toBe(false);
});

function reconnectWithLongTimeouts(): void {
  connection.close("the server has failed repeatedly");
  socket = new FakeSocket();
  connection = new Connection("fake", socket as unknown as WebSocket, 16);
  socket.emitMessage(MessageKind.Hello);
  socket.deliverParts(0);
}

/** Answers pings and accepts bodies for that long, and answers no request. */
async function withholdResponses(millis: number): Promise<void> {
  for (let elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
    socket.deliverParts(Infinity);
    await vi.advanceTimersByTimeAsync(10);
  }
}

test("lengthened timeouts return to normal while the server answers in time", async () => {
  reconnectWithLongTimeouts();
  await saveContinuously(300);
  sendSave();
  await withholdResponses(1200);
  expect(connection.isOpen()).toBe(false);
});

test("lengthened timeouts stay while the server needs them", async () => {
  reconnectWithLongTimeouts();
  for (let count = 0; count < 3; count++) {
    const requestId = sendSave();
    await withholdResponses(10_000);
    expect(connection.isOpen()).toBe(true);
    socket.emitMessage(MessageKind.End, requestId, { ":status": "200" });
  }
});

test("a request with reports of progress has no timeout, and hides no other", async () => {
  const requestId = sendSave();
  const reportProgress = async (count: number) => {
    for (let index = 0; index < count; index++) {
      await withholdResponses(200);
      socket.emitMessage(MessageKind.Heartbeat, requestId);
    }
  };
  await reportProgress(50);
  expect(connection.isOpen()).toBe(true);
  sendSave();
  await reportProgress(7);
  expect(connection.isOpen()).toBe(false);
});

test("a request with reports of progress needs two pings a second instead of ten", async () => {
  const requestId = sendSave();
  await withholdResponses(200);
  const initialCount = socket.pingCount;
  for (let count = 0; count < 20; count++) {
    socket.emitMessage(MessageKind.Heartbeat, requestId);
    await withholdResponses(500);
  }
  expect(connection.isOpen()).toBe(true);
  expect(socket.pingCount - initialCount).toBeLessThan(25);
});
