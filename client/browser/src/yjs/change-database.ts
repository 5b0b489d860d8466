import { rtop } from "lib0/indexeddb";

const DATABASE_NAME = "gemlog";
const STORE_NAME = "yjs-changes";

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
}

export interface ChangeRecord extends LogIdentity {
  key: ChangeKey;
  update: Uint8Array;
  storedMillis: number;
}

let sharedDatabase: Promise<ChangeDatabase> | undefined;

/** The unsaved Yjs updates of this origin, in IndexedDB. */
export class ChangeDatabase {
  private constructor(private readonly database: IDBDatabase) {}

  /** All providers of a page share one connection. */
  static open(): Promise<ChangeDatabase> {
    return (sharedDatabase ??= ChangeDatabase.connect().catch((error) => {
      sharedDatabase = undefined;
      throw error;
    }));
  }

  private static async connect(): Promise<ChangeDatabase> {
    const request = indexedDB.open(DATABASE_NAME, 1);
    request.onupgradeneeded = () =>
      request.result.createObjectStore(STORE_NAME, { keyPath: "key" });
    const database = (await rtop(request)) as IDBDatabase;
    database.onversionchange = database.onclose = () => {
      sharedDatabase = undefined;
      database.close();
    };
    return new ChangeDatabase(database);
  }

  async readRecords(log: string, subject: string): Promise<ChangeRecord[]> {
    const store = this.database.transaction(STORE_NAME).objectStore(STORE_NAME);
    return (await rtop(
      store.getAll(selectPrefix([log, subject])),
    )) as ChangeRecord[];
  }

  /** Applies all changes atomically. The commit needs no further task, so it outlasts a reload. */
  async writeRecords(
    added: ChangeRecord[],
    removed: (ChangeKey | IDBKeyRange)[],
  ): Promise<void> {
    // Strict commits queue behind the disk, and a reload aborts the queue: see journal/library-assumptions.md.
    const transaction = this.database.transaction(STORE_NAME, "readwrite", {
      durability: "relaxed",
    });
    const store = transaction.objectStore(STORE_NAME);
    added.forEach((record) => store.put(record));
    removed.forEach((key) => store.delete(key));
    transaction.commit();
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () =>
        reject(transaction.error ?? new Error("the transaction was aborted"));
    });
  }
}

/** An array sorts after every string and number. */
function selectPrefix(prefix: string[]): IDBKeyRange {
  return IDBKeyRange.bound(prefix, [...prefix, []]);
}

/** Removes the unsaved changes that this browser keeps for `log`, or for every log, whatever their subject. */
export async function discardStoredChanges(log?: string): Promise<void> {
  const database = await ChangeDatabase.open();
  await database.writeRecords(
    [],
    [selectPrefix(log === undefined ? [] : [log])],
  );
}
