import type { GemlogClient, PresenceChange } from "@gemlog/client";
import { once } from "node:events";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { Awareness, encodeAwarenessUpdate } from "y-protocols/awareness";
import * as Y from "yjs";
import {
  decodeMessage,
  decodeText,
  encodeMessage,
  MessageKind,
} from "../../client/browser/src/messages.js";
import {
  decodeFrame,
  encodeAcknowledgment,
  encodeValue,
  ServerChunk,
  type PresenceFrame,
} from "../../client/browser/src/presence-chunks.js";
import { PresencePeers } from "../../client/browser/src/presence-peers.js";
import { sleep } from "../../client/browser/src/timing.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";
import { loadEditor, openEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

let cluster: Cluster;
let urls: string[];
const tokens = { ada: "", bob: "", viewer: "", manager: "" };

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start({}, "--secure");
  urls = (await cluster.getServers()).map((server) => server.httpUrl);
  const createToken = (subject: string, operations: string) =>
    cluster.createToken(subject, operations, "--prefix=notes/");
  [tokens.ada, tokens.bob, tokens.viewer, tokens.manager] = await Promise.all([
    createToken("ada", "read,append"),
    createToken("bob", "read,append"),
    createToken("viewer", "read"),
    createToken("manager", "read,append,manage"),
  ]);
});

afterAll(() => cluster?.remove());

type User = keyof typeof tokens;

function connectAs(user: User, ...serverUrls: string[]): GemlogClient {
  return openClient(urls[0], {
    urls: serverUrls.length > 0 ? serverUrls : urls,
    getToken: () => tokens[user],
  });
}

const authorize = (user: User) => ({ authorization: `Bearer ${tokens[user]}` });

/** Records each change as `subject=value`, or as `-subject`. */
function joinPresence(client: GemlogClient, log: string, value?: string) {
  const events: string[] = [];
  const errors: Error[] = [];
  const formatChange = ({ subject, value }: PresenceChange) =>
    value ? `${subject}=${decodeText(value)}` : `-${subject}`;
  const presence = client.presence(log, {
    onChange: (changes) => events.push(...changes.map(formatChange)),
    onRefusal: (error) => errors.push(error),
    onError: (error) => errors.push(error),
  });
  presence.setValue(value ?? null);
  return { presence, events, errors };
}

/** Joins through a socket that sends only what the test tells it to. */
async function joinOnRawSocket(
  url: string,
  log: string,
  epoch = 1,
  secret = "0123456789abcdef",
  text = `epoch ${epoch}`,
) {
  const socket = new WebSocket(`${url}/v1/socket`);
  onTestFinished(() => socket.terminate());
  socket.binaryType = "arraybuffer";
  await once(socket, "message");
  const received = { text: "", ended: false };
  socket.on("message", (data: ArrayBuffer) => {
    const { kind, requestId, body } = decodeMessage(data);
    received.text += Buffer.from(body).toString("latin1");
    received.ended ||= requestId === 1 && kind === MessageKind.End;
  });
  const head = {
    ":method": "POST",
    ":path": `/v1/presence/${log}`,
    ...authorize("ada"),
    "gemlog-presence-secret": secret,
    "gemlog-presence-epoch": String(epoch),
  };
  const value = encodeValue(Buffer.from(text));
  socket.send(encodeMessage(MessageKind.End, 1, head, value));
  const sendChunk = (chunk: Uint8Array) =>
    socket.send(encodeMessage(MessageKind.ChunkEnd, 1, undefined, chunk));
  return { socket, received, sendChunk };
}

function listNames({ awareness }: { awareness: Awareness }): string[] {
  return [...awareness.getStates().values()]
    .map(({ name }) => String(name))
    .sort();
}

async function openNamedEditor(user: User, log: string, name: string = user) {
  const editor = await loadEditor(connectAs(user), log);
  editor.provider.awareness.setLocalStateField("name", name);
  return editor;
}

