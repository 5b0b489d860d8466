/** A snapshot is `MAGIC`, one byte of flags, and a Yjs update, which may be gzipped. */

import * as Y from "yjs";
import { concatenateBytes, encodeText } from "../messages.js";

const MAGIC = encodeText("GLYS");
const GZIPPED = 1;
const HAS_DELETED_CONTENT = 2;
const VERSION_1 = 4;

/** Compression is asynchronous, so a smaller snapshot is sent before the edits that follow it. */
const MAX_PLAIN_BYTES = 1 << 20;
const MAX_STATE_BYTES = 256 << 20;

export interface DocumentState {
  update: Uint8Array;
  /** Whether Yjs has not collected the content of deleted items. */
  hasDeletedContent: boolean;
  /** Whether `update` has version 1 of Yjs's encoding, instead of the smaller version 2. */
  isVersion1?: boolean;
}

/** Version 2 replaces an unpaired surrogate and drops `__proto__` in an embed or a format attribute. */
const LOSSY_JSON = /\\ud[89a-f]|"__proto__":/;

/** Encodes all of `doc`, including the updates that wait for a predecessor. */
export function encodeDocument(
  doc: Y.Doc,
): Pick<DocumentState, "update" | "isVersion1"> {
  let isVersion1 = false;
  const encoder = new Y.UpdateEncoderV2();
  const writeJson = encoder.writeJSON.bind(encoder);
  encoder.writeJSON = (value: unknown) => {
    isVersion1 ||= LOSSY_JSON.test(JSON.stringify(value));
    writeJson(value);
  };
  const update = Y.encodeStateAsUpdateV2(doc, undefined, encoder);
  return {
    update: isVersion1 ? Y.encodeStateAsUpdate(doc) : update,
    isVersion1,
  };
}

export async function encodeState({
  update,
  hasDeletedContent,
  isVersion1,
}: DocumentState): Promise<Uint8Array> {
  checkStateBytes(update.length);
  const gzipped = update.length > MAX_PLAIN_BYTES;
  const flags =
    (gzipped ? GZIPPED : 0) |
    (hasDeletedContent ? HAS_DELETED_CONTENT : 0) |
    (isVersion1 ? VERSION_1 : 0);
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
    flags > (GZIPPED | HAS_DELETED_CONTENT | VERSION_1)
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
    isVersion1: (flags & VERSION_1) !== 0,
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
