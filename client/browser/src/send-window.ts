import { encodeMessage, MAX_PART_BYTES, MessageKind } from "./messages.js";

const MAX_UNACKNOWLEDGED_BYTES = 256 << 10;
/** After this much of a download without a pong, the pongs are behind that download. */
const MAX_BYTES_BETWEEN_PONGS = 64 << 10;
/** Far below the server's minimum rate, because a retransmission stalls a slow link for seconds. */
export const MIN_TRANSFER_BYTES_PER_MILLI = 4;

interface SentPing {
  /** The bytes that were sent before this ping. */
  position: number;
  bytesInTransit: number;
  onPong?: () => void;
}

/**
 * Sends messages in order, and no faster than pongs and responses acknowledge them. A browser keeps sending what
 * a closed WebSocket has buffered, which on a slow link would starve the next connection.
 */
export class SendWindow {
  private readonly queuedSends = new Set<() => void>();
  private readonly sentPings: SentPing[] = [];
  private sentBytes = 0;
  private acknowledgedBytes = 0;
  private bytesSincePong = 0;
  /** When the slowest link will have carried the sent bytes. */
  private drainedMillis = 0;

  constructor(private readonly socket: WebSocket) {}

  /** At the turn of `message`, `onTurn` gets the position after it, and may return false to skip it. */
  sendMessage(
    message: Uint8Array,
    onTurn?: (position: number) => boolean,
  ): void {
    this.queueSend(() => {
      if (onTurn?.(this.sentBytes + message.length) ?? true) {
        this.writeMessage(message);
      }
    });
  }

  sendPing(onPong: () => void): void {
    this.queueSend(() => this.writePing(onPong));
  }

  handlePong(): void {
    const ping = this.sentPings.shift();
    this.bytesSincePong = 0;
    this.acknowledgeBytes(ping?.position ?? 0);
    this.runQueuedSends();
    ping?.onPong?.();
  }

  /** Records that the server has received everything before `position`. */
  acknowledgeBytes(position: number): void {
    this.acknowledgedBytes = Math.max(this.acknowledgedBytes, position);
  }

  recordDownload(bytes: number): void {
    this.bytesSincePong += this.sentPings.length > 0 ? bytes : 0;
    this.runQueuedSends();
  }

  /** Nothing acknowledges the chunks of an open request, so their age must show that they have arrived. */
  getBytesInTransit(): number {
    return Math.min(
      this.getUnacknowledgedBytes(),
      Math.max(0, this.drainedMillis - performance.now()) *
        MIN_TRANSFER_BYTES_PER_MILLI,
    );
  }

  private getUnacknowledgedBytes(): number {
    return this.sentBytes - this.acknowledgedBytes;
  }

  isUploading(): boolean {
    return this.getUnacknowledgedBytes() >= MAX_PART_BYTES;
  }

  /** Returns how many bytes the server must receive before it can send the next pong. */
  getBytesBeforePing(): number {
    const { position = 0, bytesInTransit = 0 } = this.sentPings[0] ?? {};
    return Math.max(
      0,
      Math.min(position - this.acknowledgedBytes, bytesInTransit),
    );
  }

  private queueSend(send: () => void): void {
    this.queuedSends.add(send);
    this.runQueuedSends();
  }

  private runQueuedSends(): void {
    for (const send of this.queuedSends) {
      const pendingBytes =
        this.bytesSincePong < MAX_BYTES_BETWEEN_PONGS
          ? this.getUnacknowledgedBytes()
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
    this.drainedMillis =
      performance.now() +
      (this.getBytesInTransit() + message.length) /
        MIN_TRANSFER_BYTES_PER_MILLI;
    this.sentBytes += message.length;
    const coveredBytes = Math.max(
      this.acknowledgedBytes,
      this.sentPings.at(-1)?.position ?? 0,
    );
    if (this.sentBytes - coveredBytes >= MAX_PART_BYTES) {
      this.writePing();
    }
  }

  private writePing(onPong?: () => void): void {
    this.sentPings.push({
      position: this.sentBytes,
      bytesInTransit: this.getBytesInTransit(),
      onPong,
    });
    this.socket.send(encodeMessage(MessageKind.Ping));
  }
}
