import {
  decodeMessage,
  encodeMessage,
  MessageKind,
  type Message,
} from "../../client/browser/src/messages.js";

/** A WebSocket whose server is the test. */
export class FakeSocket {
  onmessage: ((event: { data: ArrayBufferLike }) => void) | null = null;
  onclose?: (event: { code: number }) => void;
  sentBodyBytes = 0;
  pingCount = 0;
  bufferedAmount = 0;
  private readonly undeliveredMessages: Message[] = [];

  constructor(private readonly onSend?: (message: Message) => void) {}

  send(bytes: Uint8Array<ArrayBuffer>): void {
    const message = decodeMessage(bytes.buffer);
    this.sentBodyBytes += message.body.length;
    this.pingCount += message.kind === MessageKind.Ping ? 1 : 0;
    this.bufferedAmount += bytes.length;
    this.undeliveredMessages.push(message);
    this.onSend?.(message);
  }

  close(): void {}

  emitMessage(...parameters: Parameters<typeof encodeMessage>): void {
    this.onmessage?.({ data: encodeMessage(...parameters).buffer });
  }

  /** Delivers up to `partCount` parts of bodies, and answers the pings that precede the next. */
  deliverParts(partCount: number): void {
    while (this.undeliveredMessages.length > 0) {
      const [{ kind, body }] = this.undeliveredMessages;
      if (body.length > 0 && partCount-- === 0) {
        return;
      }
      this.undeliveredMessages.shift();
      if (kind === MessageKind.Ping) {
        this.emitMessage(MessageKind.Ping);
      }
    }
  }
}
