/** The state of a name and its transitions, as the manual specifies them. All functions are pure. */

export interface Snapshot {
  /** Empty unless it is a version. */
  name: string;
  entryNumber: number;
  confirmed: boolean;
  data: string;
}

/** What clients can read of an existing log. */
export interface LogView {
  createdAfter: number;
  lastNumber: number;
  /** The digests of the retained entries. */
  entries: string[];
  snapshots: Snapshot[];
  retainEntries: number;
  retainSeconds: number;
  ttlSeconds: number;
}

export interface Log extends LogView {
  exists: boolean;
  /** Whether a trim of this log or of its source has removed entries. */
  trimmed: boolean;
  /** Whether it has had an unnamed snapshot. A version counts only until it is discarded. */
  snapshotted: boolean;
  /** An absent name may have used the numbers through this one, in an unfinished fork. */
  maxUsedNumber: number;
  /** Identifies the fork that may have used those numbers, and whose repetition must succeed. */
  unfinishedFork?: string;
  /** No read shows which numbers this absent name has used, so it is not written again. */
  undetermined?: boolean;
  /** The name of a fork's source. It outlives a delete, like a reservation. */
  source?: string;
}

/** The only `retainSeconds` and `ttlSeconds` that elapse within a run. */
export const SHORT_SECONDS = 1;

/** The `unfinishedFork` of a name whose copy may have been discarded, or may be one of several. */
export const NO_RESUMABLE_FORK = "none";

export const NEVER_WRITTEN: Log = {
  exists: false,
  createdAfter: 0,
  lastNumber: 0,
  maxUsedNumber: 0,
  entries: [],
  snapshots: [],
  retainEntries: 0,
  retainSeconds: 0,
  ttlSeconds: 0,
  trimmed: false,
  snapshotted: false,
};

export const getFirstNumber = (log: LogView) =>
  log.lastNumber + 1 - log.entries.length;

export const compareSnapshots = (left: Snapshot, right: Snapshot) =>
  left.entryNumber - right.entryNumber || left.name.localeCompare(right.name);

export function appendEntries(log: Log, digests: string[]): Log {
  const lastNumber = log.lastNumber + digests.length;
  return { ...log, lastNumber, entries: [...log.entries, ...digests] };
}

export function trimLog(log: Log, beforeNumber: number): Log {
  const removedCount = beforeNumber - getFirstNumber(log);
  return removedCount > 0
    ? { ...log, entries: log.entries.slice(removedCount), trimmed: true }
    : log;
}

export function deleteLog({ lastNumber, source }: Log): Log {
  return { ...NEVER_WRITTEN, lastNumber, maxUsedNumber: lastNumber, source };
}

/** Returns each empty log that the creation of an absent name can yield. */
export function listCreatedLogs({ lastNumber, maxUsedNumber }: Log): Log[] {
  return Array.from({ length: maxUsedNumber - lastNumber + 1 }, (_, index) => ({
    ...NEVER_WRITTEN,
    exists: true,
    createdAfter: lastNumber,
    lastNumber: lastNumber + index,
  }));
}

/** Returns `log` once its retention has removed all that it may. */
export function applyRetention(log: Log): Log {
  const retainedCount =
    log.retainSeconds === SHORT_SECONDS ? 0 : log.retainEntries || Infinity;
  const confirmed = log.snapshots.findLast((snapshot) => snapshot.confirmed);
  const removableNumber =
    log.snapshotted || log.snapshots.length > 0
      ? (confirmed?.entryNumber ?? 0)
      : Infinity;
  return trimLog(
    log,
    Math.min(log.lastNumber - retainedCount, removableNumber) + 1,
  );
}

/** Returns the unnamed snapshots through `endNumber` from which a reader can continue. */
export function listUsableSnapshots(log: Log, endNumber: number): Snapshot[] {
  return log.snapshots.filter(
    ({ name, entryNumber }) =>
      !name &&
      entryNumber >= getFirstNumber(log) - 1 &&
      entryNumber <= endNumber,
  );
}

/** Returns undefined if `added` conflicts with a stored snapshot. */
export function putSnapshot(log: Log, added: Snapshot): Log | undefined {
  const competing = log.snapshots.filter(({ name }) => name === added.name);
  const conflicts = competing.some(
    ({ entryNumber, confirmed }) =>
      added.name ||
      (entryNumber >= added.entryNumber && (confirmed || !added.confirmed)),
  );
  if (conflicts) {
    return undefined;
  }
  const usable = added.confirmed
    ? []
    : listUsableSnapshots(log, added.entryNumber);
  const onlyCopy =
    usable.find(({ confirmed }) => confirmed) ??
    (log.trimmed ? usable[0] : undefined);
  const kept = log.snapshots.filter(
    (snapshot) =>
      !competing.includes(snapshot) ||
      snapshot.entryNumber > added.entryNumber ||
      snapshot === onlyCopy,
  );
  return {
    ...log,
    snapshots: [...kept, added].sort(compareSnapshots),
    snapshotted: log.snapshotted || !added.name,
  };
}

/** Returns each possible fork of `source`, or none if it has lost the content through `endNumber`. */
export function listForks(source: Log, target: Log, endNumber: number): Log[] {
  const entryCount = endNumber + 1 - getFirstNumber(source);
  if (entryCount < 0) {
    return [];
  }
  const fork: Log = {
    ...NEVER_WRITTEN,
    exists: true,
    createdAfter: target.lastNumber,
    lastNumber: endNumber,
    entries: source.entries.slice(0, entryCount),
    ttlSeconds: source.ttlSeconds,
    trimmed: source.trimmed,
    snapshotted: source.snapshotted,
  };
  return source.trimmed && source.snapshotted
    ? listUsableSnapshots(source, endNumber).map((snapshot) => ({
        ...fork,
        snapshots: [{ ...snapshot, confirmed: false }],
      }))
    : [fork];
}

/** Returns whether a fork may reserve `name`. A fault can lose a reservation, so none is certain. */
export function mayBeReserved(
  logs: Map<string, Log>,
  name: string,
  ancestors: string[] = [],
): boolean {
  return [...logs].some(
    ([forkName, { source, exists }]) =>
      source === name &&
      !ancestors.includes(forkName) &&
      (exists || mayBeReserved(logs, forkName, [...ancestors, name])),
  );
}
