import { once } from "node:events";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { WebSocket } from "ws";
import {
  openClient,
  openProxiedClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start({}, "--secure");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

test("a token's scope applies to each log of a connection", async () => {
  const token = await cluster.createToken(
    "ada",
    "read,append",
    "--prefix=own/",
  );
  const client = openClient(url, { getToken: () => token });
  const own = recordSubscription(client, "own/a");
  const foreign = recordSubscription(client, "foreign/a");
  await client.append("own/a", "a");
  await expect(client.append("foreign/a", "a")).rejects.toMatchObject({
    code: "forbidden",
  });
  expect(
    (await client.read("own/a", { since: 0, last: 1 })).entries,
  ).toHaveLength(1);
  expect(await client.list("own/")).toEqual(["own/a"]);
  expect((await client.readChanges("own/")).changes).toHaveLength(1);
  for (const call of [
    () => client.read("foreign/a", { since: 0, limit: 0 }),
    () => client.list("foreign/"),
    () => client.readChanges("own"),
    () => client.followChanges("").next(),
    () => client.delete("own/a"),
    () => client.closeLog("own/a"),
  ]) {
    await expect(call()).rejects.toMatchObject({ code: "forbidden" });
  }
  await expect(client.trim("own/a", 2)).rejects.toMatchObject({
    code: "forbidden",
  });
  await pollValue(() => foreign).toMatchObject({
    pages: [],
    errors: [{ code: "forbidden" }],
  });
  await pollValue(() => own.texts).toEqual(["a"]);
});

test("a client without a token can do nothing", async () => {
  const client = openClient(url);
  await expect(
    client.append("own/b", new Uint8Array(100_000)),
  ).rejects.toMatchObject({ code: "unauthorized" });
  await expect(client.read("own/b")).rejects.toMatchObject({
    code: "unauthorized",
  });
});

test("an expired token ends a subscription, unless the callback has a new one", async () => {
  const lasting = await cluster.createToken("ada", "read,append", "--prefix=");
  const expiring = await cluster.createToken(
    "ada",
    "read,append",
    "--prefix=",
    "--lifetime=6s",
  );
  const getToken = vi
    .fn()
    .mockResolvedValueOnce(expiring)
    .mockRejectedValueOnce(new Error("login is down"))
    .mockResolvedValue(lasting);
  const client = openClient(url, { getToken });
  const errorMessages: unknown[] = [];
  client.addStatusListener(({ error }) => errorMessages.push(error?.message));
  const refreshed = recordSubscription(client, "expiry");
  const expired = recordSubscription(
    openClient(url, { getToken: () => expiring }),
    "expiry",
  );
  await client.append("expiry", "before");
  await pollValue(() => expired.errors).toMatchObject([
    { code: "unauthorized" },
  ]);
  await client.append("expiry", "after");
  await pollValue(() => refreshed.texts).toEqual(["before", "after"]);
  expect(expired.texts).toEqual(["before"]);
  expect(getToken).toHaveBeenCalledTimes(3);
  expect(errorMessages).toContain("getToken failed: login is down");
});

test("a token of another subject closes the client, so no append precedes a delayed one", async () => {
  const getToken = vi
    .fn()
    .mockResolvedValueOnce(
      await cluster.createToken("guest", "append", "--prefix="),
    )
    .mockResolvedValue(
      await cluster.createToken("ada???>>>", "read,append", "--prefix="),
    );
  const { client, proxy } = await openProxiedClient(url, { getToken });
  proxy.injectFault("hold-request");
  const controller = new AbortController();
  const delayed = expect(
    client.append("subjects", "first", controller),
  ).rejects.toMatchObject({ name: "OutcomeUnknownError" });
  await pollValue(() => proxy.injectedCount).toBe(1);
  controller.abort();
  await delayed;
  const expected = { code: "subject-changed" };
  await expect(client.read("subjects")).rejects.toMatchObject(expected);
  await expect(client.append("subjects", "second")).rejects.toMatchObject(
    expected,
  );
});

test("a page of an unlisted origin cannot open a WebSocket", async () => {
  const socket = new WebSocket(`${url}/v1/socket`, {
    origin: "https://unlisted.example",
  });
  await expect(once(socket, "open")).rejects.toThrow("403");
});

async function openAdmin() {
  const token = await cluster.createToken("backend", "admin");
  return openClient(url, { getToken: () => token }).tenants;
}

test("a revocation ends the subscriptions of an exact grant, until a later token", async () => {
  const createToken = () =>
    cluster.createToken("eve", "read,append", "--log=docs/7");
  let token = await createToken();
  const client = openClient(url, { getToken: () => token });
  const subscription = recordSubscription(client, "docs/7");
  await client.append("docs/7", "a");
  await pollValue(() => subscription.texts).toEqual(["a"]);
  await expect(client.read("docs/70")).rejects.toMatchObject({
    code: "forbidden",
  });

  const change = await (await openAdmin()).revokeSubject("eve");

  expect(change.unconfirmedServers).toEqual([]);
  await pollValue(() => subscription.errors).toMatchObject([
    { code: "unauthorized" },
  ]);
  token = await createToken();
  expect((await client.read("docs/7")).entries).toHaveLength(1);
});

test("a subscription continues although its next token is revoked too", async () => {
  const createToken = () =>
    cluster.createToken("dan", "read,append", "--log=docs/10");
  const earlierTokens = [await createToken(), await createToken()];
  const client = openClient(url, {
    getToken: () => earlierTokens.shift() ?? createToken(),
  });
  const subscription = recordSubscription(client, "docs/10");
  await client.append("docs/10", "a");
  await pollValue(() => subscription.texts).toEqual(["a"]);

  await (await openAdmin()).revokeSubject("dan");
  await pollValue(() => earlierTokens).toEqual([]);
  const token = await createToken();
  await openClient(url, { getToken: () => token }).append("docs/10", "b");

  await pollValue(() => subscription.texts).toEqual(["a", "b"]);
  expect(subscription.errors).toEqual([]);
});

test("a late revocation spares a token that was issued after the call", async () => {
  const adminToken = await cluster.createToken("backend", "admin");
  const { client, proxy } = await openProxiedClient(url, {
    getToken: () => adminToken,
  });
  proxy.injectFault("hold-request", (head) => head[":method"] === "POST");
  await client.tenants.revokeSubject("bob");
  const token = await cluster.createToken("bob", "read", "--log=docs/8");

  await proxy.releaseRequests();

  await openClient(url, { getToken: () => token }).read("docs/8");
});

test("putSnapshot and fence need no read permission", async () => {
  const openClientWith = async (operations: string) => {
    const token = await cluster.createToken("ada", operations, "--log=docs/9");
    return openClient(url, { getToken: () => token });
  };
  const writer = await openClientWith("append");
  await writer.append("docs/9", "a");
  await writer.putSnapshot("docs/9", 1, "state", { name: "v" });
  const manager = await openClientWith("manage");
  await manager.discardSnapshot("docs/9", { name: "v", at: 1 });
  expect(await manager.fence("docs/9")).toBeGreaterThan(0);
});

test("a quota rejects appends, a rate delays them, and a deletion frees the prefix", async () => {
  const tenants = await openAdmin();
  const token = await cluster.createToken(
    "ada",
    "read,append,manage",
    "--prefix=acme/",
  );
  const client = openClient(url, { getToken: () => token });
  await client.append("acme/1", "a");
  await tenants.setQuota("acme/", { maxLogs: 1, bytesPerSecond: 1000 });
  const states: string[] = [];
  client.addStatusListener(({ state }) => states.push(state));

  await expect(client.append("acme/2", "a")).rejects.toMatchObject({
    code: "quota-exceeded",
  });
  await client.append("acme/1", new Uint8Array(4000));
  await client.append("acme/1", "b");
  expect(states).toEqual([]);
  expect(await tenants.getUsage("acme/")).toMatchObject({
    logCount: 1,
    limits: { maxLogs: 1, maxBytes: null },
  });

  await expect(client.tenants.deletePrefix("acme")).rejects.toMatchObject({
    code: "forbidden",
  });
  await client.tenants.deletePrefix("acme/");
  await client.append("acme/2", "a");
  expect(await client.list("acme/")).toEqual(["acme/2"]);
});
