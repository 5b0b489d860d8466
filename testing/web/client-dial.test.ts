import { expect, onTestFinished, test, vi } from "vitest";
import { Connector } from "../../client/browser/src/connector.js";
import { dialServers } from "../../client/browser/src/dial.js";

vi.mock("../../client/browser/src/dial.js");

// A browser queues the handshakes to one host and port, so a paused first server delays all others.
test("each failed round of connection attempts starts with another server", async () => {
  const dial = vi.mocked(dialServers).mockRejectedValue(new Error("timeout"));
  const urls = ["/server-1", "/server-2", "/server-3"];
  const lifetime = new AbortController();
  onTestFinished(() => lifetime.abort());

  new Connector(urls, () => {}, lifetime);

  await expect
    .poll(() => dial.mock.calls.length, { timeout: 30_000 })
    .toBeGreaterThanOrEqual(3);
  const firstUrls = dial.mock.calls.slice(0, 3).map(([[url]]) => url);
  expect(firstUrls.sort()).toEqual(urls);
});
