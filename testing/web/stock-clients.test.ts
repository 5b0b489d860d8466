import {
  DurableStream,
  IdempotentProducer,
  stream as openStream,
} from "@durable-streams/client";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  afterAll,
  beforeAll,
  describe,
  expect,
  onTestFinished,
  test,
  vi,
} from "vitest";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";
import { readDocumentedLocations, startNginx, type Proxy } from "./nginx.js";

const MEBIBYTE = 1 << 20;
const LONG_TIMEOUT = { timeout: 180_000 };

// With this lifetime, an event that the proxy buffers arrives in no test.
const ENVIRONMENT = {
  GEMLOG_SSE_LIFETIME: "60m",
  GEMLOG_JAVA_OPTIONS: "-XX:MaxRAM=512m",
};

let cluster: Cluster;

vi.setConfig({ testTimeout: LONG_TIMEOUT.timeout });

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The proxy's certificate is self-signed.
  cluster = await Cluster.start(ENVIRONMENT);
});

afterAll(() => cluster?.remove());

function pollValue<T>(getValue: () => T | Promise<T>) {
  return expect.poll(getValue, { timeout: 40_000 });
}

async function expectStoredText(url: string, docId: string, expected: string) {
  const { text } = await connectProvider(url, docId);
  await pollValue(() => text.length).toBe(expected.length);
  expect(text.toString() === expected).toBe(true);
}

/** Restarts each server once the previous one is ready, while 20 editors type through `url`. */
async function expectLosslessRestarts(url: string, signal: NodeJS.Signals) {
  const docIds = Array.from({ length: 20 }, () => randomUUID());
  const editors = await Promise.all(
    docIds.map((docId) => connectProvider(url, docId)),
  );
  const typing = setInterval(
    () => editors.forEach(({ text }) => text.insert(text.length, "x")),
    20,
  );
  try {
    for (const server of await cluster.getServers()) {
      await cluster.stopServer(server, signal);
      await cluster.startNode(server.id);
      await expect
        .poll(
          async () => (await fetch(`${server.httpUrl}/ready`)).status,
          LONG_TIMEOUT,
        )
        .toBe(200);
    }
  } finally {
    clearInterval(typing);
  }
  await Promise.all(editors.map(({ provider }) => provider.flush()));
  expect(editors.flatMap(({ errors }) => errors.map(String))).toEqual([]);
  for (const [index, { text }] of editors.entries()) {
    await expectStoredText(url, docIds[index], text.toString());
  }
}

