import { ObservableV2 } from "lib0/observable";
import { Awareness } from "y-protocols/awareness";
import * as Y from "yjs";
import type { GemlogClient } from "../client.js";
import { checkInteger, hasCode, RejectedError, toError } from "../errors.js";
import { AwarenessSync } from "./awareness-sync.js";
import { updateAwarenessClientId } from "./client-id.js";
import type { Context, LogBinding } from "./context.js";

import { DocumentSync } from "./document-sync.js";
import {
  getTracker,
  type DocumentTracker,
  type FlushPass,
} from "./document-tracker.js";
import { LocalStore } from "./local-store.js";
import { MissingContentError } from "./read-start.js";
import {
  isRefusal,
  RemovedDocument,
  type Destination,
} from "./removed-document.js";
import { SaveProgress } from "./save-progress.js";
import { StallMonitor } from "./stall-monitor.js";
import type {
  ConnectionStatus,
  ProviderEvents,
  ProviderOptions,
  SaveState,
} from "./types.js";
import { getUnverifiedContent } from "./unverified-content.js";

const DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 128 << 10;

/** Keeps a Yjs document in the log `log`. Its interface follows that of y-websocket's provider. */
export class GemlogProvider extends ObservableV2<ProviderEvents> {
  readonly awareness: Awareness;
  private readonly ownsAwareness: boolean;
  private readonly snapshotThresholdBytes: number;
  private readonly progress = new SaveProgress();
  private readonly tracker: DocumentTracker;
  private readonly binding: LogBinding;
  private readonly store?: LocalStore;
  private readonly stallMonitor: StallMonitor;
  /** Counts the pages and saves of all connections. */
  private syncEventCount = 0;
  /** End the pending calls of `flush`, which may be waiting only for other documents. */
  private readonly flushRejecters = new Set<(error: Error) => void>();
  private readonly removeStatusListener: () => void;
  private connection?: { controller: AbortController; sync: DocumentSync };
  private awarenessSync?: AwarenessSync;
  /** Why the provider will never save again. */
  private finalError?: Error;
  /** Whether a local transaction or its observers are running, which precede its update event. */
  private inTransaction = false;
  /** Why the document no longer reports its changes. */
  private transactionError?: Error;
  private eventsScheduled = false;
  private destroyed = false;
  /** Whether it belongs to {@link saveUnopenedSubdocument}, whose caller also saves the descendants. */
  private isHidden = false;
  private emitted: Pick<
    GemlogProvider,
    "status" | "synced" | "saveState" | "error"
  > = {
    status: "disconnected",
    synced: false,
    saveState: "offline",
    error: undefined,
  };

