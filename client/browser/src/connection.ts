import { toError } from "./errors.js";
import { HealthMonitor, type MonitoredConnection } from "./health-monitor.js";
import type { HttpRequest, HttpResponse } from "./http-api.js";
import {
  concatenateBytes,
  decodeMessage,
  encodeMessage,
  MAX_PART_BYTES,
  MessageKind,
  type Head,
  type Message,
} from "./messages.js";
import { SendWindow } from "./send-window.js";
import { raceAbort, sleep } from "./timing.js";

/** Identifies the server's cluster and process. */
export interface Hello {
  clusterTag?: string;
  bootstrapId?: string;
  instanceId?: string;
  /** Absent if the server watches no others. */
  serverId?: string;
  /** Equal for the servers of one zone or host. Absent before version 0.4.0. */
  domainId?: string;
  clockMillis?: string;
}

/** Sends a chunk on an open request, and resolves when that has had its turn on the socket. */
export type ChunkSender = (chunk: Uint8Array) => Promise<void>;
export type ChunkHandler = (chunk: Uint8Array, sendChunk: ChunkSender) => void;

interface OpenRequest {
  startMillis: number;
  /** The position after its first message, which any response acknowledges. */
  position?: number;
  hasProgressReport?: boolean;
  head?: Head;
  parts: Uint8Array[];
  onChunk?: ChunkHandler;
  resolve(response?: HttpResponse): void;
}

const MAX_REQUEST_ID = 2 ** 32 - 1;
/** In addition to two round trips. */
const SUSPICION_TIMEOUT_MILLIS = 15;
/** A slow link needs more than the delay of a hedge for more bytes. */
const MAX_PUNCTUAL_BYTES = 4 << 10;

/** One WebSocket, which carries any number of concurrent HTTP requests. */
export class Connection implements MonitoredConnection {
  /** Rejects if the connection closes before the server's greeting. */
  readonly hello: Promise<Hello>;
  readonly closed: Promise<Error>;
  private readonly lifetime = new AbortController();
  /** Aborts when the connection takes no further request. */
  readonly signal = this.lifetime.signal;
  private readonly requests = new Map<number, OpenRequest>();
  private readonly unansweredIds = new Set<number>();
  /** The requests whose response body or chunk has arrived only in part. */
  private readonly downloadingIds = new Set<number>();
  /** The incomplete requests whose body has several parts. */
  private readonly uploadingIds = new Set<number>();
  private readonly sendWindow: SendWindow;
  private readonly monitor: HealthMonitor;
  private resolveHello?: (hello: Hello) => void;
  private clockOffsetMillis = 0;
  private lastRequestId = 0;
  private instanceId?: string;
  private serverId?: number;
  private domainId?: string;
  /** The connection whose server this one's server watches, until it reports a suspicion. */
  private watched?: Connection;
  /** The messages received so far. */
  private inputCount = 0;
  /** Sends a read, which a server that answers pings but is cut off from its cluster leaves unanswered. */
  probeCluster?: () => void;
  /** Without it, silence closes the connection. The signal aborts at its next input, or its end. */
  onSilence?: (reason: string, signal: AbortSignal) => void;
  private silence?: AbortController;