describe.each(["http", "https"] as const)("behind nginx with %s", (scheme) => {
  let proxy: Proxy;

  beforeAll(async () => {
    const servers = await cluster.getServers();
    proxy = await startNginx(
      scheme,
      servers.map((server) => server.httpUrl),
    );
  });

  afterAll(() => proxy?.stop());

  async function createProducer(contentType: string) {
    const url = `${proxy.url}/v1/stream/${randomUUID()}`;
    const stream = await DurableStream.create({ url, contentType });
    const errors: Error[] = [];
    const producer = new IdempotentProducer(stream, "writer", {
      onError: (error) => errors.push(error),
    });
    return { stream, producer, errors };
  }

  test("a producer stores concurrent batches after restart()", async () => {
    const { stream, producer, errors } =
      await createProducer("application/json");
    const values = Array.from({ length: 1100 }, (_, index) =>
      String(index).padEnd(998),
    );
    producer.append("0");
    await producer.restart();
    values.forEach((value) => producer.append(JSON.stringify(value)));
    await producer.flush();

    expect(errors).toEqual([]);
    expect(await (await stream.stream()).json()).toEqual([0, ...values]);
  });

  test.each([
    [
      "12,000 small values",
      () => Array.from({ length: 12_000 }, (_, index) => ({ index })),
    ],
    ["1,200 values of 1,000 bytes", () => Array(1200).fill("x".repeat(1000))],
    [
      "a full batch of digits and an 8 MiB value",
      () => [...Array(MEBIBYTE - 1).fill(7), "x".repeat(8 * MEBIBYTE - 2)],
    ],
    ["two full batches of digits", () => Array(2 * MEBIBYTE).fill(7)],
  ])("the producer stores %s", async (_, createValues) => {
    const { stream, producer, errors } =
      await createProducer("application/json");
    const values = createValues();
    values.forEach((value) => producer.append(JSON.stringify(value)));
    await producer.flush();
    expect(errors).toEqual([]);
    await producer.close();

    const stored: unknown[] = [];
    const response = await stream.stream({ live: "long-poll" });
    response.subscribeJson(({ items }) =>
      items.forEach((item) => stored.push(item)),
    );
    await pollValue(() => stored.length).toBe(values.length);
    expect(JSON.stringify(stored) === JSON.stringify(values)).toBe(true);
  });

  test("the producer stores a binary batch above 1 MiB", async () => {
    const { stream, producer, errors } = await createProducer(
      "application/octet-stream",
    );
    for (let count = 0; count < 1049; count++) {
      producer.append(new Uint8Array(1000));
    }
    await producer.flush();
    expect(errors).toEqual([]);
    const response = await stream.stream({ live: false });
    expect((await response.body()).length).toBe(1_049_000);
  });

  test("the producer reports a closed log instead of repeating its append", async () => {
    const { stream, producer, errors } = await createProducer("text/plain");
    producer.append("first");
    await producer.flush();
    await stream.close();
    producer.append("second");
    await producer.flush();
    expect(errors).toHaveLength(1);
  });

  test.each([0, 2])(
    "live text survives appends of single bytes, from byte %i",
    async (startIndex) => {
      const { stream } = await createProducer("text/plain");
      const bytes = new TextEncoder().encode("a🎨é\r\nb");
      const appendBytes = async (part: Uint8Array) => {
        for (const byte of part) {
          await stream.append(Uint8Array.of(byte));
          await sleep(50);
        }
      };
      await appendBytes(bytes.subarray(0, startIndex));
      const chunks: Uint8Array[] = [];
      const response = await stream.stream({ live: "sse" });
      onTestFinished(
        response.subscribeBytes((chunk) => void chunks.push(chunk.data)),
      );
      await appendBytes(bytes.subarray(startIndex));
      // Server-sent events in text form have only one kind of line break.
      await pollValue(() => Buffer.concat(chunks).toString()).toMatch(
        /^a🎨é\r?\nb$/u,
      );
    },
  );

  test("locations stay valid under another path prefix", async () => {
    const url = `${proxy.url}/logs/notes/${randomUUID()}`;
    const created = await fetch(url, { method: "PUT" });
    expect(new URL(created.headers.get("location")!, url).href).toBe(url);
    expect((await fetch(`${url}?offset=snapshot`)).url).toBe(
      `${url}?offset=-1`,
    );
  });

  test("a page of the proxy's origin may write, and no other page", async () => {
    const createLog = (origin: string, site: string) =>
      fetch(`${proxy.url}/logs/${randomUUID()}`, {
        method: "PUT",
        headers: { origin, "sec-fetch-site": site },
      });
    expect((await createLog(proxy.url, "same-origin")).status).toBe(201);
    expect(
      (await createLog("https://other.example", "cross-site")).status,
    ).toBe(403);
  });

  test("12 Yjs updates of 8 MiB are stored at once, and one reaches 20 live editors", async () => {
    const docIds = Array.from({ length: 12 }, () => randomUUID());
    const connectAll = (ids: string[]) =>
      Promise.all(ids.map((docId) => connectProvider(proxy.url, docId)));
    const authors = await connectAll(docIds);
    const readers = await connectAll(Array(20).fill(docIds[0]));
    const expected = "x".repeat(8 * MEBIBYTE);
    await Promise.all(authors.map(({ appendText }) => appendText(expected)));
    expect(authors.flatMap(({ errors }) => errors)).toEqual([]);
    for (const { text } of readers) {
      await pollValue(() => text.length).toBe(expected.length);
    }
    await expectStoredText(proxy.url, docIds[1], expected);
  });

  test.each(["Q1%20plan", "Q2 plan", "café", encodeURIComponent("日本/100%")])(
    "a disconnect leaves document %s open",
    async (name) => {
      const docId = `${scheme}/${name}`;
      const leaving = await connectProvider(proxy.url, docId);
      await leaving.appendText("a");
      await leaving.provider.disconnect();
      const staying = await connectProvider(proxy.url, docId);
      await staying.appendText("b");
      expect(staying.errors).toEqual([]);
      await expectStoredText(proxy.url, docId, "ab");
    },
  );

  test("edits after a lost disconnect are stored, and repeated requests only once", async () => {
    const send = fetch;
    const spy = vi
      .spyOn(globalThis, "fetch")
      .mockImplementation(async (url, options) => {
        const headers = new Headers(options?.headers);
        if (headers.has("stream-closed")) {
          throw new TypeError("the request is lost");
        }
        if (headers.has("producer-id")) {
          await send(url, options);
        }
        return send(url, options);
      });
    onTestFinished(() => spy.mockRestore());
    const docId = randomUUID();
    const editor = await connectProvider(proxy.url, docId);
    for (const session of ["abc", "de", "fghi"]) {
      for (const character of session) {
        await editor.appendText(character);
      }
      await editor.provider.disconnect();
      await editor.provider.connect();
    }
    const state = await fetch(`${proxy.url}/logs/notes/docs/${docId}`, {
      method: "HEAD",
    });
    expect(state.headers.get("gemlog-last-entry")).toBe("9");
    await expectStoredText(proxy.url, docId, "abcdefghi");
  });

  test("a rolling restart fails no request and loses no text", () =>
    expectLosslessRestarts(proxy.url, "SIGTERM"));
});

