import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { sleep } from "../../client/browser/src/timing.js";
import { openClient } from "./client-fixtures.js";
import { FakeServer } from "./fake-server.js";

const URL = "http://server-1";
const LIFETIME_SECONDS = 600;
const CALLBACK_MILLIS = 1500;

beforeEach(() => {
  vi.useFakeTimers();
  FakeServer.install([URL]);
});

afterEach(() => {
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

/** Returns a slow callback, whose backend's clock is `skewSeconds` ahead of the page's. */
function createCallback(skewSeconds: number) {
  return vi.fn(async () => {
    await sleep(CALLBACK_MILLIS);
    const iat = Math.floor(Date.now() / 1000) + skewSeconds;
    const claims = JSON.stringify({
      sub: "ada",
      iat,
      exp: iat + LIFETIME_SECONDS,
    });
    return `e30.${Buffer.from(claims).toString("base64url")}.`;
  });
}

test.each([0, 3600, -3600])(
  "a client with a presence has each next token before the expiry, with skewSeconds=%d",
  async (skewSeconds) => {
    const getToken = createCallback(skewSeconds);
    openClient(URL, { getToken }).presence("room");

    for (const count of [2, 3]) {
      await vi.advanceTimersByTimeAsync(1000 * LIFETIME_SECONDS);
      expect(getToken).toHaveResolvedTimes(count);
    }
  },
);

test("a client without a presence asks for no token in advance", async () => {
  const getToken = createCallback(0);
  openClient(URL, { getToken }).subscribe("log", {
    onPage: vi.fn(),
    onError: vi.fn(),
  });

  await vi.advanceTimersByTimeAsync(2000 * LIFETIME_SECONDS);

  expect(getToken).toHaveResolvedTimes(1);
});
