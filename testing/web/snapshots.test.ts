/** Snapshots, retention and fences through HTTP and the TypeScript client, with tokens. */

import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { decodeText } from "../../client/browser/src/messages.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

const OPERATIONS = {
  reader: "read",
  writer: "append",
  editor: "read,append",
  owner: "read,append,manage",
};
type Role = keyof typeof OPERATIONS;

let cluster: Cluster;
let url: string;
const tokens = {} as Record<Role, string>;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start(
    {},
    "--secure",
    "--servers=1",
    "--controllers=1",
  );
  [{ httpUrl: url }] = await cluster.getServers();
  await Promise.all(
    Object.entries(OPERATIONS).map(async ([role, operations]) => {
      tokens[role as Role] = await cluster.createToken(
        role,
        operations,
        "--prefix=notes/",
        "--prefix=log/",
      );
    }),
  );
});

afterAll(() => cluster?.remove());

const openClientAs = (role: Role) =>
  openClient(url, { getToken: () => tokens[role] });

function sendRequest(
  role: Role,
  request: string,
  body?: string,
  headers?: Record<string, string>,
) {
  const [method, path] = request.split(" ");
  return fetch(`${url}/v1/${path}`, {
    method,
    body,
    headers: { ...headers, authorization: `Bearer ${tokens[role]}` },
  });
}

/** Returns the status, and the code of an error. */
async function getOutcome(...parameters: Parameters<typeof sendRequest>) {
  const response = await sendRequest(...parameters);
  return response.ok
    ? `${response.status}`
    : `${response.status} ${(await response.json()).code}`;
}

test("a reader continues from a snapshot, and versions stay", async () => {
  const client = openClientAs("editor");
  const log = "log/versions";
  expect(await client.getSnapshot(log)).toBeUndefined();
  await client.append(log, ["a", "b"]);
  const { cursor } = await client.read(log);
  await client.putSnapshot(log, 1, "a");
  await client.putSnapshot(log, 1, "first", { name: "draft & ü/1" });
  await client.putSnapshot(log, { cursor }, "ab");
  await client.append(log, "c");

  const snapshot = (await client.getSnapshot(log))!;
  const tail = await client.read(log, { from: { cursor: snapshot.cursor } });
  const version = (await client.getSnapshot(log, { name: "draft & ü/1" }))!;

  expect(
    [snapshot, ...tail.entries, version].map(({ data }) => decodeText(data)),
  ).toEqual(["ab", "c", "first"]);
  expect(await client.listSnapshots(log)).toMatchObject([
    {
      name: "draft & ü/1",
      entryNumber: 1,
      sizeBytes: 5,
      timestampMillis: version.timestampMillis,
    },
    { cursor, entryNumber: 2, sizeBytes: 2, confirmed: false },
  ]);
  expect((await client.read(log)).entries).toHaveLength(3);
});

test("the largest and the empty snapshot round-trip", async () => {
  const client = openClientAs("editor");
  const data = new Uint8Array(10 << 20).map((_, index) => index % 251);
  await client.append("log/sizes", "a");

  await client.putSnapshot("log/sizes", 1, data);
  await client.putSnapshot("log/sizes", 1, "", { name: "empty" });

  expect(
    Buffer.compare((await client.getSnapshot("log/sizes"))!.data, data),
  ).toBe(0);
  expect(
    await client.getSnapshot("log/sizes", { name: "empty" }),
  ).toMatchObject({ sizeBytes: 0 });
  await expect(
    client.putSnapshot("log/sizes", 1, new Uint8Array(data.length + 1)),
  ).rejects.toMatchObject({ code: "too-large" });
});