  constructor(
    readonly client: GemlogClient,
    readonly log: string,
    readonly doc: Y.Doc,
    {
      awareness,
      connect = true,
      createdAfter,
      persist = true,
      snapshotThresholdBytes = DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
    }: ProviderOptions = {},
  ) {
    super();
    if (snapshotThresholdBytes !== Infinity) {
      checkInteger("snapshotThresholdBytes", snapshotThresholdBytes, 1);
    }
    if (createdAfter !== undefined) {
      checkInteger("createdAfter", createdAfter, 0);
    }
    this.snapshotThresholdBytes = snapshotThresholdBytes;
    this.awareness = awareness ?? new Awareness(doc);
    this.ownsAwareness = !awareness;
    this.tracker = getTracker(doc);
    this.binding = this.tracker.bindLog(log, createdAfter);
    this.stallMonitor = new StallMonitor(client, log, () =>
      this.scheduleEvents(),
    );
    this.store =
      persist && "indexedDB" in globalThis ? this.openStore() : undefined;
    updateAwarenessClientId(this.awareness);
    this.tracker.addProvider(this, this.getDestination(), {
      isConnected: () => this.connection !== undefined,
      hasOwnChanges: () => this.hasOwnChanges(),
      readRecords: () => this.store?.restorer.readRecords(),
      hasUnprovedContent: () => this.hasUnprovedContent(),
      onSubdocumentEdit: (item) => {
        if (getUnverifiedContent(this.binding).removeInsertion(item)) {
          this.recordUnverifiedEdit();
        }
      },
      flushOnce: (pass) => this.flushOnce(pass),
      listQueuedUpdates: () => this.connection?.sync.listQueuedUpdates() ?? [],
      inheritUpdates: (updates, applyState) =>
        this.connection
          ? this.connection.sync.inheritUpdates(updates, applyState)
          : applyState(),
      onChange: () => this.scheduleOwnEvents(),
    });
    if (doc.store.clients.size > 0) {
      this.progress.recordChange();
      this.tracker.recordEdit();
      this.store?.addUpdate(Y.encodeStateAsUpdate(doc));
    }
    doc.on("beforeTransaction", this.handleTransactionStart);
    doc.on("afterAllTransactions", this.handleTransactionsEnd);
    doc.on("afterTransactionCleanup", this.selectUpdate);
    doc.on("update", this.handleUpdate);
    doc.on("destroy", this.handleDocumentDestroy);
    this.removeStatusListener = client.addStatusListener(({ state, error }) => {
      this.stallMonitor.recordFailure(error);
      if (state === "connected") {
        void this.store?.restorer.readRecords();
      }
      this.handleClientStatus();
    });
    this.handleClientStatus();
    if (connect) {
      this.connect();
    }
  }

  private getDestination(): Destination {
    const { client, log, binding } = this;
    return { client, log, binding, source: this.tracker.source };
  }

  private openStore(): LocalStore {
    const { doc, progress } = this;
    return new LocalStore({
      ...this.getDestination(),
      doc,
      progress,
      onStateChange: () => this.scheduleEvents(),
      onError: (error) => this.emitError(error),
      isLoaded: () => this.isLoaded(),
      onUnverifiedEdit: () => this.recordUnverifiedEdit(),
      hasUnsavedSubdocuments: () => this.tracker.hasUnsavedSubdocuments(),
      listAncestorIds: () => this.tracker.listAncestorIds(),
      hasDescendantProvider: (log) =>
        this.isHidden || this.tracker.findCallbacks(log) !== undefined,
      onDescendantLog: (log) => this.saveUnopenedSubdocument(log),
      onPendingUpdate: (update) => this.handleUpdate(update, this.store),
      onBind: () => {
        if (this.connection) {
          this.disconnect();
          this.connect();
        }
      },
    });
  }

  /**
   * Saves what IndexedDB has for a descendant's `log`. Changes that the log cannot take stay there, and are
   * reported. See journal/yjs-unopened-subdocument.md.
   */
  private saveUnopenedSubdocument(log: string): void {
    const doc = new Y.Doc({ gc: false }); // The subdocument may keep deleted content.
    const provider = new GemlogProvider(this.client, log, doc, {
      connect: false,
      snapshotThresholdBytes: Infinity,
    });
    provider.isHidden = true;
    provider.awareness.setLocalState(null);
    provider.connect();
    provider.on("error", (error) => {
      if (!hasCode(error, "incomplete")) {
        this.emitError(error);
      }
    });
    provider.on("connection-error", (error) => {
      if (isRefusal(error) || error instanceof MissingContentError) {
        provider.stopPermanently(error);
      }
    });
    this.tracker.attachDocument(doc);
    void provider
      .flush()
      .catch((error: Error) => {
        if (!provider.hasOwnChanges()) {
          this.emitError(error); // Its `destroy` reports the other failures.
        }
      })
      .finally(() => doc.destroy());
  }

  get status(): ConnectionStatus {
    const { state } = this.client.getStatus();
    return !this.connection || state === "offline" || state === "closed"
      ? "disconnected"
      : state;
  }

  /** Whether the document has been loaded from the log and from IndexedDB. An outage does not reset it. */
  get synced(): boolean {
    return (
      this.isLoaded() && (!this.isRestoring() || this.store!.restorer.isOverdue)
    );
  }

