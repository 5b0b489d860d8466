/**
 * A browser aborts the IndexedDB transactions that have not started when their page unloads. Their
 * records wait in `localStorage`, which is synchronous. See journal/yjs-writes-aborted-by-unload.md.
 */

import { fromBase64, toBase64 } from "lib0/buffer";
import type { ChangeRecord } from "./change-database.js";

const ITEM_PREFIX = "gemlog-yjs-change:";
/** The application shares the origin's 5 MiB. */
const MAX_BACKUP_BYTES = 1 << 20;

/** The writers with uncommitted records. */
const backupCallbacks = new Set<() => void>();
let isUnloading = false;

function handlePageHide(): void {
  isUnloading = true;
  backupCallbacks.forEach((callback) => callback());
}

function handlePageShow(): void {
  isUnloading = false;
}

/** Must precede the `pagehide` event, which ignores the listeners that are added during it. */
export function listenForUnload(): void {
  // Capturing precedes the checkpoints of the same event.
  globalThis.addEventListener?.("pagehide", handlePageHide, true);
  globalThis.addEventListener?.("pageshow", handlePageShow, true);
}

/** Whether `pagehide` has begun. The application's listeners may still edit. */
export function isPageUnloading(): boolean {
  return isUnloading;
}

export function setBackupCallback(callback: () => void, enabled: boolean) {
  if (enabled) {
    backupCallbacks.add(callback);
  } else {
    backupCallbacks.delete(callback);
  }
}

/** Stores as many of `records` as fit, in order. */
export function backUpRecords(records: ChangeRecord[]): void {
  let remainingBytes = MAX_BACKUP_BYTES;
  accessStorage((storage) => {
    for (const record of records) {
      const { update, unverifiedContent } = record;
      const sizeBytes = update.length + (unverifiedContent?.length ?? 0);
      if (sizeBytes <= remainingBytes) {
        remainingBytes -= sizeBytes;
        storage.setItem(
          formatItemName(record),
          JSON.stringify({
            ...record,
            update: toBase64(update),
            unverifiedContent: unverifiedContent && toBase64(unverifiedContent),
          }),
        );
      }
    }
  });
}

/** Returns those of `log`, or of every log. */
export function listBackups(log?: string): ChangeRecord[] {
  const prefix =
    ITEM_PREFIX + (log === undefined ? "" : `[${JSON.stringify(log)},`);
  const records = accessStorage((storage) =>
    Object.keys(storage)
      .filter((name) => name.startsWith(prefix))
      .map((name) => {
        const item = JSON.parse(storage.getItem(name)!) as Omit<
          ChangeRecord,
          "update" | "unverifiedContent"
        > & { update: string; unverifiedContent?: string };
        return {
          ...item,
          update: fromBase64(item.update),
          unverifiedContent: item.unverifiedContent
            ? fromBase64(item.unverifiedContent)
            : undefined,
        };
      }),
  );
  return records ?? [];
}

export function removeBackups(records: ChangeRecord[]): void {
  accessStorage((storage) =>
    records.forEach((record) => storage.removeItem(formatItemName(record))),
  );
}

function formatItemName({ key }: ChangeRecord): string {
  return ITEM_PREFIX + JSON.stringify(key);
}

/** Returns undefined if the storage is absent, as in a worker, forbidden or full. */
function accessStorage<T>(action: (storage: Storage) => T): T | undefined {
  try {
    return action(localStorage);
  } catch {
    return undefined;
  }
}
