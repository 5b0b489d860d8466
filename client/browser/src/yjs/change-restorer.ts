import { RejectedError, toError } from "../errors.js";
import { sleep } from "../timing.js";
import {
  ChangeDatabase,
  formatLogId,
  NO_SUBJECT,
  type ChangeRecord,
  type LogIdentity,
} from "./change-database.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { EMPTY_ENTRY } from "./entry-format.js";
import { isRefusal } from "./removed-document.js";

/** After this long without the log, stored changes are shown on the assumption that it still exists. */
const RESTORE_TIMEOUT_MILLIS = 2000;

export interface RestorerContext extends Pick<
  Context,
  | "client"
  | "log"
  | "binding"
  | "source"
  | "signal"
  | "onStateChange"
  | "onError"
> {
  /** Whether the document has every entry that the log had when it was opened. */
  isLoaded: () => boolean;
  /** Follows the binding of a document whose log has not answered. */
  onBind: () => void;
  onSubject: () => void;
  onRecord: (record: ChangeRecord) => void;
  /** Reports a record of a deleted log. */
  onObsoleteRecord: (record: ChangeRecord) => void;
  /** Whether a subdocument, at any depth, has a provider of `log`. */
  hasDescendantProvider: (log: string) => boolean;
  getSubdocumentGuids: () => Set<string>;
  /** Reports the log of a subdocument that has records and no provider. It follows the load. */
  onDescendantLog: (log: string) => void;
  onDatabaseError: (cause: unknown) => void;
}

/** Finds the records of earlier pages and other tabs that belong to this subject, cluster and log. */
export class ChangeRestorer {
  /** Resolves once each earlier record is restored or is known not to belong here, or on abort. */
  restored!: Promise<void>;
  /** Whether that is taking longer than a page should wait to show the document. */
  isOverdue = false;
  private resolveRestored?: () => void;
  private subject?: string;
  private bootstrapId?: string;
  private hasLoaded = false;
  /** Whether a server has accepted the page of a restored record without a token. */
  private hasPublicRecord = false;
  /** Whether a client with a subject may save the records without one. */
  private mayAdopt?: boolean;
  private isAdoptionRequested = false;
  private undecidedRecords?: ChangeRecord[];
  private descendantRecords: ChangeRecord[] = [];
  private readonly restoredKeys = new Set<string>();
  /** For each record without a `createdAfter` that was found after the load, whether the log has existed since. */
  private readonly confirmationsByKey = new Map<string, boolean>();

  constructor(
    private readonly context: RestorerContext,
    private readonly ownWriterId: string,
  ) {
    const { client, signal, onStateChange } = context;
    this.startRestore();
    const timer = setTimeout(() => {
      this.isOverdue = true;
      onStateChange();
    }, RESTORE_TIMEOUT_MILLIS);
    signal.addEventListener("abort", () => {
      clearTimeout(timer);
      this.finishRestore();
    });
    void client.getSubject().then((subject) => {
      this.subject = subject;
      context.onSubject();
    });
    void client
      .getConnection(signal)
      .then(({ hello }) => hello)
      .then(
        ({ bootstrapId = "" }) => this.recordCluster(bootstrapId),
        () => undefined, // The provider has stopped.
      );
    void this.readRecords();
  }

  isRestoring(): boolean {
    return this.resolveRestored !== undefined;
  }

  getIdentity(): LogIdentity & { subject: string } {
    return {
      subject: this.subject ?? NO_SUBJECT,
      isPublic:
        this.isPublic() || (this.subject === undefined && this.hasPublicRecord),
      bootstrapId: this.context.source.bootstrapId ?? this.bootstrapId,
      createdAfter: this.context.binding.createdAfter,
    };
  }

  /** An empty or malformed token may precede a sign-in, unless a server has accepted it. */
  private isPublic(): boolean {
    return this.subject === undefined
      ? this.hasLoaded
      : this.subject === NO_SUBJECT;
  }

