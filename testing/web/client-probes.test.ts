import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { GemlogClient } from "../../client/browser/src/client.js";
import { encodeText, MessageKind } from "../../client/browser/src/messages.js";
import { FakeServer } from "./fake-server.js";

let server: FakeServer;
let client: GemlogClient;

beforeEach(async () => {
  vi.useFakeTimers();
  vi.spyOn(Math, "random").mockReturnValue(0); // Of two silent logs, the document is probed.
  [server] = FakeServer.install(["http://first"]);
  client = new GemlogClient({ urls: ["http://first"] });
  for (const log of ["document", { log: "document", awareness: "default" }]) {
    client.subscribe(log, { onPage() {}, onError() {} });
  }
  await vi.advanceTimersByTimeAsync(31_000); // A new subscription counts as active.
  server.targets.length = 0;
});

afterEach(() => {
  client.close();
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

/** Delivers an entry each second to the subscription that is the socket's request `requestId`. */
async function deliverEntries(
  requestId: number,
  seconds: number,
): Promise<void> {
  const chunk = encodeText(
    `data:[{"number":1,"timestampMillis":1,"base64":""}]\n${FakeServer.CONTROL_EVENT}`,
  );
  for (let second = 0; second < seconds; second++) {
    server.sockets[0].emitMessage(
      MessageKind.ChunkEnd,
      requestId,
      undefined,
      chunk,
    );
    await vi.advanceTimersByTimeAsync(1000);
  }
}

/** Counts those of the document. */
function countProbes(): number {
  return server.targets.filter(
    (target) => target.includes("offset=now") && !target.includes("awareness"),
  ).length;
}

test("a document with deliveries needs no probe, and gets one every 5 s after them", async () => {
  await deliverEntries(1, 45);
  expect(countProbes()).toBe(0);
  await vi.advanceTimersByTimeAsync(10_000);
  expect(countProbes()).toBe(2);
});

test("an idle document is probed every 25 s, and awareness entries leave its tab idle", async () => {
  await deliverEntries(2, 100);
  expect(countProbes()).toBe(4);
  const initialPingCount = server.sockets[0].pingCount;
  await vi.advanceTimersByTimeAsync(20_000);
  expect(server.sockets[0].pingCount).toBe(initialPingCount);
});

test("an idle tab leaves a server that answers only pings within 30 s", async () => {
  server.answersRequests = false;
  await vi.advanceTimersByTimeAsync(30_000);
  expect(server.sockets.length).toBeGreaterThan(1);
});
