import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { dialServers } from "../../client/browser/src/dial.js";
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
