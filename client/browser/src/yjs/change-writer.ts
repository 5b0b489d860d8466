import { uuidv4 } from "lib0/random";
import {
  ChangeDatabase,
  type ChangeKey,
  type ChangeRecord,
  type LogIdentity,
} from "./change-database.js";

/** An update that is in the database, or about to be. */
export interface StoredChange {
  update: Uint8Array;
  /** Absent until its first write. */
  key?: ChangeKey;
}

/** Writes the additions and removals of each task in one transaction. Owned by one provider. */
export class ChangeWriter {
  readonly writerId = uuidv4();
  private subject?: string;
  private readonly added = new Set<StoredChange>();
  private removedKeys: ChangeKey[] = [];
  private sequence = 0;
  private scheduled = false;
  /** Whether the last transaction with additions failed. Its changes are part of the next. */
  private failing = false;

  constructor(
    private readonly log: string,
    private readonly getIdentity: () => LogIdentity,
    private readonly onError: (cause: unknown) => void,
  ) {}

  /** Nothing is written before this, because nobody else may ever send it. */
  setSubject(subject: string): void {
    this.subject = subject;
    this.scheduleWrite();
  }

  /** Also rewrites a change, with the current identity. */
  addChange(change: StoredChange): void {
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
    if (!this.scheduled && this.subject !== undefined) {
      this.scheduled = true;
      void this.writeChanges(this.subject);
    }
  }

  private async writeChanges(subject: string): Promise<void> {
    let changes: StoredChange[] = [];
    try {
      const database = await ChangeDatabase.open().finally(
        () => (this.scheduled = false),
      );
      changes = [...this.added];
      this.added.clear();
      const removedKeys = this.removedKeys.splice(0);
      if (changes.length + removedKeys.length > 0) {
        await database.writeRecords(
          changes.map((change) => this.createRecord(change, subject)),
          removedKeys,
        );
        this.failing &&= changes.length === 0;
      }
    } catch (cause) {
      // The removals are dropped: a record too many is harmless, unlike one too few.
      changes.forEach((change) => change.key && this.added.add(change));
      if (!this.failing) {
        this.failing = true;
        this.onError(cause);
      }
    }
  }

  private createRecord(change: StoredChange, subject: string): ChangeRecord {
    change.key ??= [this.log, subject, this.writerId, ++this.sequence];
    return {
      ...this.getIdentity(),
      key: change.key,
      update: change.update,
      storedMillis: Date.now(),
    };
  }
}
