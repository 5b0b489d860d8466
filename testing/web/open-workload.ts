import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";

/** Returns the time from the creation of a client until the document is loaded, and its text. */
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
  return { openMillis: Math.round(performance.now() - startMillis), text };
}
