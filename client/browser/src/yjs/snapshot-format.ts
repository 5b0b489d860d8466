/** A snapshot is `MAGIC`, one byte of flags, and a Yjs update of version 2, which may be gzipped. */

import { concatenateBytes, encodeText } from "../messages.js";

const MAGIC = encodeText("GLYS");
const GZIPPED = 1;
const HAS_DELETED_CONTENT = 2;

/** Compression is asynchronous, so a smaller snapshot is sent before the edits that follow it. */
const MAX_PLAIN_BYTES = 1 << 20;
const MAX_STATE_BYTES = 256 << 20;

export interface DocumentState {
  update: Uint8Array;
  /** Whether Yjs has not collected the content of deleted items. */
  hasDeletedContent: boolean;
}

export async function encodeState({
  update,
  hasDeletedContent,
}: DocumentState): Promise<Uint8Array> {
  checkStateBytes(update.length);
  const gzipped = update.length > MAX_PLAIN_BYTES;
  const flags =
    (gzipped ? GZIPPED : 0) | (hasDeletedContent ? HAS_DELETED_CONTENT : 0);
  return concatenateBytes([
    MAGIC,
    Uint8Array.of(flags),
    gzipped
      ? await transformBytes(update, new CompressionStream("gzip"))
      : update,
  ]);
}

export async function decodeState(data: Uint8Array): Promise<DocumentState> {
  const flags = data[MAGIC.length] ?? 0xff;
  if (
    MAGIC.some((value, index) => data[index] !== value) ||
    flags > (GZIPPED | HAS_DELETED_CONTENT)
  ) {
    throw new Error("it has another format");
  }
  const body = data.subarray(MAGIC.length + 1);
  return {
    update:
      flags & GZIPPED
        ? await transformBytes(body, new DecompressionStream("gzip"))
        : body,
    hasDeletedContent: (flags & HAS_DELETED_CONTENT) !== 0,
  };
}

async function transformBytes(
  bytes: Uint8Array,
  transform: CompressionStream | DecompressionStream,
): Promise<Uint8Array> {
  const reader = new Blob([bytes as Uint8Array<ArrayBuffer>])
    .stream()
    .pipeThrough<Uint8Array>(transform)
    .getReader();
  const chunks: Uint8Array[] = [];
  for (let sizeBytes = 0; ;) {
    const { value } = await reader.read();
    if (!value) {
      return concatenateBytes(chunks);
    }
    checkStateBytes((sizeBytes += value.length));
    chunks.push(value);
  }
}

function checkStateBytes(sizeBytes: number): void {
  if (sizeBytes > MAX_STATE_BYTES) {
    throw new Error(
      `document bytes=${sizeBytes} exceeds the limit of ${MAX_STATE_BYTES} for a snapshot`,
    );
  }
}
