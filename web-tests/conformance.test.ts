import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, beforeAll, beforeEach } from "vitest";
import { Cluster } from "./cluster.js";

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
beforeEach(({ task, skip }) => {
  skip(
    task.fullTestName.startsWith("Fork - "),
    "Gemlog does not support forks",
  );
  options.baseUrl = urls[testCount++ % urls.length];
});

runConformanceTests(options);
