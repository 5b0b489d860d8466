import { equalFlat } from "lib0/object";
import * as Y from "yjs";
import { hasCode, RejectedError, toError } from "../errors.js";
import { addAbortListener } from "../timing.js";
import {
  ChangeDatabase,
  requestPersistence,
  type ChangeRecord,
} from "./change-database.js";
import { ChangeRestorer, type RestorerContext } from "./change-restorer.js";
import { ChangeWriter, type StoredChange } from "./change-writer.js";
import {
  createEmptyContent,
  getContentRanges,
  includesRanges,
  isIntegrated,
  subtractRanges,
  type RangeSet,
} from "./content-ranges.js";
import type { Context } from "./context.js";
import {
  decodeContentRanges,
  getUnverifiedContent,
  omitContent,
} from "./unverified-content.js";

/** After this long without a save, the document is stored too, so that it opens without a server. */
const CHECKPOINT_DELAY_MILLIS = 1000;
/** The delay for a checkpoint that lacks only what the log has. */
const CHECKPOINT_REFRESH_MILLIS = 10_000;
/** A checkpoint replaces this many updates. */
const MAX_UPDATE_COUNT = 1000;

export interface LocalStoreContext
  extends
    Pick<Context, "doc" | "progress">,
    Pick<
      RestorerContext,
      | "client"
      | "log"
      | "binding"
      | "source"
      | "onStateChange"
      | "onError"
      | "isLoaded"
      | "onBind"
      | "hasDescendantProvider"
      | "onDescendantLog"
    > {
  hasUnsavedSubdocuments: () => boolean;
  listAncestorIds: () => string[];
  /** Reports restored edits that the document already had, but only from an unchecked snapshot. */
  onUnverifiedEdit: () => void;
  /** Reports a restored update that the log may lack, and for which Yjs emits no event. */
  onPendingUpdate: (update: Uint8Array) => void;
}

interface VersionedChange extends StoredChange {
  /** The version of the progress with which the log has it. */
  version: number;
}

/**
 * Keeps each change of a document in IndexedDB until `progress` says that the log has it, and restores
 * those of earlier pages and other tabs. Applying an update twice is harmless, so tabs need no lock:
 * each removes only the records that it has applied, once they are saved or in a checkpoint of its own.
 */
export class LocalStore {
  readonly restorer: ChangeRestorer;
  private readonly controller = new AbortController();
  private readonly writer: ChangeWriter;
  private writtenIdentity = {};
  /** In ascending order of version. */
  private changes: VersionedChange[] = [];
  /** The unsaved restored updates that lacked a predecessor. */
  private readonly pendingUpdates: Uint8Array[] = [];
  /** Those that the unsaved restored records name. This page may have opened the document by itself. */
  private readonly restoredAncestorIds = new Set<string>();
  /** The whole document. It stays while anything is unsaved, because that may depend on it. */
  private checkpoint?: StoredChange;
  /** Whether the checkpoint and the changes lack content that the log has. */
  private isCheckpointStale = false;
  /** The revision of the unverified content that the checkpoint has. */
  private checkpointRevision?: number;
  private checkpointTimer?: ReturnType<typeof setTimeout>;
  /** As of the latest event. Yjs destroys a document's subdocuments before it. */
  private hasUnsavedSubdocuments = false;

  constructor(private readonly context: LocalStoreContext) {
    const { signal } = this.controller;
    this.writer = new ChangeWriter({
      log: context.log,
      signal,
      getIdentity: () => this.restorer.getIdentity(),
      listAncestorIds: () => this.listAncestorIds(),
      getOldestChange: () => this.checkpoint ?? this.changes[0],
      onLoss: this.handleLoss,
      onError: (cause) => this.reportFailure(cause),
    });
    this.restorer = new ChangeRestorer(
      {
        ...context,
        signal,
        getSubdocumentGuids: () => context.doc.getSubdocGuids(),
        onSubject: () => {
          this.updateIdentity();
          context.onStateChange();
        },
        onRecord: (record) => this.applyRecord(record),
        onObsoleteRecord: (record) => this.writer.removeChange(record),
        onDatabaseError: (cause) => this.reportFailure(cause),
      },
      this.writer.writerId,
    );
    addAbortListener(signal, ChangeDatabase.addCloseListener(this.handleLoss));
    globalThis.addEventListener?.("pagehide", () => this.ensureCheckpoint(), {
      signal,
    });
  }

