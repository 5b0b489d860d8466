import { rtop } from "lib0/indexeddb";
import { toError } from "../errors.js";
import { getBackoffMillis, sleep } from "../timing.js";
import { listBackups, removeBackups } from "./unload-backup.js";

const DATABASE_NAME = "gemlog";
const STORE_NAME = "yjs-changes";
const MAX_OPEN_ATTEMPTS = 10;

/** The subject of a change that was made without a token. */
export const NO_SUBJECT = "";

/** Each writer has its own id, so that tabs never overwrite each other's records. */
export type ChangeKey = [
  log: string,
  subject: string,
  writerId: string,
  sequence: number,
];

/** Where a change belongs. A field is absent if its writer had not learned it. */
export interface LogIdentity {
  bootstrapId?: string;
  createdAfter?: number;
  /** Whether a change without a subject comes from a page that needed no token. */
  isPublic?: boolean;
}

export interface ChangeRecord extends LogIdentity {
  key: ChangeKey;
  update: Uint8Array;
  /** The encoded ranges of `update` that come from an unchecked snapshot. */
  unverifiedContent?: Uint8Array;
  /** For a subdocument, the {@link formatLogId} of each log whose provider must save it if it is not open. */
  ancestorIds?: string[];
  storedMillis: number;
  /** Whether a later page has found another cluster, so that only a server can tell if it applies. */
  isForeign?: boolean;
}

/** Without `createdAfter`, it stands for any log with that name. */
export function formatLogId(log: string, createdAfter?: number): string {
  return `${log}\n${createdAfter ?? ""}`; // A name has no control character.
}

let isPersistenceRequested = false;
let sharedDatabase: Promise<ChangeDatabase> | undefined;
const closeListeners = new Set<() => void>();

/** The unsaved Yjs updates of this origin, in IndexedDB. */
export class ChangeDatabase {
  private runningScan?: Promise<ChangeRecord[]>;

  private constructor(private readonly database: IDBDatabase) {}

  /** All providers of a page share one connection. */
  static open(): Promise<ChangeDatabase> {
    return (sharedDatabase ??= ChangeDatabase.connectRepeatedly().catch(
      (error) => {
        sharedDatabase = undefined;
        throw error;
      },
    ));
  }

  /** `listener` runs when the records may have been deleted. The result removes it. */
  static addCloseListener(listener: () => void): () => void {
    closeListeners.add(listener);
    return () => void closeListeners.delete(listener);
  }

  /** Chromium aborts an `open` while it is clearing the site's data, and that follows the `close` event. */
  private static async connectRepeatedly(): Promise<ChangeDatabase> {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await ChangeDatabase.connect();
      } catch (error) {
        if (
          toError(error).name !== "AbortError" ||
          attemptCount === MAX_OPEN_ATTEMPTS
        ) {
          throw error;
        }
        await sleep(getBackoffMillis(attemptCount));
      }
    }
  }

  private static async connect(): Promise<ChangeDatabase> {
    const request = indexedDB.open(DATABASE_NAME, 1);
    request.onupgradeneeded = () =>
      request.result.createObjectStore(STORE_NAME, { keyPath: "key" });
    const database = await new Promise<IDBDatabase>((resolve, reject) => {
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error!);
    });
    database.onversionchange = database.onclose = () => {
      sharedDatabase = undefined;
      database.close();
      closeListeners.forEach((listener) => listener());
    };
    return new ChangeDatabase(database);
  }

  /** Includes the records that an unloading page could only back up. */
  async readRecords(log: string): Promise<ChangeRecord[]> {
    const backups = listBackups(log);
    if (backups.length > 0) {
      await this.writeRecords(backups, []);
      removeBackups(backups);
    }
    const store = this.database.transaction(STORE_NAME).objectStore(STORE_NAME);
    return (await rtop(store.getAll(selectPrefix([log])))) as ChangeRecord[];
  }

  /** Returns some records of each subdocument below `log`, and of each other log of release 0.3.0. Concurrent calls share one scan. */
  async findDescendantRecords(log: string): Promise<ChangeRecord[]> {
    this.runningScan ??= this.readLastRecords().finally(
      () => (this.runningScan = undefined),
    );
    return (await this.runningScan).filter(
      ({ key, ancestorIds }) =>
        ancestorIds?.some((id) => id.startsWith(formatLogId(log))) ??
        key[0] !== log,
    );
  }

  /** Returns the last record of each writer, and the backups. */
  private async readLastRecords(): Promise<ChangeRecord[]> {
    const backups = listBackups();
    const store = this.database.transaction(STORE_NAME).objectStore(STORE_NAME);
    const keys = (await rtop(store.getAllKeys())) as ChangeKey[];
    const records = await Promise.all(
      keys
        .filter((key, index) => key[2] !== keys[index + 1]?.[2])
        .map((key) => rtop(store.get(key)) as Promise<ChangeRecord>),
    );
    return [...records, ...backups];
  }

  /**
   * Applies all changes atomically, and returns whether the database had `requiredKey`. The commit
   * needs no further task, so it outlasts a reload.
   */
  async writeRecords(
    added: ChangeRecord[],
    removed: ChangeKey[],
    requiredKey?: ChangeKey,
    durability?: IDBTransactionDurability,
  ): Promise<boolean> {
    let count: IDBRequest<number> | undefined;
    await this.runTransaction((store) => {
      count = requiredKey && store.count(requiredKey);
      added.forEach((record) => store.put(record));
      removed.forEach((key) => store.delete(key));
      store.transaction.commit();
    }, durability);
    return count?.result !== 0;
  }

  /** Removes those of `log`, or of every log. */
  removeRecords(log?: string): Promise<void> {
    return this.runTransaction((store) => {
      store.delete(selectPrefix(log === undefined ? [] : [log]));
      store.transaction.commit();
    });
  }

  /** Marks those of `records` that still exist, and that belong to another cluster than `bootstrapId`. */
  async markForeignRecords(
    records: ChangeRecord[],
    bootstrapId: string,
  ): Promise<void> {
    const foreign = records.filter(
      (record) =>
        (record.bootstrapId ?? bootstrapId) !== bootstrapId &&
        !record.isForeign,
    );
    if (foreign.length > 0) {
      await this.runTransaction((store) => {
        for (const record of foreign) {
          const count = store.count(record.key);
          count.onsuccess = () =>
            count.result && store.put({ ...record, isForeign: true });
        }
      });
    }
  }

  private async runTransaction(
    action: (store: IDBObjectStore) => void,
    durability: IDBTransactionDurability = "relaxed",
  ): Promise<void> {
    const transaction = this.database.transaction(STORE_NAME, "readwrite", {
      durability,
    });
    action(transaction.objectStore(STORE_NAME));
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () =>
        reject(transaction.error ?? new Error("the transaction was aborted"));
    });
  }
}

/** Asks the browser, once for each page, not to evict the origin's data. It may refuse. */
export function requestPersistence(): void {
  if (!isPersistenceRequested) {
    isPersistenceRequested = true;
    void globalThis.navigator?.storage?.persist?.().catch(() => undefined);
  }
}

/** An array sorts after every string and number. */
function selectPrefix(prefix: string[]): IDBKeyRange {
  return IDBKeyRange.bound(prefix, [...prefix, []]);
}
