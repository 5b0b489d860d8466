/** The messages of `/v1/socket`, which docs/http.md specifies. */

import { RejectedError } from "./errors.js";

export enum MessageKind {
  Part,
  End,
  ChunkEnd,
  Abort,
  Ping,
  Hello,
  Draining,
  Heartbeat,
  Watch,
  Suspicion,
}

/** Headers, with the pseudo-headers `:method` and `:path`, or `:status`. */
export type Head = Record<string, string | undefined>;

export interface Message {
  kind: MessageKind;
  requestId: number;
  head?: Head;
  body: Uint8Array;
}

export const MAX_PART_BYTES = 16 << 10;
const MAX_HEAD_BYTES = 12 << 10;
const REQUEST_ID_OFFSET = 1;
const HEAD_LENGTH_OFFSET = 5;
const PREFIX_BYTES = 7;

const encoder = new TextEncoder();
const decoder = new TextDecoder();

export const encodeText = (text: string): Uint8Array => encoder.encode(text);
export const decodeText = (bytes: Uint8Array): string => decoder.decode(bytes);

export function concatenateBytes(parts: readonly Uint8Array[]): Uint8Array {
  const bytes = new Uint8Array(
    parts.reduce((sum, part) => sum + part.length, 0),
  );
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export function encodeMessage(
  kind: MessageKind,
  requestId = 0,
  head?: Head,
  body: Uint8Array = new Uint8Array(),
): Uint8Array {
  const headBytes = encodeText(head ? JSON.stringify(head) : "");
  if (headBytes.length > MAX_HEAD_BYTES) {
    throw new RejectedError(
      "too-large",
      `the log name and token take bytes=${headBytes.length}, which exceeds the limit of ${MAX_HEAD_BYTES}`,
    );
  }
  const prefix = new DataView(new ArrayBuffer(PREFIX_BYTES));
  prefix.setUint8(0, kind);
  prefix.setUint32(REQUEST_ID_OFFSET, requestId);
  prefix.setUint16(HEAD_LENGTH_OFFSET, headBytes.length);
  return concatenateBytes([new Uint8Array(prefix.buffer), headBytes, body]);
}

export function decodeMessage(buffer: ArrayBuffer): Message {
  const prefix = new DataView(buffer);
  const head = new Uint8Array(
    buffer,
    PREFIX_BYTES,
    prefix.getUint16(HEAD_LENGTH_OFFSET),
  );
  return {
    kind: prefix.getUint8(0),
    requestId: prefix.getUint32(REQUEST_ID_OFFSET),
    head: head.length > 0 ? (JSON.parse(decodeText(head)) as Head) : undefined,
    body: new Uint8Array(buffer, PREFIX_BYTES + head.length),
  };
}