  private isRestoring(): boolean {
    return this.store?.restorer.isRestoring() ?? false;
  }

  private isLoaded(): boolean {
    return this.connection?.sync.isLoaded() ?? false;
  }

  /** Identifies the log once a page has arrived. Store it with a local copy of the document. */
  get createdAfter(): number | undefined {
    return this.binding.createdAfter;
  }

  get saveState(): SaveState {
    if (!this.synced || this.error) {
      return "offline";
    }
    return this.hasUnsavedChanges ||
      this.hasUnprovedContent() ||
      this.tracker.hasUnprovedSubdocuments()
      ? "saving"
      : "saved";
  }

  private hasUnprovedContent(): boolean {
    return this.connection?.sync.hasUnprovedContent() ?? false;
  }

  /** Whether an edit may be unsaved: of the document, of a subdocument, or of an earlier page in IndexedDB. */
  get hasUnsavedChanges(): boolean {
    return (
      this.hasOwnChanges() ||
      this.isRestoring() ||
      this.tracker.hasUnsavedSubdocuments()
    );
  }

  /** Why the provider is `offline`. It is undefined while loading, and after `disconnect`. */
  get error(): Error | undefined {
    if (!this.connection || this.transactionError) {
      return this.finalError ?? this.transactionError;
    }
    return this.status === "disconnected"
      ? this.client.getStatus().error
      : (this.connection.sync.getError() ??
          this.stallMonitor.error ??
          this.tracker.findSubdocumentError());
  }

  /** Returns the token's subject that the server has stamped on the awareness state of another `clientId`. */
  findSubject(clientId: number): string | undefined {
    return this.awarenessSync?.peers.findSubject(clientId);
  }

  connect(): void {
    if (this.connection || this.finalError) {
      return;
    }
    const controller = new AbortController();
    const context: Context = {
      ...this.getDestination(),
      doc: this.doc,
      origin: this,
      progress: this.progress,
      snapshotThresholdBytes: this.snapshotThresholdBytes,
      signal: controller.signal,
      onStateChange: () => {
        this.syncEventCount++;
        this.scheduleEvents();
      },
      onFinalError: (error) => this.stopPermanently(error),
      onError: (error) => this.emitError(error),
    };
    this.connection = { controller, sync: new DocumentSync(context) };
    if (this.doc.store.clients.size > 0) {
      // With this base, the later transactions complete the log, and need not fit one append together.
      this.connection.sync.addUpdate(
        Y.encodeStateAsUpdate(this.doc),
        /* isAtomic= */ false,
      );
    }
    this.awarenessSync = new AwarenessSync(context, this.awareness);
    this.scheduleEvents();
  }

  /** Stops at once. Unsaved changes stay in the document, and `connect` sends them. */
  disconnect(): void {
    this.connection?.controller.abort(this.finalError);
    this.connection = undefined;
    this.scheduleEvents();
  }

  /** Resolves once every change so far is durable. It waits out any outage, until `destroy`, the client's `close` or a delete of the log. */
  flush(): Promise<void> {
    return new Promise((resolve, reject) => {
      this.flushRejecters.add(reject);
      void Promise.all([this.flushTree(), this.flushRecords()])
        .then(() => resolve(), reject)
        .finally(() => this.flushRejecters.delete(reject));
    });
  }

  private flushTree(): Promise<void> {
    return this.tracker.flushThroughMoves(
      (pass) => this.flushOnce(pass),
      () => this.finalError,
    );
  }

  /** Another tab may have closed with unsaved changes since the last read of IndexedDB. */
  private async flushRecords(): Promise<void> {
    const logs = (await this.store?.restorer.readRecords()) ?? [];
    // Concurrent reads share one scan of the database.
    await Promise.all(
      logs
        .filter((log) => log !== this.log)
        .map(async (log) => this.tracker.findCallbacks(log)?.readRecords()),
    );
    if (logs.length > 0 && !this.finalError) {
      await this.flushTree();
    }
  }