  /** `update` has the current version of the progress. */
  addUpdate(update: Uint8Array): void {
    if (!this.controller.signal.aborted) {
      const change = {
        ...this.createChange(update),
        version: this.context.progress.version,
      };
      this.changes.push(change);
      this.writer.addChange(change);
    }
  }

  /** Follows a transaction with content from the log. */
  recordRemoteChange(): void {
    this.isCheckpointStale = true;
  }

  /** Must follow each change of the provider's state, outside any transaction. */
  handleStateChange(): void {
    if (!this.controller.signal.aborted) {
      this.restorer.restoreRecords();
      this.hasUnsavedSubdocuments = this.context.hasUnsavedSubdocuments();
      this.removeSavedChanges();
      this.updateIdentity();
      this.scheduleCheckpoint();
    }
  }

  /** Keeps the unsaved changes for a later provider, unless `error` is the deletion of the log. */
  stop(error: Error): void {
    if (this.controller.signal.aborted) {
      return;
    }
    if (hasCode(error, "deleted")) {
      this.removeAllChanges();
    } else {
      this.removeSavedChanges();
    }
    this.controller.abort();
    this.cancelCheckpoint();
  }

  /** Must follow a save of the whole document, or the delete of its log. */
  removeAllChanges(): void {
    this.listChanges().forEach((change) => this.writer.removeChange(change));
    this.changes = [];
    this.checkpoint = undefined;
    this.restoredAncestorIds.clear();
  }

  /** Stores the whole document if anything is unsaved, so that it opens without a server. */
  ensureCheckpoint(): void {
    this.hasUnsavedSubdocuments ||= this.context.hasUnsavedSubdocuments();
    if (!this.checkpoint || this.isCheckpointStale) {
      this.writeCheckpoint();
    }
  }

  private createChange(update: Uint8Array): StoredChange {
    const unverified = getUnverifiedContent(this.context.binding);
    return { update, unverifiedContent: unverified.findInUpdate(update) };
  }

  /**
   * Returns the update to apply, and the deletions in it that are edits. Before the load, the document needs
   * its unverified content for display. Later records may depend on its unverified insertions.
   */
  private prepareUpdate({ update, unverifiedContent }: StoredChange) {
    const { doc, binding, isLoaded } = this.context;
    const { ds } = Y.decodeUpdate(update); // Yjs would apply the start of a corrupt one.
    const ranges = unverifiedContent
      ? decodeContentRanges(unverifiedContent)
      : createEmptyContent();
    // An application may have stored a snapshot with these edits, which are in no entry.
    const wasUnverified = getUnverifiedContent(binding).removeEdits(
      update,
      ranges,
    );
    if (!unverifiedContent) {
      return { update, editedRanges: ds, wasUnverified };
    }
    const { insertions, deletions } = ranges;
    const editedRanges = subtractRanges(ds, deletions);
    if (
      isLoaded() &&
      includesRanges(getContentRanges(doc).insertions, insertions)
    ) {
      return {
        update: omitContent(update, { ...createEmptyContent(), deletions }),
        editedRanges,
        wasUnverified,
      };
    }
    getUnverifiedContent(binding).addRanges(ranges, doc);
    return { update, editedRanges, wasUnverified };
  }

  private listAncestorIds(): string[] {
    const ids = this.context.listAncestorIds();
    return [...new Set([...ids, ...this.restoredAncestorIds])];
  }

  private listChanges(): StoredChange[] {
    return this.checkpoint ? [this.checkpoint, ...this.changes] : this.changes;
  }

  private isUnsaved(): boolean {
    return (
      this.context.progress.hasUnsavedChanges() || this.hasUnsavedSubdocuments
    );
  }

  /** Changes from before the first page must not reach a later log with the same name either. */
  private updateIdentity(): void {
    const identity = {
      ...this.restorer.getIdentity(),
      ancestorIds: String(this.listAncestorIds()),
    };
    if (
      !equalFlat(identity, this.writtenIdentity) &&
      !this.writer.isDiscarded()
    ) {
      this.writtenIdentity = identity;
      this.listChanges().forEach((change) => this.writer.addChange(change));
    }
  }

