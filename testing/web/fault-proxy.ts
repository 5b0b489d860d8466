import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { WebSocket, WebSocketServer } from "ws";
import {
  decodeMessage,
  encodeMessage,
  encodeText,
  MessageKind,
  type Head,
} from "../../client/browser/src/messages.js";

/** `hold-request` delays the request until {@link FaultProxy.releaseRequests}, as a paused server does. */
export type Fault =
  | "drop-request"
  | "drop-response"
  | "hold-request"
  | { status: number; code: string };

/** Matches a request that appends entries. */
export const isAppend = (head: Head) => Number(head["producer-seq"]) > 0;

function replaceHeaders(message: ArrayBuffer, headers: Head): Uint8Array {
  const { kind, requestId, head, body } = decodeMessage(message);
  return encodeMessage(kind, requestId, { ...head, ...headers }, body);
}

/** Forwards the WebSockets of clients to one server, and injects faults into single requests. */
export class FaultProxy {
  injectedCount = 0;
  /** Removed from each request, as by an earlier release of the client. */
  omittedHeader?: string;
  /** Added to the clock in the server's greeting. */
  clockLeadMillis = 0;
  private readonly rules: { fault: Fault; matches(head: Head): boolean }[] = [];
  private readonly heldRequests: (ArrayBuffer | Uint8Array)[] = [];
  private readonly server = new WebSocketServer({
    host: "127.0.0.1",
    port: 0,
    verifyClient: () => this.online,
  });
  private online = true;

  private constructor(private readonly serverUrl: string) {
    this.server.on("connection", (client) => this.forwardConnection(client));
  }

  static async start(serverUrl: string): Promise<FaultProxy> {
    const proxy = new FaultProxy(serverUrl);
    await once(proxy.server, "listening");
    return proxy;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** Applies `fault` to the next request that `matches`. */
  injectFault(fault: Fault, matches = isAppend): void {
    this.rules.push({ fault, matches });
  }

  /** Keeps the open connections. */
  refuseConnections(): void {
    this.online = false;
  }

  setOnline(online: boolean): void {
    this.online = online;
    if (!online) {
      this.server.clients.forEach((client) => client.terminate());
    }
  }

  /** Sends the held requests to the server, and waits for their responses. */
  async releaseRequests(): Promise<void> {
    const upstream = this.connectUpstream();
    await once(upstream, "message");
    for (const request of this.heldRequests.splice(0)) {
      upstream.send(request);
      await once(upstream, "message");
    }
    upstream.terminate();
  }

  stop(): void {
    this.setOnline(false);
    this.server.close();
  }

  private connectUpstream(): WebSocket {
    return new WebSocket(`${this.serverUrl}/v1/socket`);
  }

  private forwardConnection(client: WebSocket): void {
    const upstream = this.connectUpstream();
    for (const [socket, peer] of [
      [client, upstream],
      [upstream, client],
    ]) {
      socket.binaryType = "arraybuffer";
      socket.on("close", () => peer.terminate());
      socket.on("error", () => peer.terminate());
    }
    const faults = new Map<number, Fault | undefined>();
    client.on("message", (original: ArrayBuffer) => {
      const { requestId, head } = decodeMessage(original);
      const data =
        head && this.omittedHeader
          ? replaceHeaders(original, { [this.omittedHeader]: undefined })
          : original;
      const fault = head && this.takeFault(head);
      if (fault) {
        faults.set(requestId, fault);
      }
      if (fault === "hold-request") {
        this.heldRequests.push(data);
      } else if (typeof fault === "object") {
        const responseHead = {
          ":status": String(fault.status),
          "gemlog-outcome": "rejected",
        };
        const body = encodeText(
          JSON.stringify({ code: fault.code, message: "injected" }),
        );
        client.send(
          encodeMessage(MessageKind.End, requestId, responseHead, body),
        );
      } else if (fault !== "drop-request") {
        upstream.send(data);
      }
    });
    upstream.on("message", (data: ArrayBuffer) => {
      const { kind, requestId, head } = decodeMessage(data);
      if (kind === MessageKind.Hello) {
        const clockMillis = Number(head!.clockMillis) + this.clockLeadMillis;
        client.send(replaceHeaders(data, { clockMillis: String(clockMillis) }));
      } else if (faults.get(requestId) !== "drop-response") {
        client.send(data);
      }
    });
  }

  private takeFault(head: Head): Fault | undefined {
    const index = this.rules.findIndex((rule) => rule.matches(head));
    if (index < 0) {
      return undefined;
    }
    this.injectedCount++;
    return this.rules.splice(index, 1)[0].fault;
  }
}