  private async flushOnce(pass: FlushPass): Promise<void> {
    if (this.isRestoring()) {
      await this.store?.restorer.restored;
    }
    if (this.doc._transactionCleanups.length > 0) {
      await Promise.resolve(); // A transaction ends before the next microtask.
    }
    this.checkTransactionEnd();
    const error = this.finalError ?? this.transactionError;
    if (error) {
      throw error;
    }

    await Promise.all([
      this.progress.waitUntilSaved(),

      this.tracker.flushSubdocuments(pass),
    ]);
  }

  /**
   * Stores a confirmed snapshot, through which the log's retention may trim it, and returns the number
   * of its last entry. It trims nothing. The token needs `manage`.
   */
  async compact(): Promise<number> {
    if (!this.connection?.sync.isLoaded()) {
      throw new RejectedError("invalid", `log=${this.log} is not synced`);
    }
    return this.connection.sync.confirmSnapshot();
  }

  /** Leaves the client open, which goes on saving the unsaved changes. Only `flush` waits for them. */
  override destroy(): void {
    this.recordRunningTransaction();
    if (!this.destroyed && !this.tracker.isRetained()) {
      this.store?.ensureCheckpoint();
      if (this.hasOwnChanges()) {
        void this.saveInBackground();
      }
    } else if (!this.destroyed) {
      // An ancestor would otherwise append the records again, perhaps after the log's delete.
      void this.tracker
        .waitForRemoval()
        .then((isSaved) => isSaved && this.store?.removeAllChanges());
    }
    this.destroyed = true;
    this.stopPermanently(
      new Error(`the provider of log=${this.log} is destroyed`),
    );
    this.removeStatusListener();
    this.doc.off("beforeTransaction", this.handleTransactionStart);
    this.doc.off("afterAllTransactions", this.handleTransactionsEnd);
    this.doc.off("afterTransactionCleanup", this.selectUpdate);
    this.doc.off("update", this.handleUpdate);
    this.doc.off("destroy", this.handleDocumentDestroy);
    if (this.ownsAwareness) {
      this.awareness.destroy();
    }
    super.destroy();
  }

  /** Reports a failure to the current `error` listeners, or to the console if there are none. */
  private async saveInBackground(): Promise<void> {
    const { log, connection } = this;
    const listeners = [
      ...(this._observers.get("error") ?? []),
    ] as ProviderEvents["error"][];
    const copy = new RemovedDocument(
      this.doc,
      connection?.sync.listQueuedUpdates() ?? [],
      connection
        ? this.getDestination()
        : (this.finalError ?? new Error("the provider is disconnected")),
      /* local= */ false,
      () => undefined,
    );
    try {
      await copy.flushDocument();
      this.store?.removeAllChanges();
    } catch (cause) {
      const error = new Error(
        `the destroyed provider of log=${log} has unsaved changes: ${toError(cause).message}`,
        { cause },
      );
      copy.stopSaving(error);
      if (listeners.length === 0) {
        console.error(error);
      }
      listeners.forEach((listener) => listener(error));
    }
  }

  private readonly handleDocumentDestroy = () => this.destroy();

  private readonly handleTransactionStart = ({
    local,
    origin,
  }: Y.Transaction) => {
    this.inTransaction ||= local || origin !== this;
    this.scheduleOwnEvents();
  };

  /**
   * Must not run within a transaction. Yjs emits no more `update` events after an exception that
   * `deferListenerExceptions` cannot intercept: one from before the first provider, or from `gcFilter`.
   */
  private checkTransactionEnd(): void {
    this.inTransaction = this.doc._transactionCleanups.length > 0;
    if (this.inTransaction && !this.transactionError) {
      this.transactionError = new RejectedError(
        "invalid",
        `the Y.Doc of log=${this.log} reports no more changes, because its gcFilter has thrown, or an event listener did before its first provider was created`,
      );
      this.scheduleEvents();
    }
  }

  private readonly handleTransactionsEnd = () => {
    this.inTransaction = false;
  };

