import { afterEach, expect, onTestFinished, test, vi } from "vitest";
import { GemlogClient } from "../../client/browser/src/client.js";
import { startTimer } from "../../client/browser/src/timing.js";
import { FakeServer } from "./fake-server.js";

afterEach(() => {
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

test("in Firefox, an outage fails few handshakes, and its end is noticed within 2 s", async () => {
  vi.useFakeTimers();
  const [server] = FakeServer.install(["http://only"]);
  server.running = false;
  vi.stubGlobal("navigator", { userAgent: "Gecko/20100101 Firefox/140.0" });
  vi.stubGlobal("fetch", (url: string) => {
    expect(url).toBe("http://only/v1/socket");
    return Promise.resolve({ status: server.running ? 426 : 502 });
  });
  const client = new GemlogClient({ urls: ["http://only"] });
  onTestFinished(() => client.close());
  await vi.advanceTimersByTimeAsync(100_000);
  expect(server.sockets).toHaveLength(4);
  server.running = true;
  await vi.advanceTimersByTimeAsync(2100);
  expect(client.getStatus().state).toBe("connected");
});

test("in a hidden page, a timer's task runs after the timer's own, and can be cancelled until then", async () => {
  vi.useFakeTimers();
  vi.stubGlobal("document", { hidden: true });
  const [task, cancelledTask] = [vi.fn(), vi.fn()];
  const cancelTimer = startTimer(cancelledTask, 10);
  startTimer(task, 10);
  vi.advanceTimersByTime(10);
  cancelTimer();
  expect(task).not.toHaveBeenCalled();
  await vi.waitFor(() => expect(task).toHaveBeenCalledOnce());
  expect(cancelledTask).not.toHaveBeenCalled();
});
