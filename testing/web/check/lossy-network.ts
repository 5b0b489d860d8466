import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import * as prng from "lib0/prng";
import { WebSocket, WebSocketServer } from "ws";
import {
  decodeMessage,
  MessageKind,
} from "../../../client/browser/src/messages.js";

/** A `late-request` arrives on a connection of its own, even after its sender's has closed. */
const FAULTS = [
  "drop-request",
  "drop-response",
  "delay-request",
  "delay-response",
  "late-request",
  "disconnect",
] as const;

const FAULT_PROBABILITY = { write: 0.02, read: 0.004 };
const MAX_DELAY_MILLIS = 1500;

interface RequestFault {
  kind: (typeof FAULTS)[number];
  delayMillis: number;
  lateMessages: ArrayBuffer[];
}

/** WebSocket proxies that inject random faults. The messages of one request or response keep their order. */
export class LossyNetwork {
  /** The kind of each injected fault. */
  readonly faults: string[] = [];
  unauthorizedCount = 0;
  private readonly proxies: WebSocketServer[] = [];
  private healed = false;

  constructor(private readonly random: prng.PRNG) {}

  /** Returns the URL of a new proxy for `serverUrl`. */
  async startProxy(serverUrl: string): Promise<string> {
    const proxy = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    this.proxies.push(proxy);
    proxy.on("connection", (client) =>
      this.relayMessages(client, `${serverUrl}/v1/socket`),
    );
    await once(proxy, "listening");
    return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  }

  /** Resolves once the last delayed message has left. */
  async stopFaults(): Promise<void> {
    this.healed = true;
    await sleep(MAX_DELAY_MILLIS);
  }

  close(): void {
    for (const proxy of this.proxies) {
      proxy.clients.forEach((client) => client.terminate());
      proxy.close();
    }
  }

  private relayMessages(client: WebSocket, socketUrl: string): void {
    const server = new WebSocket(socketUrl);
    const disconnect = () =>
      [client, server].forEach((socket) => socket.terminate());
    for (const socket of [client, server]) {
      socket.on("close", disconnect).on("error", disconnect).binaryType =
        "arraybuffer";
    }
    const faultsByRequest = new Map<number, RequestFault>();
    client.on("message", (data: ArrayBuffer) => {
      const { kind, requestId, head } = decodeMessage(data);
      const newFault = head && this.drawFault(head[":method"]);
      if (newFault) {
        faultsByRequest.set(requestId, newFault);
        // Without a disconnection, the client must notice the fault by itself.
        if (newFault.kind === "disconnect" || prng.bool(this.random)) {
          setTimeout(
            disconnect,
            prng.real53(this.random) * newFault.delayMillis,
          );
        }
      }
      const fault = faultsByRequest.get(requestId);
      if (fault?.kind !== "late-request") {
        return forwardMessage(data, server, "request", fault);
      }
      if (kind !== MessageKind.Abort) {
        fault.lateMessages.push(data);
      }
      if (kind === MessageKind.End) {
        setTimeout(
          sendRequest,
          fault.delayMillis,
          socketUrl,
          fault.lateMessages,
        );
      }
    });
    server.on("message", (data: ArrayBuffer) => {
      const { requestId, head } = decodeMessage(data);
      this.unauthorizedCount += Number(head?.[":status"] === "401");
      forwardMessage(data, client, "response", faultsByRequest.get(requestId));
    });
  }

  private drawFault(method?: string): RequestFault | undefined {
    const probability = FAULT_PROBABILITY[method === "POST" ? "write" : "read"];
    if (this.healed || prng.real53(this.random) >= probability) {
      return undefined;
    }
    const kind = prng.oneOf(this.random, [...FAULTS]);
    this.faults.push(kind);
    const delayMillis = Math.ceil(
      prng.real53(this.random) ** 2 * MAX_DELAY_MILLIS,
    );
    return { kind, delayMillis, lateMessages: [] };
  }
}

function forwardMessage(
  data: ArrayBuffer,
  receiver: WebSocket,
  direction: "request" | "response",
  fault?: RequestFault,
): void {
  if (fault?.kind === `delay-${direction}`) {
    setTimeout(() => receiver.send(data), fault.delayMillis);
  } else if (fault?.kind !== `drop-${direction}`) {
    receiver.send(data);
  }
}

function sendRequest(socketUrl: string, messages: ArrayBuffer[]): void {
  const socket = new WebSocket(socketUrl);
  socket.on("error", () => socket.terminate());
  socket.once("message", () => {
    messages.forEach((message) => socket.send(message));
    socket.once("message", () => socket.terminate());
  });
}