test.each([
  ["writer", "PUT snapshot/log/tokens?at=1", "204"],
  ["reader", "PUT snapshot/log/tokens?at=1", "403 forbidden"],
  ["owner", "PUT snapshot/other?at=1", "403 forbidden"],
  ["editor", "PUT snapshot/log/tokens?at=1&confirm=true", "403 forbidden"],
  ["writer", "GET snapshot/log/tokens", "403 forbidden"],
  ["writer", "GET snapshots/log/tokens", "403 forbidden"],
  ["editor", "DELETE snapshot/log/tokens", "403 forbidden"],
  ["editor", "PUT retention/log/tokens", "403 forbidden"],
  ["editor", "PUT stream/log/retained", "403 forbidden"],
  ["owner", "PUT snapshot/log/tokens", "400 invalid"],
  ["owner", "PUT snapshot/log/tokens?at=x", "400 invalid"],
  ["owner", "PUT snapshot/log/tokens?at=999", "400 offset-beyond-end"],
  ["owner", "PUT snapshot/log/tokens?at=1&name=", "400 invalid"],
  [
    "owner",
    `PUT snapshot/log/tokens?at=1&name=${"x".repeat(257)}`,
    "400 invalid",
  ],
  ["owner", "PUT snapshot/log/tokens?at=1&name=a&confirm=true", "400 invalid"],
  ["owner", "PUT snapshot/log/absent?at=0", "404 not-found"],
  ["owner", "DELETE snapshot/log/tokens?version=a", "400 unsupported"],
  ["owner", "DELETE snapshot/log/tokens?name=absent", "404 not-found"],
  ["owner", "GET snapshot/log/tokens?name=absent", "404 not-found"],
  ["owner", "GET snapshots/log/absent", "404 not-found"],
  ["owner", "PUT retention/log/absent", "404 not-found"],
  ["owner", "POST snapshot/log/tokens?at=1", "405 method-not-allowed"],
] as const)("the %s's %s gets %s", async (role, request, expected) => {
  await openClientAs("owner").append("log/tokens", "a");
  const body = request.startsWith("PUT snapshot") ? "state" : undefined;

  expect(
    await getOutcome(role, request, body, { "gemlog-retain-entries": "5" }),
  ).toBe(expected);
});

test("a conflict changes nothing, and a discard frees the name", async () => {
  const client = openClientAs("owner");
  const log = "log/conflicts";
  await client.append(log, ["a", "b"]);
  await client.putSnapshot(log, 2, "latest");
  await client.putSnapshot(log, 2, "version", { name: "draft" });

  await expect(client.putSnapshot(log, 1, "lower")).rejects.toMatchObject({
    code: "snapshot-superseded",
  });
  await expect(
    client.putSnapshot(log, 1, "other", { name: "draft" }),
  ).rejects.toMatchObject({ code: "snapshot-exists" });
  await client.discardSnapshot(log, { name: "draft" });
  await client.putSnapshot(log, 1, "other", { name: "draft" });
  await client.discardSnapshot(log);
  await client.discardSnapshot(log);

  expect(await client.listSnapshots(log)).toMatchObject([
    { name: "draft", entryNumber: 1 },
  ]);
});

test("no request for a deleted log reaches its successor's snapshots", async () => {
  const client = openClientAs("owner");
  const log = "log/recreated";
  await client.append(log, "old");
  const { cursor, createdAfter } = await client.read(log);
  await client.putSnapshot(log, { cursor }, "old");
  await client.delete(log);
  await client.append(log, "new");
  expect(await client.getSnapshot(log)).toBeUndefined();
  await client.putSnapshot(log, 2, "new");

  for (const request of [
    () => client.putSnapshot(log, { cursor }, "old", { name: "late" }),
    () => client.putSnapshot(log, 1, "old", { name: "late" }),
    () => client.getSnapshot(log, { createdAfter }),
    () => client.listSnapshots(log, { createdAfter }),
    () => client.discardSnapshot(log, { at: 2, createdAfter }),
  ]) {
    await expect(request()).rejects.toMatchObject({ code: "deleted" });
  }
  expect(await client.getSnapshot(log)).toMatchObject({
    entryNumber: 2,
    createdAfter: 1,
  });
});

