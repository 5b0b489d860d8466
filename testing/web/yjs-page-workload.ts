import { GemlogClient } from "@gemlog/client";
import { discardStoredChanges, GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";
import type { ChangeRecord } from "../../client/browser/src/yjs/change-database.js";

/** The name of the root among the guids of its subdocuments. */
export const ROOT = "root";

export interface WorkspaceOptions {
  url: string;
  /** Each document's log is this and its name. */
  prefix: string;
  /** Without one, the client has no `getToken`. */
  token?: string;
  gc?: boolean;
  /** Whether the application's `subdocs` listener precedes the root's provider. */
  listenerFirst?: boolean;
  /** Whether a subdocument gets its provider only once it is loaded, and not when it is added. */
  opensOnDemand?: boolean;
  /** The listener then writes this and a number into each new instance, before it creates the provider. */
  openingText?: string;
  snapshotThresholdBytes?: number;
  /** Delays each check of a snapshot. */
  checkDelayMillis?: number;
}

/** Runs `delay` before each read from a trusted start, with which the check of a snapshot begins. */
export function delaySnapshotChecks(
  client: GemlogClient,
  delay: () => Promise<unknown>,
): void {
  const getCatalog = Reflect.get(client, "getSnapshotCatalog") as () => unknown;
  Object.assign(client, {
    async getSnapshotCatalog(...parameters: unknown[]) {
      await delay();
      return Reflect.apply(getCatalog, client, parameters);
    },
  });
}

/** A root document and its subdocuments, each with a provider and an undo history, in a page. */
export class PageWorkspace {
  readonly errors: string[] = [];
  readonly client: GemlogClient;
  readonly root: Y.Doc;
  readonly provider: GemlogProvider;
  /** The texts that the listener has written, each with its document's name. */
  readonly openingEdits: [name: string, text: string][] = [];
  private readonly providers = new Map<Y.Doc, GemlogProvider>();
  private readonly undoManagers = new Map<Y.Doc, Y.UndoManager>();
  private openingCount = 0;

  constructor(readonly options: WorkspaceOptions) {
    const { url, token, gc, listenerFirst } = options;
    const getToken = token === undefined ? undefined : () => options.token!;
    this.client = new GemlogClient({ urls: [url], getToken });
    if (options.checkDelayMillis) {
      delaySnapshotChecks(
        this.client,
        () =>
          new Promise((resolve) =>
            setTimeout(resolve, options.checkDelayMillis),
          ),
      );
    }
    this.root = new Y.Doc({ guid: ROOT, gc });
    const listen = () =>
      this.root.on("subdocs", ({ added, loaded }) =>
        (options.opensOnDemand ? loaded : added).forEach((doc) =>
          this.openSubdocument(doc),
        ),
      );
    if (listenerFirst) {
      listen();
    }
    this.provider = this.openDocument(this.root);
    if (!listenerFirst) {
      listen();
    }
  }

  private openSubdocument(doc: Y.Doc): void {
    if (this.root.isDestroyed) {
      return;
    }
    if (this.options.openingText) {
      const text = `<${this.options.openingText}.${++this.openingCount}>`;
      doc.getText().insert(0, text);
      this.openingEdits.push([doc.guid, text]);
    }
    this.openDocument(doc);
  }

  private openDocument(doc: Y.Doc): GemlogProvider {
    const { prefix, snapshotThresholdBytes } = this.options;
    const provider = new GemlogProvider(this.client, prefix + doc.guid, doc, {
      snapshotThresholdBytes,
    });
    provider.on("error", ({ message }) => this.errors.push(message));
    this.providers.set(doc, provider);
    this.undoManagers.set(
      doc,
      new Y.UndoManager(doc.getText(), { captureTimeout: 0 }),
    );
    return provider;
  }

  listDocuments(): Y.Doc[] {
    return [this.root, ...this.root.subdocs].filter((doc) =>
      this.providers.has(doc),
    );
  }

  getDocument(name: string): Y.Doc {
    return this.listDocuments().find(({ guid }) => guid === name)!;
  }

  appendText(characters: string, name = ROOT): void {
    const text = this.getDocument(name).getText();
    text.insert(text.length, characters);
  }

  undoEdit(name: string): void {
    this.undoManagers.get(this.getDocument(name))!.undo();
  }

  /** Creates the subdocument `name`, or replaces its instance as a move does. */
  placeSubdocument(name: string): void {
    this.root.getMap("pages").set(name, new Y.Doc({ guid: name }));
  }

  /** Whether `flush` resolves within `timeoutMillis`. */
  tryFlush(timeoutMillis: number): Promise<boolean> {
    return Promise.race([
      this.provider.flush().then(
        () => true,
        () => false,
      ),
      new Promise<boolean>((resolve) =>
        setTimeout(resolve, timeoutMillis, false),
      ),
    ]);
  }

  destroyProviders(): void {
    this.providers.forEach((provider) => provider.destroy());
  }

  async signOut(): Promise<void> {
    this.destroyProviders();
    await discardStoredChanges();
    this.client.close();
  }

  getState() {
    const { saveState, hasUnsavedChanges, error } = this.provider;
    const texts = Object.fromEntries(
      this.listDocuments().map((doc) => [doc.guid, doc.getText().toJSON()]),
    );
    return {
      saveState,
      hasUnsavedChanges,
      texts,
      errorCode: (error as { code?: string } | undefined)?.code,
      errors: this.errors,
      isOffline: this.client.getStatus().state === "offline",
      isSynced: this.listDocuments().every(
        (doc) => this.providers.get(doc)!.synced,
      ),
    };
  }
}

/** Runs one request on the provider's IndexedDB, after the writes so far. */
async function runRequest<T>(
  createRequest: (store: IDBObjectStore) => IDBRequest<T>,
): Promise<T> {
  const getResult = <T>(request: IDBRequest<T>) =>
    new Promise<T>((resolve, reject) => {
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error!);
    });
  const opening = indexedDB.open("gemlog", 1);
  opening.onupgradeneeded = () =>
    opening.result.createObjectStore("yjs-changes", { keyPath: "key" });
  const database = await getResult(opening);
  const store = database
    .transaction("yjs-changes", "readwrite")
    .objectStore("yjs-changes");
  return getResult(createRequest(store)).finally(() => database.close());
}

export async function listRecords(prefix: string): Promise<ChangeRecord[]> {
  const records = (await runRequest((store) =>
    store.getAll(),
  )) as ChangeRecord[];
  return records.filter(({ key }) => key[0].startsWith(prefix));
}

/** Stores `update` as release 0.3.0 did. */
export async function putLegacyRecord(
  log: string,
  subject: string,
  update: Uint8Array,
): Promise<void> {
  const record: ChangeRecord = {
    key: [log, subject, `writer of ${log}`, 1],
    update,
    createdAfter: 0,
    storedMillis: Date.now(),
  };
  await runRequest((store) => store.put(record));
}

export { discardStoredChanges, GemlogProvider, Y };
