import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import {
  decodeMessage,
  encodeMessage,
  MessageKind,
} from "../../client/browser/src/messages.js";
import { openClient } from "./client-fixtures.js";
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
  const receiveMessage = async () =>
    decodeMessage((await once(socket, "message"))[0]);
  return { socket, receiveMessage, hello: (await receiveMessage()).head! };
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
      expect(await standby.receiveMessage()).toMatchObject({
        kind: MessageKind.Suspicion,
        requestId: Number(hello.serverId),
      });
    }),
  );
});