test("retention follows the headers of PUT, and later changes", async () => {
  const client = openClientAs("owner");
  const createLog = (entries?: string) =>
    getOutcome(
      "owner",
      "PUT stream/log/chat",
      undefined,
      entries ? { "gemlog-retain-entries": entries } : {},
    );
  expect(await createLog("0")).toBe("400 invalid");
  expect(await createLog("3")).toBe("201");
  expect([
    await createLog("3"),
    await createLog(),
    await createLog("4"),
  ]).toEqual(["200", "200", "409 configuration-mismatch"]);

  await client.append("log/chat", [..."abcde"]);
  await pollValue(() => client.findFirstEntryNumber("log/chat")).toBe(3);
  await client.setRetention("log/chat", { seconds: 1 });

  const { headers } = await sendRequest("reader", "HEAD stream/log/chat");
  expect([
    headers.get("gemlog-retain-entries"),
    headers.get("gemlog-retain-seconds"),
  ]).toEqual([null, "1"]);
  await pollValue(() =>
    client.findFirstEntryNumber("log/chat"),
  ).toBeUndefined();
});

test.each(["notes/docs/stock", "log/declared"])(
  "retention trims the document %s only through a confirmed snapshot",
  async (log) => {
    const client = openClientAs("owner");
    const headers = { "gemlog-retain-entries": "1" };
    await sendRequest("owner", `PUT stream/${log}`, undefined, headers);
    await client.append(log, [..."abcd"], {
      snapshotted: log === "log/declared",
    });
    await sendRequest(
      "owner",
      `PUT stream/log/later-${log}`,
      undefined,
      headers,
    );
    await client.append(`log/later-${log}`, [..."abcd"]);
    await pollValue(() => client.findFirstEntryNumber(`log/later-${log}`)).toBe(
      4,
    );
    expect(await client.findFirstEntryNumber(log)).toBe(1);

    await client.putSnapshot(log, 4, "abcd");
    await client.putSnapshot(log, 2, "ab", { confirm: true });

    await pollValue(() => client.findFirstEntryNumber(log)).toBe(3);
  },
);

test("a fence refuses every write without the latest epoch, whatever its subject", async () => {
  const [owner, deposed] = [openClientAs("owner"), openClientAs("editor")];
  const log = "log/fenced";
  await expect(deposed.fence(log)).rejects.toMatchObject({ code: "forbidden" });
  const oldEpoch = await owner.fence(log);
  await deposed.append(log, "a", { writerEpoch: oldEpoch });
  const writerEpoch = await owner.fence(log);
  expect(writerEpoch).toBeGreaterThan(oldEpoch);

  const createWrites = (options: { writerEpoch?: number }) => [
    () => deposed.append(log, "b", options),
    () => deposed.putSnapshot(log, 1, "a", options),
    () => owner.discardSnapshot(log, { ...options, at: 1 }),
    () => owner.setRetention(log, { entries: 9 }, options),
    () => owner.trim(log, 2, options),
    () => owner.closeLog(log, options),
    () => owner.delete(log, options),
    () => deposed.append(log, "c", options),
  ];
  for (const [index, write] of createWrites({ writerEpoch }).entries()) {
    for (const options of [{}, { writerEpoch: oldEpoch }]) {
      await expect(createWrites(options)[index]()).rejects.toMatchObject({
        code: "fenced",
      });
    }
    await write();
  }

  expect(
    (await owner.read(log)).entries.map(({ data }) => decodeText(data)),
  ).toEqual(["c"]);
});

test("a fenced name is created only with its epoch, and confirmed without", async () => {
  const { headers } = await sendRequest("owner", "POST fence/log/claimed");
  const epoch = { "gemlog-writer-epoch": headers.get("gemlog-writer-epoch")! };

  expect([
    await getOutcome("editor", "PUT stream/log/claimed"),
    await getOutcome("editor", "PUT stream/log/claimed", undefined, epoch),
    await getOutcome("editor", "PUT stream/log/claimed"),
    await getOutcome("editor", "POST stream/log/claimed", "a"),
    await getOutcome("editor", "POST stream/log/claimed", "a", {
      "gemlog-writer-epoch": "x",
    }),
  ]).toEqual(["412 fenced", "201", "200", "412 fenced", "400 invalid"]);
});