  /** Yjs next encodes the transaction if anything listens, which for a snapshot is the whole document. */
  private readonly selectUpdate = (transaction: Y.Transaction): void => {
    if (this.connection?.sync.isStored(transaction)) {
      this.doc.off("update", this.handleUpdate);
      this.store?.recordRemoteChange();
    } else if (!this.destroyed) {
      this.doc.on("update", this.handleUpdate);
    }
  };

  private readonly handleUpdate = (
    update: Uint8Array,
    origin: unknown,
    _doc?: Y.Doc,
    transaction?: Y.Transaction,
  ): void => {
    this.progress.recordChange();
    this.tracker.recordEdit();
    this.connection?.sync.addUpdate(
      update,
      /* isAtomic= */ transaction?.local ?? false,
    );
    if (origin !== this.store) {
      this.store?.addUpdate(update);
    }
    this.scheduleEvents();
  };

  /** An observer may destroy the provider before Yjs emits the update of its transaction. */
  private recordRunningTransaction(): void {
    if (this.inTransaction && !this.destroyed) {
      this.inTransaction = false;
      this.handleUpdate(Y.encodeStateAsUpdate(this.doc), undefined);
    }
  }

  /** Follows the removal of content from the unverified content, since the log must have it. */
  private recordUnverifiedEdit(): void {
    this.progress.recordChange();
    this.tracker.recordEdit();
    this.connection?.sync.scheduleComparison();
    this.scheduleEvents();
  }

  private hasOwnChanges(): boolean {
    return this.inTransaction || this.progress.hasUnsavedChanges();
  }

  private handleClientStatus(): void {
    const { state, error } = this.client.getStatus();
    if (state === "closed" && error) {
      this.stopPermanently(error);
    }
    this.scheduleEvents();
  }

  private stopPermanently(error: Error): void {
    this.finalError ??= error;
    if (this.hasUnsavedChanges) {
      this.flushRejecters.forEach((reject) => reject(error));
    }
    this.progress.rejectWaiters(error);
    this.store?.stop(error);

    this.tracker.removeProvider(this, this.hasOwnChanges());
    this.disconnect();
  }

  /** A load or the check of a snapshot advances with each page, and a save only with an acknowledgment. */
  private getProgressMark(): number | undefined {
    if (!this.connection || this.status === "disconnected") {
      return undefined;
    }
    if (
      !this.isLoaded() ||
      (this.hasUnprovedContent() &&
        !getUnverifiedContent(this.binding).getError())
    ) {
      return -1 - this.syncEventCount;
    }
    return this.progress.hasUnsavedChanges()
      ? this.progress.getSavedVersion()
      : undefined;
  }

  private emitError(error: Error): void {
    queueMicrotask(() => this.emit("error", [error]));
  }

  private scheduleEvents(): void {
    this.scheduleOwnEvents();
    this.tracker.notifyAncestors();
  }

  /** In a microtask, a listener sees a consistent state, and its exception interrupts nothing. */
  private scheduleOwnEvents(): void {
    if (!this.eventsScheduled) {
      this.eventsScheduled = true;
      queueMicrotask(() => this.emitChanges());
    }
  }

  private emitChanges(): void {
    this.store?.handleStateChange();
    this.stallMonitor.recordState(this.getProgressMark());
    this.checkTransactionEnd();
    this.eventsScheduled = false;
    const { emitted, status, synced, saveState, error } = this;
    this.emitted = { status, synced, saveState, error };
    // This event is first, because a listener of the others may edit the document.
    if (saveState !== emitted.saveState || error !== emitted.error) {
      this.emit("save-state", [{ state: saveState, error }]);
    }
    if (error && error !== emitted.error) {
      this.emit("connection-error", [error]);
    }
    if (status !== emitted.status) {
      this.emit("status", [{ status }]);
    }
    if (synced !== emitted.synced) {
      this.emit("synced", [synced]);
      this.emit("sync", [synced]);
    }
  }
}