  private applyRecord(record: ChangeRecord): void {
    const { doc, binding, progress, isLoaded, onPendingUpdate, onError } =
      this.context;
    if (this.controller.signal.aborted) {
      return; // An observer has destroyed the provider.
    }
    let update: Uint8Array;
    let editedRanges: RangeSet;
    let wasUnverified: boolean;
    try {
      ({ update, editedRanges, wasUnverified } = this.prepareUpdate(record));
    } catch (error) {
      return onError(toError(error));
    }
    const unverified = getUnverifiedContent(binding);
    try {
      unverified.runTransaction(
        doc,
        this,
        () => Y.applyUpdate(doc, update),
        editedRanges,
      );
    } catch (observerError) {
      onError(toError(observerError));
    }
    unverified.retainIfCollected(update, doc, editedRanges);
    const isPending = !isIntegrated(update, doc);
    if (isPending) {
      this.pendingUpdates.push(update);
    }
    if (!isLoaded()) {
      progress.recordChange(); // Only the load tells whether the log has it.
    } else if (isPending) {
      onPendingUpdate(update);
    } else if (wasUnverified) {
      this.context.onUnverifiedEdit();
    }
    record.ancestorIds?.forEach((id) => this.restoredAncestorIds.add(id));
    this.changes.push({ ...record, version: progress.version });
  }

  private removeSavedChanges(): void {
    const { doc, log, progress, onError } = this.context;
    const index = this.changes.findIndex(
      ({ version }) => version > progress.getSavedVersion(),
    );
    const saved = this.changes.splice(
      0,
      index < 0 ? this.changes.length : index,
    );
    saved.forEach((change) => this.writer.removeChange(change));
    if (
      !progress.hasUnsavedChanges() &&
      this.pendingUpdates.splice(0).some((update) => !isIntegrated(update, doc))
    ) {
      onError(
        new RejectedError(
          "incomplete",
          `changes from IndexedDB are in log=${log} now, but stay hidden, because they depend on changes that neither has`,
        ),
      );
    }
    this.isCheckpointStale ||= saved.length > 0;
    if (!this.isUnsaved()) {
      this.removeAllChanges();
    }
    if (saved.length > 0 || !this.isUnsaved()) {
      this.cancelCheckpoint();
    }
  }

  /** The site's data was cleared, or another tab has discarded or replaced the records. */
  private readonly handleLoss = (): void => this.writeCheckpoint();

  /** An unsaved edit may depend on unverified content, of which the server can drop the only copy. */
  private lacksUnverifiedContent(): boolean {
    const { binding, progress } = this.context;
    const unverified = getUnverifiedContent(binding);
    return (
      progress.hasUnsavedChanges() &&
      !unverified.isEmpty() &&
      (!this.checkpoint || this.checkpointRevision !== unverified.revision)
    );
  }

  private scheduleCheckpoint(): void {
    if (
      this.changes.length >= MAX_UPDATE_COUNT ||
      this.lacksUnverifiedContent()
    ) {
      this.writeCheckpoint();
    } else if (this.context.client.getStatus().state === "offline") {
      this.ensureCheckpoint();
    } else if (
      this.isUnsaved() &&
      (!this.checkpoint || this.isCheckpointStale)
    ) {
      this.checkpointTimer ??= setTimeout(
        () => this.writeCheckpoint(),
        this.checkpoint ? CHECKPOINT_REFRESH_MILLIS : CHECKPOINT_DELAY_MILLIS,
      );
    }
  }

  private cancelCheckpoint(): void {
    clearTimeout(this.checkpointTimer);
    this.checkpointTimer = undefined;
  }

  private writeCheckpoint(): void {
    this.cancelCheckpoint();
    if (
      !this.isUnsaved() ||
      this.writer.isDiscarded() ||
      this.controller.signal.aborted
    ) {
      return;
    }
    const replaced = this.listChanges();
    this.changes = [];
    this.checkpoint = {
      ...this.createChange(Y.encodeStateAsUpdate(this.context.doc)),
      isCheckpoint: true,
    };
    this.isCheckpointStale = false;
    this.checkpointRevision = getUnverifiedContent(
      this.context.binding,
    ).revision;
    this.writer.addCheckpoint(this.checkpoint, replaced);
    if (this.context.client.getStatus().state === "offline") {
      requestPersistence();
    }
  }

  private reportFailure(cause: unknown): void {
    this.context.onError(
      new Error(
        `the unsaved changes of log=${this.context.log} may not survive a reload, because IndexedDB failed: ${toError(cause).message}`,
        { cause },
      ),
    );
  }
}
