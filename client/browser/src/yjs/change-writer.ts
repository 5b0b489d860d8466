import { uuidv4 } from "lib0/random";
import {
  ChangeDatabase,
  type ChangeKey,
  type ChangeRecord,
  type LogIdentity,
} from "./change-database.js";
import { backUpRecords, listBackups, removeBackups } from "./unload-backup.js";

/** An update that is in the database, or about to be. */
export interface StoredChange extends Pick<
  ChangeRecord,
  "update" | "unverifiedContent"
> {
  /** Absent until its first write. */
  key?: ChangeKey;
}

export interface WriterContext {
  log: string;
  getIdentity: () => LogIdentity & { subject: string };
  listAncestorLogs: () => string[];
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

/** Writes the additions and removals of each task in one transaction. Owned by one provider. */
export class ChangeWriter {
  readonly writerId = uuidv4();
  private readonly added = new Set<StoredChange>();
  private removedKeys: ChangeKey[] = [];
  private sequence = 0;
  private discardCountAtLastAddition = discardCount;
  private scheduled = false;
  /** For each write in progress, its records once it has any. */
  private readonly runningWrites = new Set<{
    records: ChangeRecord[];
    discardCount: number;
  }>();
  /** Whether the last transaction with additions failed. Its changes are part of the next. */
  private failing = false;

  constructor(private readonly context: WriterContext) {}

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
  }

  removeChange(change: StoredChange): void {
    this.added.delete(change);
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
    const write = { records: [] as ChangeRecord[], discardCount };
    this.runningWrites.add(write);
    // Capturing precedes the checkpoint of the same event, which may be too large.
    globalThis.addEventListener?.("pagehide", this.backUpChanges, true);
    try {
      const database = await ChangeDatabase.open().finally(
        () => (this.scheduled = false),
      );
      changes = this.isDiscarded() ? [] : [...this.added];
      const oldest =
        changes.length > 0 ? this.context.getOldestChange() : undefined;
      const requiredKey =
        oldest && !this.added.has(oldest) ? oldest.key : undefined;
      this.added.clear();
      const records = changes.map((change) => this.createRecord(change));
      Object.assign(write, { records, discardCount });
      const removedKeys = this.removedKeys.splice(0);
      if (records.length + removedKeys.length > 0) {
        const isPresent = await database.writeRecords(
          records,
          removedKeys,
          requiredKey,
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
      if (this.runningWrites.size + this.added.size === 0) {
        globalThis.removeEventListener?.("pagehide", this.backUpChanges, true);
      }
    }
  }

  private readonly backUpChanges = (): void =>
    backUpRecords([
      ...[...this.runningWrites]
        .filter(({ discardCount }) => !this.isDiscarded(discardCount))
        .flatMap(({ records }) => records),
      ...(this.isDiscarded() ? [] : [...this.added]).map((change) =>
        this.createRecord(change),
      ),
    ]);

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
      ancestorLogs: this.context.listAncestorLogs(),
      storedMillis: Date.now(),
    };
  }
}
