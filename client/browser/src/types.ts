export interface ClientOptions {
  /** The `http:` or `https:` URLs of servers or proxies of one cluster. The client starts at a random one. */
  urls: readonly string[];
  /** Returns a new access token. It is called at first use, after a refusal, and again if it throws. */
  getToken?: () => string | Promise<string>;
  /** The limit on the bytes of incomplete appends. The default is 32 MiB. */
  maxQueuedBytes?: number;
  /** The limit on incomplete appends, reads and trims. The default is 100,000. */
  maxQueuedRequests?: number;
}

/** A log for Yjs awareness that belongs to `log`, and needs only its permissions. It expires an hour after its last use. */
export interface AwarenessAddress {
  log: string;
  awareness: string;
  /** Marks a user of the log who also has presence, and so needs nobody else to use the log. */
  bridge?: boolean;
}

export type LogAddress = string | AwarenessAddress;

/** One entry, or several that are appended atomically. A string is stored as UTF-8. */
export type AppendData = Uint8Array | string | readonly (Uint8Array | string)[];

export interface RequestOptions {
  /** Ends the retries, as with `AbortSignal.timeout(5000)`. By default, a request waits out any outage. */
  signal?: AbortSignal;
  /** That of an earlier page. The request fails with the code `deleted` once that page's log is deleted. */
  createdAfter?: number;
  /** What `fence` returned. A write to a log with another epoch fails with the code `fenced`. */
  writerEpoch?: number;
}

export interface AppendOptions extends RequestOptions {
  /** Declares that the log is useless without its first entries. Retention then trims it only through a confirmed snapshot. */
  snapshotted?: boolean;
  /** Gets the log's first retained entry number, as of the append or later, before the append resolves. */
  onFirstRetained?: (entryNumber: number) => void;
}

/** An entry number, the first retained entry, the next new entry, the last `last` entries, or what follows the `cursor` of a page. */
export type StartPosition =
  number | "start" | "end" | { last: number } | { cursor: string };

/** Every given bound applies. A time is in Unix milliseconds. */
export interface ReadOptions extends RequestOptions {
  /** The default is `"start"`. */
  from?: StartPosition;
  /** Only entries below this number, or up to a page's `cursor` or `previousCursor`. */
  before?: number | { cursor: string };
  /** Only entries stamped at or after this time. */
  since?: number;
  /** Only entries stamped before this time. */
  until?: number;
  /** Only the last so many entries within the other bounds, up to 10,000. It excludes `from`. */
  last?: number;
  /** Only the first so many of the selected entries. */
  limit?: number;
}

export interface ListOptions extends Pick<RequestOptions, "signal"> {
  /** Only names that follow this one. */
  after?: string;
  /** At most so many names, up to 10,000. The default is all of them. */
  limit?: number;
}

export interface ChangesOptions extends Pick<RequestOptions, "signal"> {
  /** That of the previous page, or `"now"` to skip the existing logs. The code `history-changed` asks for a new start. */
  cursor?: string;
  /** Only part `index`, counted from 0, of `count` parts of the logs. */
  partition?: { index: number; count: number };
  /** At most so many changes in a page, up to 10,000. */
  limit?: number;
}

/** The state of a log after one or more changes. */
export interface ChangedLog extends EntryRange, Pick<Page, "createdAfter"> {
  log: string;
  deleted: boolean;
}

export interface ChangePage {
  /** At most one for each log. A later page may repeat a change. */
  changes: ChangedLog[];
  /** Store it once the changes have been processed. */
  cursor: string;
  /** Whether the pages so far cover every change that was acknowledged before the call. */
  upToDate: boolean;
}

export interface EntryRange {
  firstEntryNumber: number;
  lastEntryNumber: number;
}

export interface Entry {
  /** The entries of a log have consecutive numbers, from 1. */
  number: number;
  timestampMillis: number;
  data: Uint8Array;
}

/** Consecutive entries. Without `last` or `limit`, at most 10,000, ending with the one that reaches 1 MiB. */
export interface Page {
  entries: Entry[];
  nextEntryNumber: number;
  /** The position after this page. Unlike a number, it does not continue in a recreated log or a replaced history. */
  cursor: string;
  /** After a read with `last`, the position before this page, if the log retains earlier entries. */
  previousCursor?: string;
  /** The last entry number of the deleted log whose name this one reuses, or 0. */
  createdAfter: number;
  /** Whether the page reaches the end of the log, or is empty because the requested range has ended. */
  upToDate: boolean;
  /** Whether the log is closed, and has no entry after this page. */
  closed: boolean;
}

