import * as Y from "yjs";
import { RejectedError } from "../errors.js";
import { replaceInheritedClientId } from "./client-id.js";

export interface TrackedProvider {
  readonly hasUnsavedChanges: boolean;
  readonly error: Error | undefined;
  flush(): Promise<void>;
}

interface ProviderCallbacks {
  /** Follows each change of the subdocuments' state. */
  onChange: () => void;
  checkDeletion: () => void;
  /** Resolves once the requested checks have ended, and a deleted log has been stored again. */
  awaitRestoration: () => Promise<void>;
}

const trackers = new WeakMap<Y.Doc, DocumentTracker>();

/** Returns the tracker that all providers of `doc` and of its ancestors share. */
export function getTracker(doc: Y.Doc): DocumentTracker {
  const tracker = trackers.get(doc) ?? new DocumentTracker(doc);
  trackers.set(doc, tracker);
  return tracker;
}

/**
 * Tells the providers of a document whether its subdocuments are saved. A log has only the ids of
 * subdocuments, so each one with content needs a provider of its own.
 */
export class DocumentTracker {
  private parent?: DocumentTracker;
  private readonly providers = new Map<TrackedProvider, ProviderCallbacks>();
  /** Includes every subdocument with unsaved changes or a running transaction, at any depth. */
  private readonly dirtyChildren = new Set<DocumentTracker>();
  /** Whether the document has a change that no former provider has saved. */
  private changed: boolean;
  /** In a root, the states of deleted descendants with unsaved changes, by guid. An undo or move returns them. */
  private readonly retainedUpdates = new Map<string, Uint8Array[]>();
  private retained = false;
  private transaction?: Y.Transaction;
  private missingProviderError?: Error;

  constructor(private readonly doc: Y.Doc) {
    this.changed = doc.store.clients.size > 0;
    replaceInheritedClientId(doc);
    doc.on("beforeTransaction", (transaction) => {
      replaceInheritedClientId(doc);
      this.changed = this.isChanged();
      this.transaction = transaction;
      this.notifyAncestors();
    });
    doc.on("afterAllTransactions", () => {
      this.changed = this.isChanged();
      this.transaction = undefined;
    });
    doc.on("subdocs", ({ added, removed }) => {
      removed.forEach((child) => this.retainUnsavedChanges(child));
      [...added, ...removed].forEach((child) => this.trackChild(child));
      const root = this.getRoot();
      if (root.retainedUpdates.size > 0 && !doc.isDestroyed) {
        // The application's listeners must see a subdocument before its content.
        doc.once("afterAllTransactions", () =>
          root.restoreUnsavedChanges(root.doc),
        );
      }
    });
    doc.subdocs.forEach((child) => this.trackChild(child));
  }

  addProvider(provider: TrackedProvider, callbacks: ProviderCallbacks): void {
    this.providers.set(provider, callbacks);
  }

  removeProvider(provider: TrackedProvider, hasUnsavedChanges: boolean): void {
    if (this.providers.delete(provider)) {
      this.changed &&= hasUnsavedChanges;
    }
  }

  /** Must follow each change of this document's save state. */
  notifyAncestors(): void {
    this.parent?.dirtyChildren.add(this);
    this.parent?.providers.forEach(({ onChange }) => onChange());
    this.parent?.notifyAncestors();
  }

  /** A reload finds an edit only through the logs of its document's ancestors. */
  checkAncestorLogs(): void {
    if (this.parent?.doc.subdocs.has(this.doc)) {
      this.parent.checkLog();
      this.parent.checkAncestorLogs();
    }
  }

  async awaitAncestorLogs(): Promise<void> {
    for (const { awaitRestoration } of this.parent?.providers.values() ?? []) {
      await awaitRestoration();
    }
    await this.parent?.awaitAncestorLogs();
  }

  checkDescendantLogs(): void {
    for (const child of [...this.doc.subdocs].map(getTracker)) {
      child.checkLog();
      child.checkDescendantLogs();
    }
  }