  constructor(
    readonly url: string,
    private readonly socket: WebSocket & { terminate?(): void },
    timeoutFactor: number,
  ) {
    const { signal } = this;
    this.sendWindow = new SendWindow(socket);
    this.monitor = new HealthMonitor(this, timeoutFactor);
    this.hello = raceAbort(
      new Promise((resolve) => (this.resolveHello = resolve)),
      signal,
    );
    this.closed = new Promise(
      (resolve) => (signal.onabort = () => resolve(toError(signal.reason))),
    );
    socket.binaryType = "arraybuffer";
    socket.onclose = ({ code }) =>
      this.close(`the connection closed with code=${code}`);
    socket.onerror = (event) => this.close(describeFailure(event));
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      try {
        this.handleMessage(decodeMessage(data));
      } catch (error) {
        this.close(`a message is invalid: ${toError(error).message}`);
      }
    };
  }

  isOpen(): boolean {
    return !this.lifetime.signal.aborted;
  }

  /**
   * Resolves to undefined if the connection closes, or the server aborts the response. It throws
   * synchronously if it has sent nothing.
   */
  sendRequest(
    request: HttpRequest,
    signal: AbortSignal,
    onChunk?: ChunkHandler,
  ): Promise<HttpResponse | undefined> {
    const requestId = (this.lastRequestId % MAX_REQUEST_ID) + 1;
    this.lastRequestId = requestId;
    const messages = encodeRequest(requestId, request);
    this.unansweredIds.add(requestId);
    if (messages.length > 1) {
      this.uploadingIds.add(requestId);
    }
    this.monitor.resumeQuickTicks();
    const response = new Promise<HttpResponse | undefined>((resolve) =>
      this.requests.set(requestId, {
        startMillis: performance.now(),
        parts: [],
        onChunk,
        resolve,
      }),
    );
    for (const message of messages) {
      this.sendWindow.sendMessage(message, (position) => {
        const openRequest = this.requests.get(requestId);
        if (openRequest) {
          openRequest.position ??= position;
        }
        return openRequest !== undefined;
      });
    }
    return raceAbort(response, signal).finally(() => {
      this.unansweredIds.delete(requestId);
      this.downloadingIds.delete(requestId);
      this.uploadingIds.delete(requestId);
      if (this.requests.delete(requestId) && this.isOpen()) {
        this.sendWindow.sendMessage(
          encodeMessage(MessageKind.Abort, requestId),
        );
      }
      this.closeIfDrained();
    });
  }

  private sendChunk(requestId: number, chunk: Uint8Array): Promise<void> {
    return new Promise((resolve) =>
      this.sendWindow.sendMessage(
        encodeMessage(MessageKind.ChunkEnd, requestId, undefined, chunk),
        () => {
          resolve();
          return true;
        },
      ),
    );
  }

  sendPing(onPong: () => void): void {
    this.sendWindow.sendPing(onPong);
  }

  /** Returns how many bytes may have to cross the link before the next message arrives. */
  getBytesBeforeInput(): number {
    return Math.max(
      this.sendWindow.getBytesBeforePing(),
      this.downloadingIds.size > 0 ? MAX_PART_BYTES : 0,
    );
  }

  /** Returns whether a large body is in transit, which a new connection would send from its start. */
  isTransferring(): boolean {
    return (
      this.downloadingIds.size > 0 ||
      (this.uploadingIds.size > 0 && this.sendWindow.isUploading())
    );
  }

  getRoundTripMillis(): number {
    return this.monitor.getRoundTripMillis();
  }

  sharesServerWith(other: Connection): boolean {
    return this.instanceId === other.instanceId;
  }

  sharesDomainWith(other: Connection): boolean {
    return this.domainId !== undefined && this.domainId === other.domainId;
  }

  supportsWatches(): boolean {
    return this.serverId !== undefined;
  }

  /** Closes `main` if this server suspects its server, and that is silent to this client too. */
  watchServer(main: Connection): void {
    if (
      this.watched !== main &&
      this.supportsWatches() &&
      main.serverId &&
      main.isOpen()
    ) {
      this.watched = main;
      this.sendWindow.sendMessage(
        encodeMessage(MessageKind.Watch, main.serverId),
      );
    }
  }

  /** The cluster also removes a server for a short pause or a slow disk, which need no move. */
  private async testWatchedServer(): Promise<void> {
    const main = this.watched;
    this.watched = undefined;
    if (!main?.isOpen()) {
      return;
    }
    if (!main.isBusy()) {
      const isSilent = main.startSilenceTest();
      await sleep(2 * main.getRoundTripMillis() + SUSPICION_TIMEOUT_MILLIS);
      // A blocked page runs that timer before it receives the first pong, but not the second.
      this.sendPing(() => {
        if (isSilent()) {
          main.close("the server is silent, and another suspects it");
        } else if (main.isOpen()) {
          main.probeCluster?.();
        }
      });
    }
    if (!this.watched) {
      this.watchServer(main);
    }
  }

  reportSilence(reason: string): void {
    if (!this.onSilence || !this.isOpen()) {
      this.close(reason);
    } else if (!this.silence) {
      this.silence = new AbortController();
      this.onSilence(reason, this.silence.signal);
    }
  }

  private endSilence(): void {
    this.silence?.abort();
    this.silence = undefined;
  }

  /** Sends a ping. The result tells whether the connection is open, and has had no input since. */
  startSilenceTest(): () => boolean {
    const { inputCount } = this;
    this.sendPing(() => {});
    return () => this.isOpen() && this.inputCount === inputCount;
  }

  /** Returns whether a ping would not be answered within about a round trip. */
  isBusy(): boolean {
    return (
      !this.isOpen() ||
      this.isTransferring() ||
      this.sendWindow.getBytesInTransit() > MAX_PUNCTUAL_BYTES
    );
  }

  findOldestUnansweredId(): number | undefined {
    const [requestId] = this.unansweredIds;
    return requestId;
  }

  hasProgressReport(requestId = 0): boolean {
    return this.requests.get(requestId)?.hasProgressReport ?? false;
  }

  /** Estimates the cluster's clock. A page's own may be wrong by hours. */
  getClockMillis(): number {
    return performance.now() + this.clockOffsetMillis;
  }

  setClockMillis(clockMillis: number): void {
    this.clockOffsetMillis = clockMillis - performance.now();
  }

  /** Marks the connection as one on which a user is watching a log change. */
  recordActivity(): void {
    this.monitor.recordActivity();
  }

  isActive(): boolean {
    return this.monitor.isActive();
  }

  private handleMessage(message: Message): void {
    this.inputCount++;
    this.monitor.recordInput();
    this.endSilence();
    switch (message.kind) {
      case MessageKind.Hello:
        this.instanceId = message.head?.instanceId;
        this.serverId = Number(message.head?.serverId) || undefined;
        this.domainId = message.head?.domainId;
        this.setClockMillis(Number(message.head?.clockMillis ?? Date.now()));
        this.monitor.start();
        return this.resolveHello?.(message.head ?? {});
      case MessageKind.Ping:
        if (this.isTransferring()) {
          this.monitor.restartResponseTimeout();
        }
        return this.sendWindow.handlePong();
      case MessageKind.Heartbeat:
        // With a request's id, it reports progress. The wait for that request starts again.
        if (this.unansweredIds.has(message.requestId)) {
          if (message.requestId === this.findOldestUnansweredId()) {
            this.monitor.restartResponseTimeout();
          }
          this.unansweredIds.delete(message.requestId);
          this.unansweredIds.add(message.requestId);
          this.requests.get(message.requestId)!.hasProgressReport = true;
        }
        return;
      case MessageKind.Suspicion:
        return void this.testWatchedServer();
      case MessageKind.Draining:
        return this.closeGracefully("the server is stopping");
      default:
        return this.handleResponsePart(message);
    }
  }

  private handleResponsePart({ kind, requestId, head, body }: Message): void {
    const request = this.requests.get(requestId);
    if (!request) {
      return;
    }
    if (this.unansweredIds.delete(requestId)) {
      this.monitor.recordResponse(performance.now() - request.startMillis);
      this.sendWindow.acknowledgeBytes(request.position ?? 0);
    }
    request.head ??= head;
    request.parts.push(body);
    if (kind === MessageKind.Part) {
      this.downloadingIds.add(requestId);
      this.monitor.resumeQuickTicks();
      this.sendWindow.recordDownload(body.length);
      return;
    }
    this.downloadingIds.delete(requestId);
    if (kind === MessageKind.ChunkEnd) {
      request.onChunk?.(concatenateBytes(request.parts.splice(0)), (chunk) =>
        this.sendChunk(requestId, chunk),
      );
    } else {
      this.requests.delete(requestId);
      const { head: headers = {}, parts } = request;
      request.resolve(
        kind === MessageKind.End
          ? {
              status: Number(headers[":status"]),
              headers,
              body: concatenateBytes(parts),
            }
          : undefined,
      );
    }
  }

  private closeIfDrained(): void {
    if (!this.isOpen() && this.unansweredIds.size === 0) {
      this.closeSocket();
    }
  }

  /** The unanswered requests complete here, while the client continues on another connection. */
  closeGracefully(reason: string): void {
    this.endLifetime(reason);
    this.closeIfDrained();
  }

  close(reason: string): void {
    this.endLifetime(reason);
    this.closeSocket();
  }

  private endLifetime(reason: string): void {
    this.lifetime.abort(new Error(`url=${this.url}: ${reason}`));
    this.endSilence();
  }

  private closeSocket(): void {
    if (!this.socket.onmessage) {
      return;
    }
    this.monitor.stop();
    this.socket.onmessage = null;
    // In Node.js, a closing handshake with a paused server would keep the process running.
    if (this.socket.terminate) {
      this.socket.terminate();
    } else {
      this.socket.close();
    }
    this.requests.forEach((request) => request.resolve());
  }
}

export function encodeRequest(
  requestId: number,
  { method, target, headers, body = new Uint8Array() }: HttpRequest,
): Uint8Array[] {
  const partCount = Math.max(1, Math.ceil(body.length / MAX_PART_BYTES));
  const head = {
    ":method": method,
    ":path": target,
    "content-length": partCount > 1 ? String(body.length) : undefined,
    ...headers,
  };
  return Array.from({ length: partCount }, (_, index) =>
    encodeMessage(
      index < partCount - 1 ? MessageKind.Part : MessageKind.End,
      requestId,
      index === 0 ? head : undefined,
      body.subarray(index * MAX_PART_BYTES, (index + 1) * MAX_PART_BYTES),
    ),
  );
}

/** A browser hides from the page why a WebSocket failed. */
function describeFailure(event: Event & { message?: string }): string {
  const origin =
    typeof location === "undefined"
      ? ""
      : `its cors-origins lacks ${location.origin}, `;
  return (
    event.message ||
    `the server is unreachable, ${origin}or a proxy does not forward WebSockets`
  );
}