test("with the documented nginx locations, crashes lose no text", async () => {
  const servers = await cluster.getServers();
  const proxy = await startNginx(
    "http",
    servers.map((server) => server.httpUrl),
    await readDocumentedLocations(),
  );
  onTestFinished(() => proxy.stop());
  await expectLosslessRestarts(proxy.url, "SIGKILL");
});

test("the Yjs provider fails to connect outside http-yjs-prefixes", async () => {
  const [{ httpUrl }] = await cluster.getServers();
  const { provider, errors } = await connectProvider(httpUrl, "a", {}, "other");
  expect(errors.map(String)).toEqual(["Error: Failed to load snapshot: 400"]);
  expect(provider.connected).toBe(false);
});

describe("a late sequence 0 of a new epoch", () => {
  /** Sends `maxInFlight` batches, of which the first `lateCount` arrive after the others have a response. */
  async function sendLateBatches(maxInFlight: number, lateCount: number) {
    const [{ httpUrl }] = await cluster.getServers();
    const stream = await DurableStream.create({
      url: `${httpUrl}/v1/stream/${randomUUID()}`,
      contentType: "application/json",
    });
    let responseCount = 0;
    const errors: Error[] = [];
    const producer = new IdempotentProducer(stream, "writer", {
      maxInFlight,
      maxBatchBytes: 1,
      onError: (error) => errors.push(error),
      fetch: async (url, options) => {
        const headers = new Headers(options?.headers);
        if (
          headers.get("producer-epoch") === "1" &&
          Number(headers.get("producer-seq")) < lateCount
        ) {
          await vi.waitUntil(
            () => responseCount > maxInFlight - lateCount,
            LONG_TIMEOUT,
          );
        }
        return fetch(url, options).finally(() => responseCount++);
      },
    });
    const values = Array.from({ length: maxInFlight }, (_, index) => index);
    producer.append("-1");
    await producer.restart();
    values.forEach((value) => producer.append(String(value)));
    await producer.flush();

    return { stored: await (await stream.stream()).json(), values, errors };
  }

  async function expectAllBatchesStored(maxInFlight: number) {
    const { stored, values } = await sendLateBatches(maxInFlight, 1);
    expect(stored).toEqual([-1, ...values]);
  }

  test("loses no batch with the default maxInFlight", () =>
    expectAllBatchesStored(5));

  test("loses no batch with a higher maxInFlight", () =>
    expectAllBatchesStored(20));

  // The protocol's conformance suite requires a final 400 for this request of sequence 5.
  test("makes the producer report the sixth batch if sequences 1 to 4 are late too", async () => {
    const { stored, errors } = await sendLateBatches(6, 5);
    expect(stored).toEqual([-1, 0, 1, 2, 3, 4]);
    expect(errors).toHaveLength(1);
  });
});

