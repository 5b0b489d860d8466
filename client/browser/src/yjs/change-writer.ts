import { uuidv4 } from "lib0/random";
import {
  ChangeDatabase,
  type ChangeKey,
  type ChangeRecord,
  type LogIdentity,
} from "./change-database.js";
import {
  backUpRecords,
  isPageUnloading,
  listBackups,
  listenForUnload,
  removeBackups,
  setBackupCallback,
} from "./unload-backup.js";

/** A change that is still unsaved after this long is written again, with strict durability. */
const STRICT_WRITE_DELAY_MILLIS = 1000;

/** An update that is in the database, or about to be. */
export interface StoredChange extends Pick<
  ChangeRecord,
  "update" | "unverifiedContent"
> {
  /** Absent until its first write. */
  key?: ChangeKey;
  /** Whether it is the whole document. */
  isCheckpoint?: boolean;
}

export interface WriterContext {
  log: string;
  /** Once it is aborted, another provider may own the records. */
  signal: AbortSignal;
  getIdentity: () => LogIdentity & { subject: string };
  listAncestorIds: () => string[];
  /** Returns the change that the later ones depend on. */
  getOldestChange: () => StoredChange | undefined;
  /** Reports that the oldest change has left the database. */
  onLoss: () => void;
  onError: (cause: unknown) => void;
}

/** Counts the calls of `discardStoredChanges`. */
let discardCount = 0;
/** The count after the latest call for each log, and for all logs under undefined. */
const discardCountsByLog = new Map<string | undefined, number>();

/** Removes the unsaved changes that this browser keeps for `log`, or for every log, whatever their subject. */
export async function discardStoredChanges(log?: string): Promise<void> {
  discardCountsByLog.set(log, ++discardCount);
  removeBackups(listBackups(log));
  await (await ChangeDatabase.open()).removeRecords(log);
}

/**
 * Writes the additions and removals of each task in one transaction. Those are relaxed, because strict
 * ones would queue behind the disk: see journal/yjs-power-loss.md. Owned by one provider.
 */
export class ChangeWriter {
  readonly writerId = uuidv4();
  private readonly added = new Set<StoredChange>();
  /** The unwritten changes that a checkpoint in `added` replaces. An unload may abort that checkpoint. */
  private replacedRecords: ChangeRecord[] = [];
  /** The written changes that a power loss could still remove. */
  private readonly relaxedChanges = new Set<StoredChange>();
  private strictWriteTimer?: ReturnType<typeof setTimeout>;
  private isStrictWriteDue = false;
  private removedKeys: ChangeKey[] = [];
  private sequence = 0;
  private discardCountAtLastAddition = discardCount;
  private scheduled = false;
  /** For each write in progress, its records once it has any. */
  private readonly runningWrites = new Set<{
    records: ChangeRecord[];
    checkpoints: ChangeRecord[];
    discardCount: number;
  }>();
  /** Whether the last transaction with additions failed. Its changes are part of the next. */
  private failing = false;

  constructor(private readonly context: WriterContext) {
    listenForUnload();
  }

  /** Whether `discardStoredChanges` has covered every change so far, including those not yet written. */
  isDiscarded(countAtAddition = this.discardCountAtLastAddition): boolean {
    return [this.context.log, undefined].some(
      (log) => (discardCountsByLog.get(log) ?? 0) > countAtAddition,
    );
  }

  /** Also rewrites a change, with the current identity. */
  addChange(change: StoredChange): void {
    this.discardCountAtLastAddition = discardCount;
    this.added.add(change);
    this.scheduleWrite();
    if (isPageUnloading() && !change.isCheckpoint) {
      this.backUpChanges();
    }
  }

  /** Replaces `changes` atomically. */
  addCheckpoint(checkpoint: StoredChange, changes: StoredChange[]): void {
    for (const change of changes) {
      if (this.added.has(change) && !change.isCheckpoint) {
        this.replacedRecords.push(this.createRecord(change));
      }
      this.removeChange(change);
    }
    this.addChange(checkpoint);
  }

  removeChange(change: StoredChange): void {
    this.added.delete(change);
    this.relaxedChanges.delete(change);
    if (change.key) {
      this.removedKeys.push(change.key);
      change.key = undefined;
      this.scheduleWrite();
    }
  }

  private scheduleWrite(): void {
    if (!this.scheduled) {
      this.scheduled = true;
      void this.writeChanges();
    }
  }

