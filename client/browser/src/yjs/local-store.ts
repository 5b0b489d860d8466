import * as Y from "yjs";
import { hasCode, RejectedError, toError } from "../errors.js";
import {
  ChangeDatabase,
  type ChangeRecord,
  type LogIdentity,
} from "./change-database.js";
import { ChangeWriter, type StoredChange } from "./change-writer.js";
import type { Context } from "./context.js";

/** After this long without the log, stored changes are shown on the assumption that it still exists. */
const RESTORE_TIMEOUT_MILLIS = 2000;
/** After this long without a save, the document is stored too, so that it opens without a server. */
const CHECKPOINT_DELAY_MILLIS = 1000;
/** A checkpoint replaces this many updates. */
const MAX_UPDATE_COUNT = 1000;

export interface LocalStoreContext extends Pick<
  Context,
  | "client"
  | "log"
  | "binding"
  | "doc"
  | "progress"
  | "onStateChange"
  | "onError"
> {
  /** Whether the document has every entry that the log had when it was opened, and has reported all of its changes. */
  isLoaded: () => boolean;
  /** Follows the binding of a document whose log has not answered. */
  onBind: () => void;
  /** Reports that the restored changes belong to another cluster. */
  onForeignCluster: (error: Error) => void;
}

/**
 * Keeps a document's unsaved changes in IndexedDB, and restores those of earlier pages and other
 * tabs. Applying an update twice is harmless, so tabs need no lock: each removes only the records
 * that it has applied, and only once they are in the log or in a checkpoint of its own.
 */
export class LocalStore {
  /** Resolves once the earlier changes are restored, or are late. */
  readonly restored: Promise<void>;
  private resolveRestored?: () => void;
  private readonly controller = new AbortController();
  private readonly writer: ChangeWriter;
  private subject?: string;
  private bootstrapId?: string;
  /** That of changes which were restored before a server answered. */
  private expectedBootstrapId?: string;
  private writtenIdentity: LogIdentity = {};
  /** In ascending order of version. */
  private updates: (StoredChange & { version: number })[] = [];
  /** Checkpoints and restored changes, which may depend on content that the document lacks. */
  private states: StoredChange[] = [];
  private hasCheckpoint = false;
  private unrestoredRecords?: ChangeRecord[];
  private restoreOverdue = false;
  private readonly restoreTimer: ReturnType<typeof setTimeout>;
  private checkpointTimer?: ReturnType<typeof setTimeout>;

  constructor(private readonly context: LocalStoreContext) {
    const { client, log } = context;
    const { signal } = this.controller;
    this.restored = new Promise((resolve) => (this.resolveRestored = resolve));
    this.writer = new ChangeWriter(
      log,
      () => this.getIdentity(),
      (cause) => this.reportFailure(cause),
    );
    this.restoreTimer = setTimeout(() => {
      this.restoreOverdue = true;
      this.restoreRecords();
      this.finishRestore();
    }, RESTORE_TIMEOUT_MILLIS);
    globalThis.addEventListener?.("pagehide", () => this.writeCheckpoint(), {
      signal,
    });
    void client.getSubject().then((subject) => {
      this.subject = subject;
      this.writer.setSubject(subject);
      return this.readRecords();
    });
    void client
      .getConnection(signal)
      .then(({ hello }) => hello)
      .then(
        ({ bootstrapId }) => this.checkCluster(bootstrapId),
        () => undefined, // The store has stopped.
      );
  }

  isRestoring(): boolean {
    return this.resolveRestored !== undefined;
  }

  /** `update` has the current version of the progress. */
  addUpdate(update: Uint8Array): void {
    if (!this.controller.signal.aborted) {
      const change = { update, version: this.context.progress.version };
      this.updates.push(change);
      this.writer.addChange(change);
    }
  }

  /** Must follow each change of the provider's state, outside any transaction. */
  handleStateChange(): void {
    if (!this.controller.signal.aborted) {
      this.restoreRecords();
      this.removeSavedChanges();
      this.updateIdentity();
      this.scheduleCheckpoint();
    }
  }