test("readers on different servers see each other with their subjects, and nothing is stored", async () => {
  const log = "notes/room/1";
  const ada = joinPresence(connectAs("ada", urls[0]), log, "first");
  const viewer = joinPresence(connectAs("viewer", urls[1]), log, "here");
  await pollValue(() => viewer.events).toEqual(["ada=first"]);
  ada.presence.setValue("second");
  await pollValue(() => viewer.events).toContain("ada=second");
  const newcomer = joinPresence(connectAs("bob", urls[2]), log);
  await pollValue(() => newcomer.events.sort()).toEqual([
    "ada=second",
    "viewer=here",
  ]);
  expect(
    newcomer.presence.getStates().get(ada.presence.connectionId!),
  ).toMatchObject({ subject: "ada" });
  await pollValue(() => ada.events).toEqual(["viewer=here"]);
  ada.presence.close();
  await pollValue(() => viewer.events.at(-1)).toBe("-ada");
  expect(ada.events).toEqual(["viewer=here"]);
  expect(await connectAs("ada").list("notes/room/")).toEqual([]);
});

test("a log without permission, an oversized value and plain HTTP are refused", async () => {
  const client = connectAs("viewer");
  const denied = joinPresence(client, "secret", "here");
  await pollValue(() => denied.errors).toMatchObject([{ code: "forbidden" }]);
  const { presence } = joinPresence(client, "notes/limits");
  expect(() => presence.setValue(new Uint8Array(4097))).toThrow(
    "bytes=4097 exceeds the limit of 4096",
  );
  const raw = await joinOnRawSocket(urls[0], "notes/limits");
  raw.sendChunk(encodeValue(new Uint8Array(4097)));
  await pollValue(() => raw.received.text).toContain("4097 exceeds the limit");
  const response = await fetch(`${urls[0]}/v1/presence/notes/limits`, {
    method: "POST",
    headers: authorize("viewer"),
  });
  expect(await response.text()).toContain("WebSocket");
});

test("a presence ends with its token", async () => {
  const token = await cluster.createToken(
    "brief",
    "read",
    "--prefix=notes/",
    "--lifetime=8s",
  );
  const watcher = joinPresence(connectAs("ada"), "notes/expiry");
  const brief = joinPresence(
    openClient(urls[0], { getToken: () => token }),
    "notes/expiry",
    "here",
  );
  await pollValue(() => brief.errors).toMatchObject([{ code: "unauthorized" }]);
  await pollValue(() => watcher.presence.getStates().size).toBe(0);
});

test("a second socket replaces the first, and a lost socket leaves no state", async () => {
  const watcher = joinPresence(connectAs("bob", urls[2]), "notes/move");
  const first = await joinOnRawSocket(urls[0], "notes/move", 1);
  await pollValue(() => watcher.events).toEqual(["ada=epoch 1"]);
  const second = await joinOnRawSocket(urls[1], "notes/move", 2);
  await pollValue(() => first.received.ended).toBe(true);
  second.socket.terminate();
  await pollValue(() => watcher.events).toEqual([
    "ada=epoch 1",
    "ada=epoch 2",
    "-ada",
  ]);
});

test("a listing from a lagging server does not bring back an earlier value", async () => {
  const { presence } = joinPresence(connectAs("bob"), "notes/lag", "earlier");
  const { socket } = await joinOnRawSocket(urls[0], "notes/lag");
  const frames = new Map<string, PresenceFrame>();
  socket.on("message", (data: ArrayBuffer) => {
    const { body } = decodeMessage(data);
    if (body[0] === ServerChunk.Frame) {
      for (const change of decodeFrame(body.subarray(1)).changes) {
        const flags = { startsListing: true, endsListing: true };
        frames.set(decodeText(change.value!), { ...flags, changes: [change] });
      }
    }
  });
  await pollValue(() => frames.has("earlier")).toBe(true);
  presence.setValue("later");
  await pollValue(() => frames.has("later")).toBe(true);
  const texts: string[] = [];
  const peers = new PresencePeers((changes) =>
    texts.push(...changes.map(({ value }) => decodeText(value!))),
  );

  peers.applyFrame(frames.get("later")!, undefined);
  peers.applyFrame(frames.get("earlier")!, undefined);

  expect(texts).toEqual(["later"]);
  await sleep(4000); // The grace period of a listing is 3 s.
  expect(texts).toEqual(["later"]);
});

