import type { GemlogClient } from "@gemlog/client";
import { GemlogProvider, type ProviderOptions } from "@gemlog/client/yjs";
import * as encoding from "lib0/encoding";
import { onTestFinished } from "vitest";
import * as Y from "yjs";
import {
  encodeEntry,
  type SnapshotRange,
} from "../../client/browser/src/yjs/entry-format.js";
import { isAppend } from "./fault-proxy.js";

export const isDocumentAppend: typeof isAppend = (head) =>
  isAppend(head) && !head[":path"]?.includes("awareness=");

/** Opens a text document, until the current test ends. */
export function openEditor(
  client: GemlogClient,
  log: string,
  options?: ProviderOptions,
  doc = new Y.Doc(),
) {
  const provider = new GemlogProvider(client, log, doc, options);
  onTestFinished(() => doc.destroy());
  const errors: Error[] = [];
  provider.on("error", (error) => errors.push(error));
  const text = doc.getText();
  const saveText = (characters: string) => {
    text.insert(text.length, characters);
    return provider.flush();
  };
  return {
    provider,
    doc,
    text,
    errors,
    saveText,
    getText: () => text.toString(),
  };
}

/** Returns the entry with which the provider of release 0.2.0 compacts a log. */
export function encodeSnapshotEntry(
  state: Uint8Array,
  range: SnapshotRange,
): Uint8Array {
  const marker = encoding.encode((encoder) =>
    [0, 0, range.firstEntryNumber, range.nextEntryNumber].forEach((value) =>
      encoding.writeVarUint(encoder, value),
    ),
  );
  return encodeEntry([marker, state]);
}

/** Removes the entries that a new confirmed snapshot stands for. */
export async function compactAndTrim(provider: GemlogProvider): Promise<void> {
  await provider.client.trim(provider.log, (await provider.compact()) + 1);
}

/** Like {@link openEditor}, but waits until the document is loaded. */
export async function loadEditor(...parameters: Parameters<typeof openEditor>) {
  const editor = openEditor(...parameters);
  await new Promise((resolve) => editor.provider.once("sync", resolve));
  return editor;
}