  /** Also finds the changes of tabs that were closed during an outage. */
  async readRecords(): Promise<void> {
    try {
      if (this.subject !== undefined) {
        const database = await ChangeDatabase.open();
        this.unrestoredRecords = await database.readRecords(
          this.context.log,
          this.subject,
        );
        this.handleStateChange();
      }
    } catch (cause) {
      this.reportFailure(cause);
      this.finishRestore();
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
    clearTimeout(this.checkpointTimer);
    this.finishRestore();
  }

  /** Must follow a save of the whole document. */
  removeIntegratedChanges(): void {
    const { doc } = this.context;
    const incomplete = this.states.filter(
      ({ update }) => !isIntegrated(update, doc),
    );
    this.states = this.states.filter((state) => !incomplete.includes(state));
    this.removeAllChanges();
    this.states = incomplete;
    this.hasCheckpoint = false;
  }

  private removeAllChanges(): void {
    [...this.updates.splice(0), ...this.states.splice(0)].forEach((change) =>
      this.writer.removeChange(change),
    );
  }

  private getIdentity(): LogIdentity {
    return {
      bootstrapId: this.expectedBootstrapId ?? this.bootstrapId,
      createdAfter: this.context.binding.createdAfter,
    };
  }

  private checkCluster(bootstrapId = ""): void {
    this.bootstrapId = bootstrapId;
    if ((this.expectedBootstrapId ?? bootstrapId) !== bootstrapId) {
      this.context.onForeignCluster(
        new RejectedError(
          "history-changed",
          `the changes of log=${this.context.log} in IndexedDB belong to bootstrapId=${this.expectedBootstrapId}, but the cluster has ${bootstrapId}: open the document again`,
        ),
      );
    }
  }

  /** Changes from before the first page must not reach a later log with the same name either. */
  private updateIdentity(): void {
    const { bootstrapId, createdAfter } = this.getIdentity();
    if (
      bootstrapId !== this.writtenIdentity.bootstrapId ||
      createdAfter !== this.writtenIdentity.createdAfter
    ) {
      this.writtenIdentity = { bootstrapId, createdAfter };
      [...this.states, ...this.updates].forEach((change) =>
        this.writer.addChange(change),
      );
    }
  }

  private restoreRecords(): void {
    const { client, binding } = this.context;
    const records = this.unrestoredRecords;
    const mayWait =
      (binding.createdAfter === undefined || this.bootstrapId === undefined) &&
      !this.restoreOverdue &&
      client.getStatus().state !== "offline";
    if (!records || (records.length > 0 && mayWait)) {
      return;
    }
    this.unrestoredRecords = undefined;
    const knownKeys = new Set(this.states.map(({ key }) => String(key)));
    this.selectRecords(
      records
        .filter(({ key }) => key[2] !== this.writer.writerId)
        .filter(({ key }) => !knownKeys.has(String(key)))
        .sort((first, second) => first.storedMillis - second.storedMillis),
    ).forEach((record) => this.applyRecord(record));
    this.finishRestore();
  }

  /** Returns the records of this cluster and log. If those are unknown, the latest records decide. */
  private selectRecords(records: ChangeRecord[]): ChangeRecord[] {
    const { binding, log, onBind, onError } = this.context;
    const findLatest = <Field extends keyof LogIdentity>(
      candidates: ChangeRecord[],
      field: Field,
    ) =>
      candidates.filter((record) => record[field] !== undefined).at(-1)?.[
        field
      ];
    if (this.bootstrapId === undefined) {
      this.expectedBootstrapId ??= findLatest(records, "bootstrapId");
    }
    const { bootstrapId } = this.getIdentity();
    const ofCluster = records.filter(
      (record) => (record.bootstrapId ?? bootstrapId) === bootstrapId,
    );
    const createdAfter =
      binding.createdAfter ?? findLatest(ofCluster, "createdAfter");
    if (binding.createdAfter !== createdAfter) {
      binding.createdAfter = createdAfter;
      onBind();
    }
    const obsolete = ofCluster.filter(
      (record) => (record.createdAfter ?? Infinity) < (createdAfter ?? 0),
    );
    if (obsolete.length > 0) {
      obsolete.forEach(({ key, update }) =>
        this.writer.removeChange({ key, update }),
      );
      onError(
        new RejectedError(
          "deleted",
          `the unsaved changes in IndexedDB were discarded, because log=${log} was deleted after them`,
        ),
      );
    }
    return ofCluster.filter(
      (record) => (record.createdAfter ?? createdAfter) === createdAfter,
    );
  }

  private applyRecord({ key, update }: ChangeRecord): void {
    try {
      Y.decodeUpdate(update); // Yjs would apply the start of a corrupt one.
      this.states.push({ key, update });
      Y.applyUpdate(this.context.doc, update, this);
    } catch (error) {
      this.context.onError(toError(error));
    }
  }

  private finishRestore(): void {
    if (this.resolveRestored) {
      this.resolveRestored();
      this.resolveRestored = undefined;
      this.context.onStateChange();
    }
    if (this.controller.signal.aborted) {
      clearTimeout(this.restoreTimer);
    }
  }

  private removeSavedChanges(): void {
    const { progress, isLoaded } = this.context;
    const index = this.updates.findIndex(
      ({ version }) => version > progress.getSavedVersion(),
    );
    const saved = this.updates.splice(
      0,
      index < 0 ? this.updates.length : index,
    );
    if (isLoaded() && !progress.hasUnsavedChanges()) {
      this.removeIntegratedChanges();
    }
    saved.forEach((change) => this.writer.removeChange(change));
    if (saved.length > 0 || !progress.hasUnsavedChanges()) {
      clearTimeout(this.checkpointTimer);
      this.checkpointTimer = undefined;
    }
  }

  private scheduleCheckpoint(): void {
    const { client, progress } = this.context;
    if (this.updates.length >= MAX_UPDATE_COUNT) {
      this.hasCheckpoint = false;
      this.writeCheckpoint();
    } else if (client.getStatus().state === "offline") {
      this.writeCheckpoint();
    } else if (progress.hasUnsavedChanges() && !this.hasCheckpoint) {
      this.checkpointTimer ??= setTimeout(
        () => this.writeCheckpoint(),
        CHECKPOINT_DELAY_MILLIS,
      );
    }
  }

  private writeCheckpoint(): void {
    const { doc, progress } = this.context;
    if (progress.hasUnsavedChanges() && !this.hasCheckpoint) {
      const checkpoint = { update: Y.encodeStateAsUpdate(doc) };
      this.removeAllChanges();
      this.hasCheckpoint = true;
      this.states.push(checkpoint);
      this.writer.addChange(checkpoint);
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

/** Returns whether no part of `update` still waits for content that it depends on. */
function isIntegrated(update: Uint8Array, { store }: Y.Doc): boolean {
  if (!store.pendingStructs && !store.pendingDs) {
    return true;
  }
  const { structs, ds } = Y.decodeUpdate(update);
  return (
    structs.every(
      ({ id, length }) => id.clock + length <= Y.getState(store, id.client),
    ) &&
    [...ds.clients].every(([client, ranges]) =>
      ranges.every(
        ({ clock, len }) => clock + len <= Y.getState(store, client),
      ),
    )
  );
}