  /** Also finds the changes of tabs that were closed since. Returns the logs with records of other writers. */
  async readRecords(): Promise<string[]> {
    try {
      const database = await ChangeDatabase.open();
      const { log } = this.context;
      const [records, descendantRecords] = await Promise.all([
        database.readRecords(log),
        database.findDescendantRecords(log),
      ]);
      this.descendantRecords = descendantRecords.filter(
        (record) =>
          record.ancestorIds ||
          !this.hasLoaded ||
          this.namesSubdocument(record),
      );
      this.undecidedRecords = records
        .filter(
          ({ key }) =>
            key[2] !== this.ownWriterId && !this.restoredKeys.has(String(key)),
        )
        .sort((first, second) => first.storedMillis - second.storedMillis);
      void this.confirmLog(this.undecidedRecords);
      const found = [...this.undecidedRecords, ...this.descendantRecords];
      if (
        found.length > 0 &&
        !this.isRestoring() &&
        !this.context.signal.aborted
      ) {
        this.isOverdue = true; // The document stays `synced`.
        this.startRestore();
      }
      this.context.onStateChange();
      if (this.bootstrapId !== undefined) {
        await database.markForeignRecords(records, this.bootstrapId);
      }
      return [...new Set(found.map(({ key }) => key[0]))];
    } catch (cause) {
      this.context.onDatabaseError(cause);
      this.finishRestore();
      return [];
    }
  }

  /**
   * The changes of a page that never loaded the document count as new. If this provider's log was deleted
   * before them, it must not take them, since it would discard them with its own.
   */
  private async confirmLog(records: ChangeRecord[]): Promise<void> {
    const { client, log, binding, signal, onStateChange } = this.context;
    const keys = records
      .filter(
        ({ createdAfter }) => this.hasLoaded && createdAfter === undefined,
      )
      .map(({ key }) => String(key))
      .filter((key) => !this.confirmationsByKey.has(key));
    keys.forEach((key) => this.confirmationsByKey.set(key, false));
    while (keys.length > 0 && !signal.aborted) {
      try {
        await client.getLastEntryNumber(log, { ...binding, signal });
        keys.forEach((key) => this.confirmationsByKey.set(key, true));
        return onStateChange();
      } catch {
        await sleep(RETRY_DELAY_MILLIS, signal); // The document's own read reports the error.
      }
    }
  }

  private awaitsConfirmation({ key, createdAfter }: ChangeRecord): boolean {
    return (
      createdAfter === undefined &&
      this.confirmationsByKey.get(String(key)) === false
    );
  }

  private recordCluster(bootstrapId: string): void {
    this.bootstrapId = bootstrapId;
    void this.readRecords();
  }

  /** Must follow each change of the provider's state, outside any transaction. */
  restoreRecords(): void {
    const { client, binding, isLoaded } = this.context;
    this.hasLoaded ||= isLoaded();
    const records = this.undecidedRecords;
    const needsLoad =
      !isLoaded() && records?.some((record) => record.unverifiedContent);
    const mayWait =
      (binding.createdAfter === undefined ||
        this.bootstrapId === undefined ||
        needsLoad) &&
      !this.isOverdue &&
      client.getStatus().state !== "offline";
    if (!records || (records.length > 0 && mayWait)) {
      return;
    }
    const decideOwnership = (record: ChangeRecord) => {
      const isOwned = this.isOwned(record);
      return isOwned && this.awaitsConfirmation(record) ? undefined : isOwned;
    };
    const owned = records.filter(decideOwnership);
    this.undecidedRecords = records.filter(
      (record) => decideOwnership(record) === undefined,
    );
    for (const record of this.selectRecords(owned)) {
      this.restoredKeys.add(String(record.key));
      this.hasPublicRecord ||= record.isPublic === true;
      this.context.onRecord(record);
    }
    this.reportDescendants();
    if (this.undecidedRecords.length + this.descendantRecords.length === 0) {
      this.undecidedRecords = undefined;
      this.finishRestore();
    } else if (
      this.hasLoaded &&
      !this.isAdoptionRequested &&
      this.undecidedRecords.some((record) => this.isOwned(record) === undefined)
    ) {
      void this.decideAdoption();
    }
  }