test("a gateway forwards a later epoch of an equal value", async () => {
  const log = "notes/order";
  const watcher = await joinOnRawSocket(urls[0], log, 1, "fedcba9876543210");
  const orders: string[] = [];
  watcher.socket.on("message", (data: ArrayBuffer) => {
    const { body } = decodeMessage(data);
    if (body[0] === ServerChunk.Frame) {
      decodeFrame(body.subarray(1)).changes.forEach(({ epoch, value }) =>
        orders.push(`${epoch}: ${value && decodeText(value)}`),
      );
    }
  });
  await joinOnRawSocket(urls[1], log, 7);
  await pollValue(() => orders).toContain("7: epoch 7");

  await joinOnRawSocket(urls[2], log, 8, undefined, "epoch 7");

  await pollValue(() => orders).toContain("8: epoch 7");
});

test("a tab that acknowledges nothing gets one window, and later only the latest value", async () => {
  const slow = await joinOnRawSocket(urls[0], "notes/slow");
  const quick = joinPresence(connectAs("viewer", urls[0]), "notes/slow");
  await pollValue(() => quick.events).toContain("ada=epoch 1");
  const { presence } = joinPresence(connectAs("bob", urls[1]), "notes/slow");
  for (let step = 0; step < 30; step++) {
    const value = `<${step}>`.padEnd(4000);
    presence.setValue(value);
    await expect
      .poll(() => quick.events.at(-1), { interval: 10, timeout: 60_000 })
      .toBe(`bob=${value}`);
  }
  expect(slow.received.text.length).toBeLessThan(56 << 10);
  slow.sendChunk(encodeAcknowledgment(slow.received.text.length));
  await pollValue(() => slow.received.text).toContain("<29>");
  expect(slow.received.text).not.toContain("<28>");
});

test("awareness shows a viewer, stores nothing, and outlasts the timeout of y-protocols", async () => {
  const log = "notes/aware";
  const ada = await openNamedEditor("ada", log);
  const viewer = await openNamedEditor("viewer", log);
  await pollValue(() => listNames(ada.provider)).toEqual(["ada", "viewer"]);
  expect(ada.provider.findSubject(viewer.doc.clientID)).toBe("viewer");
  const changes: string[] = [];
  connectAs("bob").presence(
    { log, awareness: "default" },
    { onChange: (list) => changes.push(...list.map(({ subject }) => subject)) },
  );
  await pollValue(() => changes.length).toBe(2);
  vi.useFakeTimers({ toFake: ["Date"], now: Date.now() + 60_000 });
  await sleep(3500).finally(() => vi.useRealTimers()); // y-protocols checks every 3 s.
  expect(listNames(ada.provider)).toEqual(["ada", "viewer"]);
  expect(changes).toHaveLength(2);
  expect(await ada.provider.client.list(log)).toEqual([]);
});

test("a recreated provider of a document has its new name", async () => {
  const watcher = await openNamedEditor("bob", "notes/renamed");
  const { provider, doc } = await openNamedEditor("ada", "notes/renamed");
  for (let step = 0; step < 5; step++) {
    provider.awareness.setLocalStateField("name", `old ${step}`);
  }
  await pollValue(() => listNames(watcher.provider)).toContain("old 4");
  provider.destroy();
  const next = openEditor(connectAs("ada"), "notes/renamed", {}, doc).provider;
  next.awareness.setLocalStateField("name", "new");
  await pollValue(() => [listNames(watcher.provider), listNames(next)]).toEqual(
    [
      ["bob", "new"],
      ["bob", "new"],
    ],
  );
});

test("another subject's claim to a clientID changes nothing of its owner's state", async () => {
  const log = "notes/claimed";
  const ada = await openNamedEditor("ada", log);
  const bob = await openNamedEditor("bob", log);
  await pollValue(() => listNames(bob.provider)).toEqual(["ada", "bob"]);
  const doc = new Y.Doc();
  onTestFinished(() => doc.destroy());
  doc.clientID = ada.doc.clientID;
  const claim = new Awareness(doc);
  claim.setLocalState({ name: "claim" });
  const presence = connectAs("viewer").presence({ log, awareness: "default" });
  presence.setValue(encodeAwarenessUpdate(claim, [doc.clientID]));
  await pollValue(() => listNames(bob.provider)).toEqual([
    "ada",
    "bob",
    "claim",
  ]);
  presence.close();
  await pollValue(() => listNames(bob.provider)).toEqual(["ada", "bob"]);
  expect(bob.provider.findSubject(ada.doc.clientID)).toBe("ada");
  expect(listNames(ada.provider)).toEqual(["ada", "bob"]);
});

