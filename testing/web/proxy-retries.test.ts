import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test } from "vitest";
import { readDocumentedLocations, startNginx } from "./nginx.js";

test.each([
  [{ method: "PUT", body: "entry" }, 1],
  [{ method: "PUT", headers: { "if-none-match": "*" } }, 1],
  [{ method: "PUT" }, 2],
  [{ method: "POST", headers: { "producer-id": "0" } }, 2],
  [{ method: "DELETE" }, 1],
  [{ method: "GET" }, 2],
])(
  "the documented nginx locations send a failing %j %i times",
  async (options, expectedCount) => {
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

    const response = await fetch(`${proxy.url}/v1/stream/doc`, options);

    expect(response.status).toBe(502);
    expect(requestCount).toBe(expectedCount);
  },
);
