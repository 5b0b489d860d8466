import type { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as prng from "lib0/prng";
import * as Y from "yjs";
import type { DocumentHistory, DocumentLoad, Edit } from "./history.js";
import {
  createClient,
  readClock,
  runRandomAction,
  type Backend,
  type UserOptions,
} from "./user-context.js";

const DOCUMENT_LOG = "document";
const SNAPSHOT_THRESHOLD_BYTES = 1000;
const MAX_VALUE_COUNT = 500;

const getValues = ({ doc }: GemlogProvider) => doc.getArray<string>();

/** Edits an array of unique values through the Yjs provider, and loads it into new documents. */
export class DocumentUser {
  private readonly edits: Edit[] = [];
  private readonly loads: DocumentLoad[] = [];
  private readonly random: prng.PRNG;
  private readonly loadClient: GemlogClient;
  private provider: GemlogProvider;
  /** The edits of {@link provider} that it has not reported as saved. */
  private unsavedEdits: Edit[] = [];
  private pendingLoad?: Promise<void>;

  constructor(
    private readonly options: UserOptions,
    private readonly backend: Backend,
  ) {
    this.random = prng.create(~options.seed);
    this.loadClient = createClient(options, backend);
    this.provider = this.openEditor(new Y.Doc());
  }

  runStep(): void {
    const { provider } = this;
    const full = getValues(provider).length > MAX_VALUE_COUNT;
    runRandomAction(this.random, [
      [60, () => this.insertValue()],
      [full ? 90 : 20, () => this.deleteValue()],
      [10, () => this.flushEdits()],
      [3, () => (this.pendingLoad ??= this.loadDocument())],
      [0.3, () => void this.compactLog()],
      [0.3, () => provider.disconnect()],
      [5, () => this.connect()],
      [0.1, () => this.replaceEditor(provider.doc)],
      [0.1, () => this.replaceEditor(new Y.Doc())],
    ]);
    this.pollSaveState();
  }

  connect(): void {
    this.provider.connect();
  }

  hasSavedSince(millis: number): boolean {
    const edit = this.edits.findLast(({ savedMillis }) => savedMillis);
    return edit !== undefined && edit.startMillis > millis;
  }

  isIdle(): boolean {
    return this.provider.saveState === "saved" && !this.pendingLoad;
  }

  async loadDocument(): Promise<void> {
    const startMillis = readClock();
    const viewer = new GemlogProvider(
      this.loadClient,
      DOCUMENT_LOG,
      new Y.Doc(),
    );
    await new Promise((resolve) => viewer.once("sync", resolve));
    const values = getValues(viewer).toArray();
    this.loads.push({ startMillis, endMillis: readClock(), values });
    viewer.destroy();
    this.pendingLoad = undefined;
  }

  hasFinalState(): boolean {
    return (
      this.getHistory().finalValues.join() === this.loads.at(-1)?.values.join()
    );
  }

  getHistory(): DocumentHistory {
    const { edits, loads, provider } = this;
    return { edits, loads, finalValues: getValues(provider).toArray() };
  }

  close(): void {
    this.closeEditor();
    this.loadClient.close();
  }

  private async compactLog(): Promise<void> {
    const { provider } = this;
    try {
      await provider.client.trim(DOCUMENT_LOG, (await provider.compact()) + 1);
    } catch {
      // The editor is not synced, or was replaced.
    }
  }

  private openEditor(doc: Y.Doc): GemlogProvider {
    const client = createClient(this.options, this.backend);
    const provider = new GemlogProvider(client, DOCUMENT_LOG, doc, {
      snapshotThresholdBytes: SNAPSHOT_THRESHOLD_BYTES,
    });
    provider.on("save-state", () => this.pollSaveState());
    return provider;
  }

  private closeEditor(): void {
    this.provider.destroy();
    this.provider.client.close();
  }

  /** With a new `doc`, this is a page reload, which may lose the unsaved edits. */
  private replaceEditor(doc: Y.Doc): void {
    if (doc !== this.provider.doc) {
      this.unsavedEdits = [];
    }
    this.closeEditor();
    this.provider = this.openEditor(doc);
  }

  private insertValue(): void {
    const values = getValues(this.provider);
    const value = `${this.options.name}:${this.edits.length}`;
    this.recordEdit("insert", value);
    values.insert(prng.int32(this.random, 0, values.length), [value]);
  }

  private deleteValue(): void {
    const values = getValues(this.provider);
    if (values.length > 0) {
      const index = prng.int32(this.random, 0, values.length - 1);
      this.recordEdit("delete", values.get(index));
      values.delete(index);
    }
  }

  private recordEdit(kind: Edit["kind"], value: string): void {
    const edit = { kind, value, startMillis: readClock() };
    this.edits.push(edit);
    this.unsavedEdits.push(edit);
  }

  private flushEdits(): void {
    const edits = [...this.unsavedEdits];
    this.provider.flush().then(
      () => markSaved(edits),
      () => undefined, // The editor was replaced.
    );
  }

  private pollSaveState(): void {
    const { saveState, hasUnsavedChanges } = this.provider;
    if (saveState === "saved" || !hasUnsavedChanges) {
      markSaved(this.unsavedEdits.splice(0));
    }
  }
}

function markSaved(edits: Edit[]): void {
  const savedMillis = readClock();
  edits.forEach((edit) => (edit.savedMillis ??= savedMillis));
}