/** The position after an entry number, or the `cursor` of a page or a snapshot. */
export type SnapshotPosition = number | { cursor: string };

export interface ForkOptions extends Omit<RequestOptions, "createdAfter"> {
  /** The fork has the source's entries up to this position. The default is all of them. */
  at?: SnapshotPosition;
}

/** Selects a snapshot. The default is the latest unnamed one. */
export interface SnapshotOptions extends RequestOptions {
  /** A named version. */
  name?: string;
  /** Only a snapshot at this position. */
  at?: SnapshotPosition;
}

export interface PutSnapshotOptions extends RequestOptions {
  /** Stores a version, which stays until it is discarded. */
  name?: string;
  /** Lets retention trim the entries that this unnamed snapshot stands for. It needs `manage`. */
  confirm?: boolean;
}

export interface SnapshotInfo {
  /** Undefined unless it is a named version. */
  name?: string;
  /** The snapshot stands for the entries through this one. */
  entryNumber: number;
  /** The position after that entry, from which a read or a subscription continues. */
  cursor: string;
  sizeBytes: number;
  timestampMillis: number;
  confirmed: boolean;
}

export interface Snapshot extends SnapshotInfo, Pick<Page, "createdAfter"> {
  data: Uint8Array;
}

/** The server trims whatever is beyond either limit. An absent one does not apply. */
export interface Retention {
  entries?: number;
  seconds?: number;
}

export interface SubscribeOptions extends Pick<
  ReadOptions,
  "createdAfter" | "since"
> {
  /** The default is `"start"`. */
  from?: StartPosition;
  /** Receives each entry once and in order. The first page, and one that changes a flag, may be empty. */
  onPage: (page: Page) => void;
  /** Ends the subscription with a `TrimmedError`, a `RejectedError`, or what `onPage` threw. */
  onError: (error: Error) => void;
}

export interface Subscription {
  /** No callback runs after this. */
  cancel(): void;
}

/** The new value of another connection. Without one, that connection has left. */
export interface PresenceChange {
  connectionId: string;
  /** That of the connection's token, which the server has verified. It is empty on a cluster without credentials. */
  subject: string;
  value?: Uint8Array;
}

export type PresenceState = Required<PresenceChange>;

export interface PresenceOptions {
  /** The first call has everyone else who is present, and may be empty. */
  onChange?: (changes: PresenceChange[]) => void;
  /** A server is at one of its limits. The presence continues, and others may see the previous value. */
  onRefusal?: (error: Error) => void;
  /** Ends the presence with a `RejectedError`, or what another callback threw. */
  onError?: (error: Error) => void;
}

export interface Presence {
  /** How the others know this presence, once a server has accepted it. It survives a change of servers. */
  readonly connectionId?: string;
  /** Sets up to 4 KiB, or removes the value. A string is sent as UTF-8. Of quick changes, only the last is sent. */
  setValue(value: Uint8Array | string | null): void;
  /** Returns the other connections that have a value, by their ids. */
  getStates(): ReadonlyMap<string, PresenceState>;
  /** Removes the value. No callback runs after this. */
  close(): void;
}

export interface ClientStatus {
  /** `offline` means that every URL or `getToken` has failed. The client keeps trying until it is `closed`. */
  state: "connecting" | "connected" | "offline" | "closed";
  /** The element of `urls` that is in use, while `connected`. */
  url?: string;
  /** Why the client is `offline` or `closed`, or why it is `connecting` again. */
  error?: Error;
}

/** An absent or null limit is none. */
export interface QuotaLimits {
  maxLogs?: number | null;
  maxBytes?: number | null;
  bytesPerSecond?: number | null;
}

export interface PrefixUsage {
  prefix: string;
  logCount: number;
  bytes: number;
  /** Those of exactly this prefix. */
  limits: Required<QuotaLimits>;
}

/** A change that the controllers have stored. */
export interface RuleChange {
  message: string;
  /** Those that did not confirm it within 2 s. */
  unconfirmedServers: string[];
}
