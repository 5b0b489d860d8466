import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";

/** Returns a document's text, the time from the creation of a client until its load, and from then until it is `saved`. */
export async function openDocument(
  urls: string[],
  log: string,
  snapshotThresholdBytes?: number,
) {
  const startMillis = performance.now();
  const client = new GemlogClient({ urls });
  const provider = new GemlogProvider(client, log, new Y.Doc(), {
    snapshotThresholdBytes,
  });
  await new Promise((resolve) => provider.once("sync", resolve));
  const text = provider.doc.getText().toJSON();
  const openMillis = Math.round(performance.now() - startMillis);
  while (provider.saveState !== "saved") {
    await new Promise((resolve) => provider.once("save-state", resolve));
  }
  const checkMillis = Math.round(performance.now() - startMillis) - openMillis;
  return { openMillis, checkMillis, text };
}
