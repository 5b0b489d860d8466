import { encodeMessage, MAX_PART_BYTES, MessageKind } from "./messages.js";

const MAX_UNACKNOWLEDGED_BYTES = 256 << 10;
/** After this much of a download without a pong, the pongs are behind that download. */
const MAX_BYTES_BETWEEN_PONGS = 64 << 10;

interface SentPing {
  /** The bytes that were sent between the previous ping and this one. */
  precedingBytes: number;
  onPong?: () => void;
}

/**
 * Sends messages in order, and no faster than pongs acknowledge them. A browser keeps sending what
 * a closed WebSocket has buffered, which on a slow link would starve the next connection.
 */
export class SendWindow {
  private readonly queuedSends = new Set<() => void>();
  private readonly sentPings: SentPing[] = [];
  private bytesSincePing = 0;
  private unacknowledgedBytes = 0;
  private bytesSincePong = 0;

  constructor(private readonly socket: WebSocket) {}

  /** Skips `message` if `isNeeded` returns false at its turn. */
  sendMessage(message: Uint8Array, isNeeded = () => true): void {
    this.queueSend(() => {
      if (isNeeded()) {
        this.writeMessage(message);
      }
    });
  }

  sendPing(onPong: () => void): void {
    this.queueSend(() => this.writePing(onPong));
  }

  handlePong(): void {
    const ping = this.sentPings.shift();
    this.unacknowledgedBytes -= ping?.precedingBytes ?? 0;
    this.bytesSincePong = 0;
    this.runQueuedSends();
    ping?.onPong?.();
  }

  recordDownload(bytes: number): void {
    this.bytesSincePong += this.sentPings.length > 0 ? bytes : 0;
    this.runQueuedSends();
  }

  isUploading(): boolean {
    return this.unacknowledgedBytes >= MAX_PART_BYTES;
  }

  /** Returns how many bytes the server must receive before it can send the next pong. */
  getBytesBeforePing(): number {
    return this.sentPings[0]?.precedingBytes ?? 0;
  }

  private queueSend(send: () => void): void {
    this.queuedSends.add(send);
    this.runQueuedSends();
  }

  private runQueuedSends(): void {
    for (const send of this.queuedSends) {
      const pendingBytes =
        this.bytesSincePong < MAX_BYTES_BETWEEN_PONGS
          ? this.unacknowledgedBytes
          : this.socket.bufferedAmount;
      if (pendingBytes >= MAX_UNACKNOWLEDGED_BYTES) {
        return;
      }
      this.queuedSends.delete(send);
      send();
    }
  }

  private writeMessage(message: Uint8Array): void {
    this.socket.send(message);
    this.unacknowledgedBytes += message.length;
    this.bytesSincePing += message.length;
    if (this.bytesSincePing >= MAX_PART_BYTES) {
      this.writePing();
    }
  }

  private writePing(onPong?: () => void): void {
    this.sentPings.push({ precedingBytes: this.bytesSincePing, onPong });
    this.bytesSincePing = 0;
    this.socket.send(encodeMessage(MessageKind.Ping));
  }
}