  private async writeChanges(): Promise<void> {
    let changes: StoredChange[] = [];
    const write = {
      records: [] as ChangeRecord[],
      checkpoints: [] as ChangeRecord[],
      discardCount,
    };
    this.runningWrites.add(write);
    setBackupCallback(this.backUpChanges, true);
    try {
      const database = await ChangeDatabase.open().finally(
        () => (this.scheduled = false),
      );
      changes = this.isDiscarded() ? [] : [...this.added];
      const oldest =
        changes.length > 0 ? this.context.getOldestChange() : undefined;
      const requiredKey =
        oldest && !this.added.has(oldest) ? oldest.key : undefined;
      const { records, checkpoints } = this.listUnwrittenRecords();
      Object.assign(write, { records, checkpoints, discardCount });
      const addedRecords = changes.map((change) => this.createRecord(change));
      const durability = this.selectDurability(changes);
      this.added.clear();
      this.replacedRecords = [];
      const removedKeys = this.removedKeys.splice(0);
      if (addedRecords.length + removedKeys.length > 0) {
        const isPresent = await database.writeRecords(
          addedRecords,
          removedKeys,
          requiredKey,
          durability,
        );
        this.failing &&= changes.length === 0;
        if (!isPresent && oldest?.key === requiredKey) {
          this.context.onLoss();
        }
      }
    } catch (cause) {
      // The removals are dropped: a record too many is harmless, unlike one too few.
      changes.forEach((change) => change.key && this.added.add(change));
      if (!this.failing) {
        this.failing = true;
        this.context.onError(cause);
      }
    } finally {
      this.runningWrites.delete(write);
      setBackupCallback(
        this.backUpChanges,
        this.runningWrites.size + this.added.size > 0,
      );
    }
  }

  /** A checkpoint may replace changes that are durable, so it is strict at once. */
  private selectDurability(changes: StoredChange[]): IDBTransactionDurability {
    const isStrict =
      !isPageUnloading() &&
      (this.isStrictWriteDue || changes.some((change) => change.isCheckpoint));
    this.isStrictWriteDue = false;
    if (!isStrict) {
      changes.forEach((change) => this.relaxedChanges.add(change));
      this.scheduleStrictWrite();
    }
    return isStrict ? "strict" : "relaxed";
  }

  private scheduleStrictWrite(): void {
    const [oldest] = this.relaxedChanges;
    if (oldest) {
      this.strictWriteTimer ??= setTimeout(() => {
        this.strictWriteTimer = undefined;
        if (this.relaxedChanges.has(oldest)) {
          this.rewriteChanges();
        } else {
          this.scheduleStrictWrite(); // Saves are succeeding.
        }
      }, STRICT_WRITE_DELAY_MILLIS);
    }
  }

  private rewriteChanges(): void {
    if (!this.isDiscarded() && !this.context.signal.aborted) {
      this.relaxedChanges.forEach((change) => this.added.add(change));
      this.isStrictWriteDue = true;
      this.scheduleWrite();
    }
    this.relaxedChanges.clear();
  }

  private listUnwrittenRecords() {
    const added = this.isDiscarded() ? [] : [...this.added];
    const createRecords = (isCheckpoint: boolean) =>
      added
        .filter((change) => (change.isCheckpoint ?? false) === isCheckpoint)
        .map((change) => this.createRecord(change));
    return {
      records: this.isDiscarded()
        ? []
        : [...this.replacedRecords, ...createRecords(false)],
      checkpoints: createRecords(true),
    };
  }

  /** The checkpoints are last, because the size of a backup is limited. */
  private readonly backUpChanges = (): void => {
    const writes = [
      ...[...this.runningWrites].filter(
        ({ discardCount }) => !this.isDiscarded(discardCount),
      ),
      this.listUnwrittenRecords(),
    ];
    backUpRecords([
      ...writes.flatMap(({ records }) => records),
      ...writes.flatMap(({ checkpoints }) => checkpoints),
    ]);
  };

  /** Moves a change from before the first token to its subject. */
  private createRecord(change: StoredChange): ChangeRecord {
    const { subject, ...identity } = this.context.getIdentity();
    if (change.key && change.key[1] !== subject) {
      this.removedKeys.push(change.key);
      change.key = undefined;
    }
    change.key ??= [this.context.log, subject, this.writerId, ++this.sequence];
    return {
      ...identity,
      key: change.key,
      update: change.update,
      unverifiedContent: change.unverifiedContent,
      ancestorIds: this.context.listAncestorIds(),
      storedMillis: Date.now(),
    };
  }
}
