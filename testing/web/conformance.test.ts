import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, beforeAll, beforeEach, describe, vi } from "vitest";
import { Cluster } from "./cluster.js";
import { Http2Client } from "./http2-fetch.js";

const options = { baseUrl: "" };
let cluster: Cluster;
let urls: string[];
let testCount = 0;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_LONG_POLL_TIMEOUT: "500ms" });
  urls = (await cluster.getServers()).map((server) => server.httpUrl);
});

afterAll(() => cluster?.remove());

// The servers take turns, so most requests reach one that is not the log's primary.
beforeEach(() => {
  options.baseUrl = urls[testCount++ % urls.length];
});

describe("HTTP/1.1", () => runConformanceTests(options));

describe("HTTP/2", () => {
  const client = new Http2Client();
  beforeAll(() => void vi.stubGlobal("fetch", client.fetch));
  afterAll(() => {
    vi.unstubAllGlobals();
    client.close();
  });
  runConformanceTests(options);
});