describe("a busy producer with one free connection, after one late request", () => {
  const values = Array.from({ length: 40 }, (_, index) => index);
  const statuses: number[] = [];

  beforeAll(async () => {
    const [{ httpUrl }] = await cluster.getServers();
    const stream = await DurableStream.create({
      url: `${httpUrl}/v1/stream/${randomUUID()}`,
      contentType: "application/json",
    });
    let connection: Promise<unknown> = Promise.resolve();
    let isLate = true;
    const producer = new IdempotentProducer(stream, "writer", {
      maxBatchBytes: 1,
      fetch: async (url, options) => {
        if (
          isLate &&
          new Headers(options?.headers).get("producer-seq") === "5"
        ) {
          isLate = false;
          await vi.waitUntil(() => statuses.includes(409), LONG_TIMEOUT);
        }
        const response = connection.then(() => fetch(url, options));
        connection = response.then(({ status }) => statuses.push(status));
        return response;
      },
    });
    values.forEach((value) => producer.append(String(value)));
    await producer.flush();
    expect(await (await stream.stream()).json()).toEqual(values);
  });

  // Each new batch overtakes the retries of the earlier ones, so it needs two round trips.
  test.fails("stops getting conflicts", () => {
    expect(statuses.slice(-20)).not.toContain(409);
  });
});

describe("a read of 25,000 messages", () => {
  const values = Array.from({ length: 25_000 }, (_, index) => index);
  let stream: DurableStream;

  beforeAll(async () => {
    const [{ httpUrl }] = await cluster.getServers();
    stream = await DurableStream.create({
      url: `${httpUrl}/v1/stream/${randomUUID()}`,
      contentType: "application/json",
      body: JSON.stringify(values),
    });
  });

  const manyValues = Array.from({ length: 300_000 }, (_, index) => index);

  async function createLongStream(): Promise<DurableStream> {
    const [{ httpUrl }] = await cluster.getServers();
    return DurableStream.create({
      url: `${httpUrl}/v1/stream/${randomUUID()}`,
      contentType: "application/json",
      body: JSON.stringify(manyValues),
    });
  }

  test("is complete with the default options", async () => {
    expect(await (await stream.stream()).json()).toEqual(values);
  });

  test("starts with the same request whether or not it is live", async () => {
    const captureRequest = async (live: boolean) => {
      const spy = vi.fn(fetch);
      await (await openStream({ url: stream.url, live, fetch: spy })).json();
      const [url, options] = spy.mock.calls[0];
      return { url, ...options, signal: undefined };
    };
    const plainRequest = {
      url: `${stream.url}?offset=-1`,
      method: "GET",
      headers: {},
    };
    expect(await captureRequest(true)).toEqual(plainRequest);
    expect(await captureRequest(false)).toEqual(plainRequest);
  });

  test("is complete with live: false", async () => {
    const response = await stream.stream({ live: false });
    expect(await response.json()).toEqual(values);
  });

  test("is complete in pages", async () => {
    const spy = vi.fn(fetch);
    const response = await openStream({
      url: stream.url,
      params: { paged: "true" },
      live: "long-poll",
      fetch: spy,
    });
    expect(await response.json()).toEqual(values);
    expect(spy.mock.calls.length).toBeGreaterThan(2);
  });

  // No server can fix these two: see journal/paged-read-of-the-stock-client.md.
  describe("in one response", () => {
    let pagedCount: number;
    let longResult: unknown;

    beforeAll(async () => {
      const params = { paged: "true" };
      const paged = await openStream({ url: stream.url, params, live: false });
      pagedCount = (await paged.json()).length;
      const long = await (await createLongStream()).stream({ live: false });
      longResult = await long.json().then(
        ({ length }) => length,
        (error: Error) => error.name,
      );
      expect([10_000, values.length]).toContain(pagedCount);
      expect(["RangeError", manyValues.length]).toContain(longResult);
    });

    test.fails("is complete with live: false and paged=true", () =>
      expect(pagedCount).toBe(values.length),
    );

    test.fails("is complete through json with 300,000 messages", () =>
      expect(longResult).toBe(manyValues.length),
    );
  });

  test("is complete through jsonStream at a length at which json fails", async () => {
    const longStream = await createLongStream();
    const received: unknown[] = [];
    const response = await longStream.stream({ live: false });
    for await (const value of response.jsonStream()) {
      received.push(value);
    }
    expect(received).toEqual(manyValues);
  });

  test("ends at the end of a range", async () => {
    const response = await openStream({
      url: stream.url,
      params: { before: "20001" },
    });
    expect(await response.json()).toEqual(values.slice(0, 20_001));
  });
});
