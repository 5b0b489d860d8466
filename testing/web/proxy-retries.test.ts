import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test } from "vitest";
import { readDocumentedLocations, startNginx } from "./nginx.js";

test.each([
  ["PUT", 1],
  ["DELETE", 1],
  ["GET", 2],
])(
  "the documented nginx locations send a failing %s %i times",
  async (method, expectedCount) => {
    let requestCount = 0;
    const server = createServer((request) => {
      requestCount++;
      request.socket.destroy();
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    onTestFinished(() => void server.close());
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const proxy = await startNginx(
      "http",
      [url, url],
      await readDocumentedLocations(),
    );
    onTestFinished(() => proxy.stop());
    requestCount = 0; // Excludes the readiness probe.

    const response = await fetch(`${proxy.url}/v1/stream/doc`, { method });

    expect(response.status).toBe(502);
    expect(requestCount).toBe(expectedCount);
  },
);
