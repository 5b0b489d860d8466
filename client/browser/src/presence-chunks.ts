/** The chunks of a presence request, which docs/presence.md specifies. */

import { concatenateBytes, decodeText } from "./messages.js";
import type { PresenceChange } from "./types.js";

enum ClientChunk {
  SetValue,
  ClearValue,
  Acknowledge,
}

export enum ServerChunk {
  Joined,
  Frame,
  Refusal,
}

/** The epoch and then the sequence order the changes of one connection. */
export interface OrderedChange extends PresenceChange {
  epoch: number;
  sequence: number;
}

export interface PresenceFrame {
  /** Whether this and the next frames list every state. */
  startsListing: boolean;
  endsListing: boolean;
  changes: OrderedChange[];
}

const CONNECTION_ID_BYTES = 8;

export function encodeValue(value: Uint8Array | undefined): Uint8Array {
  return value
    ? concatenateBytes([Uint8Array.of(ClientChunk.SetValue), value])
    : Uint8Array.of(ClientChunk.ClearValue);
}

export function encodeAcknowledgment(bytes: number): Uint8Array {
  const chunk = new DataView(new ArrayBuffer(5));
  chunk.setUint8(0, ClientChunk.Acknowledge);
  chunk.setUint32(1, bytes);
  return new Uint8Array(chunk.buffer);
}

export function formatHex(bytes: Uint8Array): string {
  return bytes.reduce(
    (text, byte) => text + byte.toString(16).padStart(2, "0"),
    "",
  );
}

/** `body` is a chunk without its type. */
export function decodeFrame(body: Uint8Array): PresenceFrame {
  let offset = 0;
  const readBytes = (length: number) => {
    if (offset + length > body.length) {
      throw new Error(`a presence frame of bytes=${body.length} is truncated`);
    }
    return body.subarray(offset, (offset += length));
  };
  const readNumber = () => {
    for (let value = 0, factor = 1; ; factor *= 0x80) {
      const byte = readBytes(1)[0]!;
      value += (byte & 0x7f) * factor;
      if (byte < 0x80) {
        return value;
      }
    }
  };
  const frame = {
    startsListing: readNumber() === 1,
    endsListing: readNumber() === 1,
    changes: Array.from({ length: readNumber() }, () => {
      const connectionId = formatHex(readBytes(CONNECTION_ID_BYTES));
      const epoch = readNumber();
      const subject = decodeText(readBytes(readNumber()));
      // A copy, so that one value does not retain its whole frame.
      const value =
        readNumber() === 1 ? readBytes(readNumber()).slice() : undefined;
      return { connectionId, subject, value, epoch, sequence: 0 };
    }),
  };
  // A server of release 0.3.0 sends no sequences.
  if (offset < body.length) {
    frame.changes.forEach((change) => (change.sequence = readNumber()));
  }
  return frame;
}