test("a stock provider and two of our own see each other, also after its log has expired", async () => {
  const log = "notes/docs/mixed";
  const ada = await openNamedEditor("ada", log);
  const bob = await openNamedEditor("bob", log);
  const stock = await connectProvider(urls[0], "mixed", authorize("manager"));
  stock.awareness.setLocalState({ name: "stock" });
  const listAll = () => [ada.provider, bob.provider, stock].map(listNames);
  await pollValue(listAll).toEqual(Array(3).fill(["ada", "bob", "stock"]));

  await ada.provider.client.append({ log, awareness: "default" }, "");
  const manager = connectAs("manager");
  await manager.delete(`${log}/.awareness/default`); // As when it expires.
  stock.awareness.setLocalState({ name: "renamed" });
  await pollValue(() => listNames(ada.provider)).toContain("renamed");
  expect(ada.errors).toEqual([]);

  bob.provider.destroy();
  await pollValue(() => [ada.provider, stock].map(listNames)).toEqual(
    Array(2).fill(["ada", "renamed"]),
  );
});

test("an awareness log needs its document, and is deleted with it", async () => {
  const url = `${urls[0]}/v1/stream/notes/gone`;
  const sendRequest = async (method: string, query = "") =>
    (await fetch(url + query, { method, headers: authorize("manager") }))
      .status;
  expect(await sendRequest("PUT", "?awareness=default")).toBe(404);
  expect(await sendRequest("PUT")).toBe(201);
  expect(await sendRequest("PUT", "?awareness=default")).toBe(201);
  expect(await sendRequest("DELETE")).toBe(204);
  await pollValue(() => connectAs("manager").list("notes/gone")).toEqual([]);
});

test("nobody disappears when the primary, which is also a tab's server, is killed", async () => {
  const log = "notes/failover";
  vi.stubEnv("GEMLOG_CA_FILE", `${cluster.directory}/credentials/ca.pem`);
  vi.stubEnv("GEMLOG_TOKEN", await cluster.createToken("operator", "admin"));
  const primary = await cluster.findPrimary(log);
  const otherUrls = urls.filter((url) => url !== primary.httpUrl);
  let client: GemlogClient;
  do {
    client = connectAs("ada");
    await pollValue(() => client.getStatus().state).toBe("connected");
  } while (client.getStatus().url !== primary.httpUrl);
  const ada = joinPresence(client, log, "before");
  const bob = joinPresence(connectAs("bob", otherUrls[0]), log, "here");
  const lost = joinPresence(connectAs("viewer", primary.httpUrl), log, "here");
  await pollValue(() =>
    [ada, bob, lost].map(({ events }) => events.length),
  ).toEqual([2, 2, 2]);

  await cluster.stopServer(primary, "SIGKILL");
  ada.presence.setValue("after");

  await pollValue(() => bob.events.slice(2).sort()).toEqual([
    "-viewer",
    "ada=after",
  ]);
  await pollValue(() => ada.events.slice(2)).toEqual(["-viewer"]);
  await pollValue(() => lost.presence.getStates().size).toBe(0);
});

test("presence ends at a server that may have missed a revocation", async () => {
  const servers = await cluster.getServers();
  for (const stopped of servers.filter(({ pid }) => !pid)) {
    await cluster.startNode(stopped.id);
  }
  const server = servers.find(({ pid }) => pid)!;
  const { received } = await joinOnRawSocket(server.httpUrl, "notes/lease");
  await pollValue(() => received.text.length).toBeGreaterThan(0);

  await cluster.isolateServer(server, () =>
    pollValue(() => received.ended).toBe(true),
  );
});
