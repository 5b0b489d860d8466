import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import {
  decodeMessage,
  encodeMessage,
  MessageKind,
  type Message,
} from "../../client/browser/src/messages.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { loadEditor } from "./yjs-fixtures.js";

let cluster: Cluster;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--controllers=1");
});

afterAll(() => cluster?.remove());

test("a provider may be destroyed while its standby connection is dialed", async () => {
  const urls = (await cluster.getServers()).map(({ httpUrl }) => httpUrl);
  const onRejection = vi.fn();
  process.on("unhandledRejection", onRejection);
  onTestFinished(() => void process.off("unhandledRejection", onRejection));
  await (await loadEditor(openClient(urls[0]!), "document")).saveText("one");

  for (let count = 0; count < 5; count++) {
    (
      await loadEditor(openClient(urls[0]!, { urls }), "document")
    ).provider.destroy();
  }
  await sleep(1000);

  expect(onRejection).not.toHaveBeenCalled();
});

async function openSocket(url: string) {
  const socket = new WebSocket(`${url}/v1/socket`);
  onTestFinished(() => socket.terminate());
  socket.binaryType = "arraybuffer";
  const messages: Message[] = [];
  socket.on("message", (data: ArrayBuffer) =>
    messages.push(decodeMessage(data)),
  );
  await once(socket, "message");
  return { socket, messages, hello: messages.shift()!.head! };
}

test("the greetings of servers on different hosts name different domains", async () => {
  const servers = await cluster.getServers();
  const sockets = await Promise.all(
    servers.map(({ httpUrl }) => openSocket(httpUrl)),
  );
  expect(sockets.map(({ hello }) => hello.domainId)).toEqual(["1", "2", "3"]);
});

// The view does not change either if the paused server is already suspended, or has no shard.
test("a watch reports a paused server while the view cannot change", async () => {
  const [own, other] = await cluster.getServers();
  const [controller] = await cluster.getControllers();
  const { hello } = await openSocket(own.httpUrl);
  const standby = await openSocket(other.httpUrl);

  await cluster.pauseServer(controller, () =>
    cluster.pauseServer(own, async () => {
      standby.socket.send(
        encodeMessage(MessageKind.Watch, Number(hello.serverId)),
      );
      await pollValue(() => standby.messages[0]).toMatchObject({
        kind: MessageKind.Suspicion,
        requestId: Number(hello.serverId),
      });
    }),
  );
});

test("a server that reaches a watched peer reports a write that waits for its shard", async () => {
  const [own, , member] = await cluster.getServers();
  const [controller] = await cluster.getControllers();
  await cluster.waitUntilHealthy();
  const { socket, messages } = await openSocket(own.httpUrl);
  socket.send(encodeMessage(MessageKind.Watch, 2));

  await cluster.pauseServer(controller, () =>
    cluster.pauseServer(member, async () => {
      socket.send(
        encodeMessage(MessageKind.End, 1, {
          ":method": "PUT",
          ":path": "/v1/stream/stalled",
        }),
      );
      await pollValue(() => {
        socket.send(encodeMessage(MessageKind.Ping, 0));
        return messages.find(({ requestId }) => requestId === 1)?.kind;
      }).toBe(MessageKind.Heartbeat);
    }),
  );
}, 90_000);

test("a server reports a prefix deletion that waits for other servers", async () => {
  const [own, second, third] = await cluster.getServers();
  await cluster.waitUntilHealthy();
  const { socket, messages } = await openSocket(own.httpUrl);

  await cluster.pauseServer(second, () =>
    cluster.pauseServer(third, async () => {
      socket.send(
        encodeMessage(MessageKind.End, 1, {
          ":method": "POST",
          ":path": "/v1/deletion?prefix=acme/",
        }),
      );
      await pollValue(() => messages[0]).toMatchObject({
        kind: MessageKind.Heartbeat,
        requestId: 1,
      });
    }),
  );
}, 90_000);