  private checkLog(): void {
    this.providers.forEach(({ checkDeletion }) => checkDeletion());
  }

  hasUnsavedSubdocuments(): boolean {
    return !this.iterateUnsavedChildren().next().done;
  }

  /** Returns why the changes of a subdocument are not being saved. */
  findSubdocumentError(): Error | undefined {
    for (const child of this.iterateUnsavedChildren()) {
      const error = child.findError();
      if (error) {
        return error;
      }
    }
    return undefined;
  }

  async flushSubdocuments(): Promise<void> {
    await Promise.all(
      [...this.iterateUnsavedChildren()].map((child) =>
        child.flushDocument().catch(async (error: unknown) => {
          // A deleted subdocument ends its provider, and needs saving only if it has returned.
          if (child.retained) {
            await this.getRoot().flushSubdocuments();
          } else if (this.doc.getSubdocGuids().has(child.doc.guid)) {
            throw error;
          }
        }),
      ),
    );
  }

  private trackChild(doc: Y.Doc): void {
    const child = getTracker(doc);
    child.parent = this;
    replaceInheritedClientId(doc);
    child.notifyAncestors();
  }

  private getRoot(): DocumentTracker {
    return this.parent?.getRoot() ?? this;
  }

  /** Yjs destroys a deleted subdocument later. One that is destroyed already was closed on purpose. */
  private retainUnsavedChanges(doc: Y.Doc): void {
    if (!doc.isDestroyed && getTracker(doc).hasUnsavedChanges()) {
      const { retainedUpdates } = this.getRoot();
      getTracker(doc).retained = true;
      retainedUpdates.set(doc.guid, [
        ...(retainedUpdates.get(doc.guid) ?? []),
        Y.encodeStateAsUpdate(doc),
      ]);
      doc.subdocs.forEach((child) => this.retainUnsavedChanges(child));
    }
  }

  private restoreUnsavedChanges(parent: Y.Doc): void {
    for (const child of parent.subdocs) {
      const updates = this.retainedUpdates.get(child.guid);
      if (updates) {
        this.retainedUpdates.delete(child.guid);
        child.load();
        updates.forEach((update) => Y.applyUpdate(child, update));
      }
      this.restoreUnsavedChanges(child);
    }
  }

  private *iterateUnsavedChildren(): Generator<DocumentTracker> {
    for (const child of this.dirtyChildren) {
      if (!this.doc.subdocs.has(child.doc)) {
        this.dirtyChildren.delete(child);
      } else if (child.hasUnsavedChanges()) {
        yield child;
      } else if (!child.transaction && child.dirtyChildren.size === 0) {
        this.dirtyChildren.delete(child);
      }
    }
  }

  private isChanged(): boolean {
    return this.changed || (this.transaction?.changed.size ?? 0) > 0;
  }

  /** The oldest provider decides the state. */
  private findProvider(): TrackedProvider | undefined {
    const [provider] = this.providers.keys();
    return provider;
  }

  private hasUnsavedChanges(): boolean {
    return (
      this.findProvider()?.hasUnsavedChanges ??
      (this.isChanged() || this.hasUnsavedSubdocuments())
    );
  }

  private findError(): Error | undefined {
    const provider = this.findProvider();
    if (provider) {
      return provider.error;
    }
    return this.isChanged()
      ? this.getMissingProviderError()
      : this.findSubdocumentError();
  }

  private async flushDocument(): Promise<void> {
    const provider = this.findProvider();
    if (!provider && this.isChanged()) {
      throw this.getMissingProviderError();
    }
    await (provider?.flush() ?? this.flushSubdocuments());
  }

  private getMissingProviderError(): Error {
    return (this.missingProviderError ??= new RejectedError(
      "invalid",
      `the subdocument with guid=${this.doc.guid} has unsaved changes and no GemlogProvider`,
    ));
  }
}
