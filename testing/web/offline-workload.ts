import { GemlogClient } from "@gemlog/client";
import { GemlogProvider, type ProviderOptions } from "@gemlog/client/yjs";
import * as Y from "yjs";

export { discardStoredChanges } from "@gemlog/client/yjs";

/** A text document in a page. */
export class PageEditor {
  readonly errors: string[] = [];
  private readonly doc = new Y.Doc();
  readonly provider: GemlogProvider;

  /** Without a `token`, the page cannot reach its backend. */
  constructor(
    url: string,
    log: string,
    public token: string | undefined,
    options?: ProviderOptions,
  ) {
    const getToken = () =>
      this.token ?? Promise.reject(new Error("no backend"));
    const client = new GemlogClient({ urls: [url], getToken });
    this.provider = new GemlogProvider(client, log, this.doc, options);
    this.provider.on("error", ({ message }) => this.errors.push(message));
  }

  appendText(characters: string): void {
    this.doc.getText().insert(this.doc.getText().length, characters);
  }

  getState() {
    const { saveState, error } = this.provider;
    const text = this.doc.getText().toString();
    return { text, saveState, error: error?.message, errors: this.errors };
  }

  /** Counts those of `log` in IndexedDB, after the writes so far. */
  async countRecords(): Promise<number> {
    const getResult = <T>(request: IDBRequest<T>) =>
      new Promise<T>(
        (resolve) => (request.onsuccess = () => resolve(request.result)),
      );
    const { log } = this.provider;
    const database = await getResult(indexedDB.open("gemlog"));
    const store = database
      .transaction("yjs-changes")
      .objectStore("yjs-changes");
    return getResult(store.count(IDBKeyRange.bound([log], [log, []])));
  }
}
