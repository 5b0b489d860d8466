import * as Y from "yjs";
import { RejectedError } from "../errors.js";
import { formatLogId } from "./change-database.js";
import { protectClientIds } from "./client-id.js";
import type { LogBinding, RestoredSource } from "./context.js";
import {
  deferListenerExceptions,
  disableFormattingCleanup,
} from "./document-hooks.js";
import { RemovedDocument, type Destination } from "./removed-document.js";
import { getUnverifiedContent } from "./unverified-content.js";
import type { QueuedUpdate } from "./update-queue.js";

export interface TrackedProvider {
  readonly log: string;
  readonly hasUnsavedChanges: boolean;
  readonly error: Error | undefined;
}

/** The state of one traversal of the subdocuments by a `flush`. */
export interface FlushPass {
  /** Whether changes that it waited for are now in another document. */
  changesMoved: boolean;
}

interface ProviderCallbacks {
  isConnected: () => boolean;
  hasOwnChanges: () => boolean;
  /** Restores what other tabs have left in IndexedDB. */
  readRecords: () => Promise<unknown> | undefined;
  hasUnprovedContent: () => boolean;
  /** Follows each edit of the subdocument that `item` holds, or of one of its descendants. */
  onSubdocumentEdit: (item: Y.Item) => void;
  flushOnce: (pass: FlushPass) => Promise<void>;
  listQueuedUpdates: () => QueuedUpdate[];
  /** Runs `applyState`, whose unsaved changes are those of `queuedUpdates`. */
  inheritUpdates: (
    queuedUpdates: QueuedUpdate[],
    applyState: () => void,
  ) => void;
  /** Follows each change of the subdocuments' state, or of the ancestors. */
  onChange: () => void;
}

/** The state of a removed subdocument that had unsaved changes, or had descendants with some. */
interface RetainedUpdate {
  update: Uint8Array;
  /** Its unsaved transactions, which may exceed the limit of one append in total. */
  queuedUpdates: QueuedUpdate[];
  destination?: Destination;
  removedDocument?: RemovedDocument;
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
  /** Outlasts its provider, so that a new one does not send the changes to another cluster. */
  readonly source: RestoredSource = {};
  private parent?: DocumentTracker;
  private readonly providers = new Map<TrackedProvider, ProviderCallbacks>();
  /** Includes every subdocument with unsaved changes, unproved content or a running transaction, at any depth. */
  private readonly dirtyChildren = new Set<DocumentTracker>();
  /** Whether the document has a change that no former provider has saved. */
  private changed: boolean;
  /** In a root, the states of deleted descendants with unsaved changes, by guid. An undo or move returns them. */
  private readonly retainedUpdates = new Map<string, RetainedUpdate[]>();
  /** Documents that count as subdocuments, and save the stored changes of descendants that are not open. */
  private readonly attachedDocs = new Set<Y.Doc>();
  private retained = false;
  /** Saves the changes of this document since its removal. */
  private removedDocument?: RemovedDocument;
  private changedAfterRetention = false;
  /** Whether the document has received the retained changes of a previous instance. */
  private hasInheritedChanges = false;
  /** In a root, the latest destruction of such a descendant with unsaved changes. */
  private discardError?: Error;
  /** The former descendants, at any depth, whose changes may still be unsaved. */
  private readonly removedDocuments = new Set<RemovedDocument>();
  /** Outlasts its provider. */
  private destination?: Destination;
  /** By log. They outlast their providers, so that a new one does not store a deleted document again. */
  private readonly bindings = new Map<string, LogBinding>();
  private transaction?: Y.Transaction;
  private missingProviderError?: Error;
  private disconnectionError?: Error;

