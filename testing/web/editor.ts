import { YjsProvider } from "@durable-streams/y-durable-streams";
import { onTestFinished } from "vitest";
import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";

/** Opens a document with the stock Yjs provider, until the current test ends. */
export async function connectProvider(
  serverUrl: string,
  docId: string,
  headers: Record<string, string> = {},
  prefix = "notes",
) {
  const doc = new Y.Doc();
  const awareness = new Awareness(doc);
  const provider = new YjsProvider({
    doc,
    awareness,
    baseUrl: `${serverUrl}/v1/stream/${prefix}`,
    docId,
    headers,
    connect: false,
  });
  const errors: Error[] = [];
  provider.on("error", (error) => errors.push(error));
  onTestFinished(async () => {
    await provider.disconnect();
    doc.destroy();
  });
  await provider.connect();
  const text = doc.getText();
  const appendText = async (characters: string) => {
    text.insert(text.length, characters);
    await provider.flush();
  };
  return { provider, awareness, text, errors, appendText };
}
