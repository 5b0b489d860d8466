import { YjsProvider } from "@durable-streams/y-durable-streams";
import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";

/** A text document with the stock provider, in a page. */
export class StockEditor {
  readonly errors: string[] = [];
  readonly doc = new Y.Doc();
  readonly awareness = new Awareness(this.doc);
  readonly provider: YjsProvider;

  constructor(baseUrl: string, docId: string, headers: Record<string, string>) {
    const { doc, awareness } = this;
    const options = { doc, awareness, baseUrl, docId, headers, connect: false };
    this.provider = new YjsProvider(options);
    this.provider.on("error", ({ message }) => this.errors.push(message));
  }

  async appendText(characters: string): Promise<void> {
    this.doc.getText().insert(this.doc.getText().length, characters);
    await this.provider.flush();
  }
}