  constructor(private readonly doc: Y.Doc) {
    this.changed = doc.store.clients.size > 0;
    protectClientIds(doc);
    disableFormattingCleanup(doc);
    deferListenerExceptions(doc, () => this.parent?.doc);
    doc.on("beforeTransaction", (transaction) => {
      this.changed = this.isChanged();
      this.changedAfterRetention = this.retained;
      this.transaction = transaction;
      this.notifyAncestors();
    });
    doc.on("afterAllTransactions", () => {
      this.changed = this.isChanged();
      this.transaction = undefined;
    });
    // The application's observers and listeners may destroy a removed subdocument, or still edit it.
    const retainRemoved = ({ subdocsRemoved, local }: Y.Transaction) =>
      subdocsRemoved.forEach((child) =>
        getTracker(child).retainUnsavedChanges(local),
      );
    doc.on("beforeObserverCalls", retainRemoved);
    doc.on("destroy", () => {
      const error = new Error(
        `the document with guid=${doc.guid} is destroyed`,
      );
      if (this.hasInheritedChanges && !this.retained && this.hasOwnChanges()) {
        this.getRoot().discardError = error;
      }
      if (!this.parent) {
        this.listRemovedDocuments().forEach((removed) =>
          removed.stopSaving(error),
        );
      }
    });
    doc.on("subdocs", ({ added, removed }, _doc, transaction) => {
      retainRemoved(transaction);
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

  /** Returns the binding to `log`, restricted to one with at most `createdAfter`. */
  bindLog(log: string, createdAfter?: number): LogBinding {
    const binding = this.bindings.get(log) ?? {};
    this.bindings.set(log, binding);
    if (createdAfter !== undefined) {
      binding.createdAfter = Math.min(
        binding.createdAfter ?? Infinity,
        createdAfter,
      );
    }
    return binding;
  }

  addProvider(
    provider: TrackedProvider,
    destination: Destination,
    callbacks: ProviderCallbacks,
  ): void {
    if (this.providers.size === 0) {
      const previous = this.destination?.client;
      this.destination = destination;
      if (previous) {
        this.listRemovedDocuments().forEach((removed) =>
          removed.replaceClient(previous, destination.client),
        );
      }
    }
    this.providers.set(provider, callbacks);
    this.notifyDescendants();
  }

  removeProvider(provider: TrackedProvider, hasUnsavedChanges: boolean): void {
    if (this.providers.delete(provider)) {
      this.changed &&= hasUnsavedChanges;
    }
  }

  /** Whether the document was removed from its parent, and its unsaved changes were taken over. */
  isRetained(): boolean {
    return this.retained;
  }

  /** Resolves with whether the changes of this removed document are saved. */
  async waitForRemoval(): Promise<boolean> {
    const removed = this.removedDocument;
    await removed?.flushDocument().catch(() => undefined);
    return removed?.isSaved() ?? false;
  }

  /** Counts `doc` as a subdocument, until it is destroyed. */
  attachDocument(doc: Y.Doc): void {
    this.attachedDocs.add(doc);
    doc.on("destroy", () => this.attachedDocs.delete(doc));
    this.trackChild(doc);
  }

  /** Returns the callbacks of a provider of `log`, in this document or a descendant. */
  findCallbacks(log: string): ProviderCallbacks | undefined {
    const [callbacks] = this.providers.values();
    if (this.findProvider()?.log === log) {
      return callbacks;
    }
    for (const child of [...this.doc.subdocs, ...this.attachedDocs]) {
      const found = getTracker(child).findCallbacks(log);
      if (found) {
        return found;
      }
    }
    return undefined;
  }

  listAncestorIds(): string[] {
    return this.listAncestors().flatMap(({ destination }) =>
      destination
        ? formatLogId(destination.log, destination.binding.createdAfter)
        : [],
    );
  }

  /** Must follow each change of this document's save state. */
  notifyAncestors(): void {
    this.parent?.dirtyChildren.add(this);
    this.parent?.providers.forEach(({ onChange }) => onChange());
    this.parent?.notifyAncestors();
  }

  /** Must follow each edit. A reader finds it only through the insertions of this document and its ancestors. */
  recordEdit(): void {
    const { parent, doc } = this;
    if (parent && doc._item) {
      parent.providers.forEach(({ onSubdocumentEdit }) =>
        onSubdocumentEdit(doc._item!),
      );
      parent.recordEdit();
    }
  }

  /** Whether this document or a descendant may have content from a snapshot that is in no entry. */
  private hasUnprovedContent(): boolean {
    const [callbacks] = this.providers.values();
    return (
      callbacks?.hasUnprovedContent() === true || this.hasUnprovedSubdocuments()
    );
  }

  hasUnprovedSubdocuments(): boolean {
    return !this.iterateChildren((child) => child.hasUnprovedContent()).next()
      .done;
  }

  hasUnsavedSubdocuments(): boolean {
    return (
      this.listRemovedDocuments().length > 0 ||
      !this.iterateUnsavedChildren().next().done
    );
  }

  /** Returns why the changes of a subdocument are not being saved. */
  findSubdocumentError(): Error | undefined {
    for (const child of this.iterateChildren(
      (child) => child.hasUnsavedChanges() || child.hasUnprovedContent(),
    )) {
      const error = child.findError();
      if (error) {
        return error;
      }
    }
    return this.listRemovedDocuments()
      .map((removed) => removed.findError())
      .find(Boolean);
  }

  /**
   * Runs `flushOnce`, and flushes the whole tree again while awaited changes have moved. Repeating at
   * each level instead would double the waiters with each move.
   */
  async flushThroughMoves(
    flushOnce: (pass: FlushPass) => Promise<void>,
    getFinalError: () => Error | undefined,
  ): Promise<void> {
    const root = this.getRoot();
    const { discardError } = root;
    const pass = { changesMoved: false };
    await flushOnce(pass);
    while (pass.changesMoved) {
      pass.changesMoved = false;
      await root.flushSubdocuments(pass);
      // The tree no longer has the changes of a document that was destroyed after their move.
      const error =
        root.discardError === discardError
          ? getFinalError()
          : root.discardError;
      if (error) {
        throw error;
      }
    }
  }

  async flushSubdocuments(pass: FlushPass): Promise<void> {
    await Promise.all([
      ...this.listRemovedDocuments().map(async (removed) => {
        await removed.flushDocument();
        pass.changesMoved ||= removed.returned;
      }),
      ...[...this.iterateUnsavedChildren()].map((child) =>
        child.flushDocument(pass).catch((error: unknown) => {
          // A deleted subdocument ends its provider. Its changes are in a new instance or a RemovedDocument.
          if (child.retained && !this.doc.subdocs.has(child.doc)) {
            pass.changesMoved = true;
          } else if (this.doc.getSubdocGuids().has(child.doc.guid)) {
            throw error;
          }
        }),
      ),
    ]);
  }

  private listRemovedDocuments(): RemovedDocument[] {
    for (const removed of this.removedDocuments) {
      if (!removed.hasUnsavedChanges()) {
        this.removedDocuments.delete(removed);
      }
    }
    return [...this.removedDocuments];
  }

  private trackChild(doc: Y.Doc): void {
    const child = getTracker(doc);
    child.parent = this;
    child.notifyAncestors();
    child.notifyDescendants();
  }

  /** Includes this document. Their records in IndexedDB name their ancestors. */
  private notifyDescendants(): void {
    this.providers.forEach(({ onChange }) => onChange());
    this.doc.subdocs.forEach((child) => getTracker(child).notifyDescendants());
  }

  private getRoot(): DocumentTracker {
    return this.parent?.getRoot() ?? this;
  }

  private listAncestors(): DocumentTracker[] {
    return this.parent ? [this.parent, ...this.parent.listAncestors()] : [];
  }

  /** Returns undefined if there is nothing to save, or the editor has deleted a document that it was not saving. */
  private saveAfterRemoval(
    queuedUpdates: QueuedUpdate[],
    local: boolean,
  ): RemovedDocument | undefined {
    const [callbacks] = this.providers.values();
    if (!this.hasOwnChanges() || (local && !callbacks?.isConnected())) {
      return undefined;
    }
    const removed = new RemovedDocument(
      this.doc,
      queuedUpdates,
      this.destination ?? this.getMissingProviderError(),
      local,
      () => this.notifyAncestors(),
    );
    this.listAncestors().forEach(({ removedDocuments }) =>
      removedDocuments.add(removed),
    );
    return removed;
  }

  /** Yjs destroys a deleted subdocument later. One that is destroyed already was closed on purpose. */
  private retainUnsavedChanges(local: boolean): void {
    const { doc } = this;
    if (doc.isDestroyed || !this.hasUnsavedChanges()) {
      return;
    }
    if (!this.retained || this.changedAfterRetention) {
      this.retained = true;
      this.changedAfterRetention = false;
      const { retainedUpdates } = this.getRoot();
      const [callbacks] = this.providers.values();
      const queuedUpdates = callbacks?.listQueuedUpdates() ?? [];
      this.removedDocument = this.saveAfterRemoval(queuedUpdates, local);
      retainedUpdates.set(doc.guid, [
        ...(retainedUpdates.get(doc.guid) ?? []),
        {
          update: Y.encodeStateAsUpdate(doc),
          queuedUpdates,
          destination: this.destination,
          removedDocument: this.removedDocument,
        },
      ]);
    }
    doc.subdocs.forEach((child) =>
      getTracker(child).retainUnsavedChanges(local),
    );
  }

  private restoreUnsavedChanges(parent: Y.Doc): void {
    for (const child of parent.subdocs) {
      if (getTracker(child).retained) {
        continue; // Its removal is not complete yet.
      }
      const updates = this.retainedUpdates.get(child.guid);
      if (updates) {
        this.retainedUpdates.delete(child.guid);
        child.load();
        updates.forEach((update) => getTracker(child).applyRetained(update));
      }
      this.restoreUnsavedChanges(child);
    }
  }

  private applyRetained(retained: RetainedUpdate): void {
    this.hasInheritedChanges = true;
    this.destination ??= retained.destination;
    if (retained.destination) {
      const { log, binding, source } = retained.destination;
      this.source.bootstrapId ??= source.bootstrapId;
      const previous = getUnverifiedContent(binding);
      const unverified = getUnverifiedContent(
        this.bindLog(log, binding.createdAfter),
      );
      unverified.addRanges(previous.ranges, this.doc);
      unverified.hasOtherValues ||= previous.hasOtherValues;
    }
    // Without an origin, an UndoManager would take everybody's content for one edit of this user.
    const applyState = () => Y.applyUpdate(this.doc, retained.update, this);
    const [callbacks] = this.providers.values();
    if (callbacks) {
      callbacks.inheritUpdates(retained.queuedUpdates, applyState);
    } else {
      applyState();
    }
    retained.removedDocument?.recordReturn();
  }

  private iterateUnsavedChildren(): Generator<DocumentTracker> {
    return this.iterateChildren((child) => child.hasUnsavedChanges());
  }

  /** `predicate` must be false for a child without unsaved changes and unproved content. */
  private *iterateChildren(
    predicate: (child: DocumentTracker) => boolean,
  ): Generator<DocumentTracker> {
    for (const child of this.dirtyChildren) {
      if (
        !this.doc.subdocs.has(child.doc) &&
        !this.attachedDocs.has(child.doc)
      ) {
        this.dirtyChildren.delete(child);
      } else if (predicate(child)) {
        yield child;
      } else if (
        !child.transaction &&
        child.dirtyChildren.size === 0 &&
        !child.hasUnprovedContent() &&
        !child.hasUnsavedChanges()
      ) {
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

  private hasOwnChanges(): boolean {
    const [callbacks] = this.providers.values();
    return callbacks?.hasOwnChanges() ?? this.isChanged();
  }

  private hasUnsavedChanges(): boolean {
    return (
      this.findProvider()?.hasUnsavedChanges ??
      (this.isChanged() || this.hasUnsavedSubdocuments())
    );
  }

  private findError(): Error | undefined {
    const [entry] = this.providers;
    if (entry) {
      const [{ error }, { isConnected, hasOwnChanges }] = entry;
      if (error || isConnected()) {
        return error;
      }
      return hasOwnChanges()
        ? this.getDisconnectionError()
        : this.findSubdocumentError();
    }
    return this.isChanged()
      ? this.getMissingProviderError()
      : this.findSubdocumentError();
  }

  private async flushDocument(pass: FlushPass): Promise<void> {
    const [callbacks] = this.providers.values();
    if (!callbacks && this.isChanged()) {
      throw this.getMissingProviderError();
    }
    await (callbacks?.flushOnce(pass) ?? this.flushSubdocuments(pass));
  }

  private getDisconnectionError(): Error {
    return (this.disconnectionError ??= new RejectedError(
      "unavailable",
      `the subdocument with guid=${this.doc.guid} has unsaved changes, and its GemlogProvider is disconnected`,
    ));
  }

  private getMissingProviderError(): Error {
    return (this.missingProviderError ??= new RejectedError(
      "invalid",
      `the subdocument with guid=${this.doc.guid} has unsaved changes and no GemlogProvider`,
    ));
  }
}
