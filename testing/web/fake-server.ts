import { vi } from "vitest";
import {
  encodeText,
  MessageKind,
  type Message,
} from "../../client/browser/src/messages.js";
import { FakeSocket } from "./fake-socket.js";

const JOINED_CHUNK_BYTES = 9;

/** Answers the WebSockets of the current test like a server whose logs are empty. */
export class FakeServer {
  static readonly CONTROL_EVENT = `data:{"streamNextOffset":"${"0".repeat(16)}_${"0".repeat(16)}","upToDate":true}\n`;
  readonly sockets: FakeSocket[] = [];
  /** Those of all requests so far. */
  readonly targets: string[] = [];
  /** The epoch and the sequence of each producer's request so far. */
  readonly writes: string[] = [];
  /** The id of the server that each socket watches. */
  readonly watches = new Map<FakeSocket, number>();
  private readonly liveReadIds = new Map<FakeSocket, number>();
  private entryCount = 0;
  private readonly instanceId = crypto.randomUUID();
  /** Applies to the answers to later messages. */
  delayMillis = 1;
  handshakeMillis = 1;
  writeStatus = 200;
  running = true;
  ready = true;
  answersRequests = true;
  domainId?: string;

  constructor(public serverId?: number) {}

  /** Replaces the global WebSocket, until `vi.unstubAllGlobals`. */
  static install(urls: string[]): FakeServer[] {
    const servers = new Map(
      urls.map((url, index) => [new URL(url).host, new FakeServer(index + 1)]),
    );
    vi.stubGlobal("WebSocket", function (url: string) {
      return servers.get(new URL(url).host)!.acceptSocket();
    });
    return [...servers.values()];
  }

  countOpenSockets(): number {
    return this.sockets.filter(({ onmessage }) => onmessage).length;
  }

  crash(): void {
    this.running = false;
    this.sockets.forEach((socket) => socket.onclose?.({ code: 1006 }));
  }

  /** Sends an empty entry to the latest live read of each socket. */
  deliverEntry(): void {
    const event = this.encodeDataEvent();
    this.liveReadIds.forEach((requestId, socket) =>
      socket.emitMessage(
        MessageKind.ChunkEnd,
        requestId,
        undefined,
        encodeText(event + FakeServer.CONTROL_EVENT),
      ),
    );
  }

  private encodeDataEvent(): string {
    return `data:[{"number":${++this.entryCount},"timestampMillis":0,"base64":""}]\n`;
  }

  reportSuspicion(serverId?: number): void {
    for (const [socket, watchedId] of this.watches) {
      if (watchedId === serverId) {
        this.watches.delete(socket);
        socket.emitMessage(MessageKind.Suspicion, watchedId);
      }
    }
  }

  acceptSocket(): FakeSocket {
    const socket = new FakeSocket((message) => {
      const { "producer-epoch": epoch, "producer-seq": sequence } =
        message.head ?? {};
      if (epoch) {
        this.writes.push(`${epoch}:${sequence}`);
      }
      setTimeout(() => this.answerMessage(socket, message), this.delayMillis);
    });
    this.sockets.push(socket);
    setTimeout(
      () =>
        this.running
          ? socket.emitMessage(MessageKind.Hello, 0, {
              instanceId: this.instanceId,
              serverId: this.serverId?.toString(),
              domainId: this.domainId,
            })
          : socket.onclose?.({ code: 1006 }),
      this.handshakeMillis,
    );
    return socket;
  }

  private answerMessage(
    socket: FakeSocket,
    { kind, requestId, head }: Message,
  ): void {
    const target = head?.[":path"];
    if (kind === MessageKind.Ping) {
      socket.emitMessage(MessageKind.Ping);
    } else if (kind === MessageKind.Watch) {
      this.watches.set(socket, requestId);
    } else if (head?.["producer-id"] && this.answersRequests) {
      socket.emitMessage(MessageKind.End, requestId, {
        ":status": String(this.writeStatus),
        "gemlog-outcome": this.writeStatus < 300 ? undefined : "rejected",
      });
    } else if (target && this.answersRequests) {
      this.targets.push(target);
      if (target.includes("live=sse")) {
        this.liveReadIds.set(socket, requestId);
      }
      if (target.startsWith("/v1/presence/")) {
        return socket.emitMessage(
          MessageKind.ChunkEnd,
          requestId,
          { ":status": "200" },
          new Uint8Array(JOINED_CHUNK_BYTES),
        );
      }
      const status = target === "/ready" && !this.ready ? "503" : "200";
      socket.emitMessage(
        target.includes("live=sse") ? MessageKind.ChunkEnd : MessageKind.End,
        requestId,
        { ":status": status },
        encodeText(FakeServer.CONTROL_EVENT),
      );
    }
  }
}