  /** By the end of the load, the application has opened the subdocuments that it opens at once. */
  private reportDescendants(): void {
    const { log, binding, hasDescendantProvider, onDescendantLog } =
      this.context;
    this.descendantRecords = this.descendantRecords.filter(
      (record) =>
        (record.key[1] === NO_SUBJECT || this.isOwned(record) !== false) &&
        !hasDescendantProvider(record.key[0]),
    );
    if (this.hasLoaded) {
      const ownIds = [formatLogId(log), formatLogId(log, binding.createdAfter)];
      const logs = this.descendantRecords
        .splice(0)
        .filter((record) => this.isOfCluster(record))
        .filter(
          (record) =>
            record.ancestorIds?.some((id) => ownIds.includes(id)) ??
            this.namesSubdocument(record),
        )
        .map(({ key }) => key[0]);
      new Set(logs).forEach((log) => onDescendantLog(log));
    }
  }

  /** A record of release 0.3.0 names no ancestor, so only the name of its log can show its parent. */
  private namesSubdocument({ key: [log] }: ChangeRecord): boolean {
    return [...this.context.getSubdocumentGuids()].some((guid) =>
      `/${log}/`.includes(`/${guid}/`),
    );
  }

  /** Returns undefined until a token or a server tells. */
  private isOwned(record: ChangeRecord): boolean | undefined {
    const subject = record.key[1];
    if (subject !== NO_SUBJECT) {
      return this.subject === undefined && !this.hasLoaded
        ? undefined
        : subject === this.subject;
    }
    if (this.isPublic() || (record.isPublic && this.subject === undefined)) {
      return true;
    }
    // One of another cluster or a deleted log is never applied.
    return this.hasLoaded && !this.isOfLog(record) ? true : this.mayAdopt;
  }

  /** The author of a record without a subject is unknown, so only a user who may edit the document gets it. */
  private async decideAdoption(): Promise<void> {
    const { client, log, binding, signal, onStateChange } = this.context;
    this.isAdoptionRequested = true;
    const options = { ...binding, signal, snapshotted: true };
    while (this.mayAdopt === undefined && !signal.aborted) {
      try {
        await client.append(log, EMPTY_ENTRY, options);
        this.mayAdopt = true;
      } catch (error) {
        if (isRefusal(toError(error))) {
          this.mayAdopt = false;
        } else {
          await sleep(RETRY_DELAY_MILLIS, signal);
        }
      }
    }
    onStateChange();
  }

  private isOfCluster({ bootstrapId, isForeign }: ChangeRecord): boolean {
    const expected = this.getIdentity().bootstrapId;
    return (
      (bootstrapId ?? expected) === expected &&
      (!isForeign || this.bootstrapId !== undefined)
    );
  }

  private isOfLog(record: ChangeRecord): boolean {
    const { createdAfter } = this.context.binding;
    return (
      this.isOfCluster(record) &&
      (record.createdAfter ?? createdAfter) === createdAfter
    );
  }

  /** Returns the records of this cluster and log. If those are unknown, the latest records decide. */
  private selectRecords(records: ChangeRecord[]): ChangeRecord[] {
    const { binding, source, log, onBind, onError } = this.context;
    const findLatest = <Field extends keyof LogIdentity>(
      candidates: ChangeRecord[],
      field: Field,
    ) =>
      candidates.filter((record) => record[field] !== undefined).at(-1)?.[
        field
      ];
    const previousId = source.bootstrapId;
    if (this.bootstrapId === undefined) {
      source.bootstrapId ??= findLatest(
        records.filter(({ isForeign }) => !isForeign),
        "bootstrapId",
      );
    }
    const ofCluster = records.filter((record) => this.isOfCluster(record));
    const createdAfter =
      binding.createdAfter ?? findLatest(ofCluster, "createdAfter");
    if (
      binding.createdAfter !== createdAfter ||
      source.bootstrapId !== previousId
    ) {
      binding.createdAfter = createdAfter;
      onBind();
    }
    const obsolete = ofCluster.filter(
      (record) => (record.createdAfter ?? Infinity) < (createdAfter ?? 0),
    );
    if (obsolete.length > 0) {
      obsolete.forEach(this.context.onObsoleteRecord);
      onError(
        new RejectedError(
          "deleted",
          `the unsaved changes in IndexedDB were discarded, because log=${log} was deleted after them`,
        ),
      );
    }
    return records.filter((record) => this.isOfLog(record));
  }

  private startRestore(): void {
    this.restored = new Promise((resolve) => (this.resolveRestored = resolve));
  }

  private finishRestore(): void {
    if (this.resolveRestored) {
      this.resolveRestored();
      this.resolveRestored = undefined;
      this.context.onStateChange();
    }
  }
}
