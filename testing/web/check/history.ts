/** What the users of one run have sent and received. Every value survives JSON. */

import type * as client from "@gemlog/client";

export type StartPosition = Exclude<client.StartPosition, { cursor: string }>;

/**
 * The promises of `Promise.java`, and two of the Yjs provider. SAVE_STATE: a new document has every
 * edit that was reported as saved. CONVERGENCE: editors and new documents are equal at the end.
 */
export type PromiseName =
  | "AGREEMENT"
  | "AT_MOST_ONCE"
  | "ATOMIC_BATCH"
  | "CALL_ORDER"
  | "CONDITION"
  | "CONVERGENCE"
  | "DENSE_NUMBERS"
  | "DOCUMENTED_OUTCOME"
  | "DURABILITY"
  | "INTEGRITY"
  | "LINEARIZABILITY"
  | "READ_RANGE"
  | "REFUSAL_HAS_NO_EFFECT"
  | "REMOVAL"
  | "SAVE_STATE"
  | "SUBSCRIPTION_ORDER"
  | "SUBSCRIPTION_PROGRESS";

export type ReportViolation = (promise: PromiseName, evidence: object) => void;

/** Chromium coarsens its clock, so closer times of two users imply no order. */
export const CLOCK_TOLERANCE_MILLIS = 5;

export interface Failure {
  /** The class of the error. */
  name: string;
  message: string;
  /** Of a rejection, or of the rejection that caused an unknown outcome. */
  code?: string;
  /** Of a `TrimmedError`. */
  firstEntryNumber?: number;
  /** Of a `ConflictError`, also one that caused an unknown outcome. */
  lastEntryNumber?: number;
}

export interface PageRecord {
  receivedMillis: number;
  entries: [entryNumber: number, value: string][];
  nextEntryNumber: number;
  upToDate: boolean;
}

export interface Call {
  user: string;
  /** Counts the clients of `user`. */
  clientIndex: number;
  log: string;
  startMillis: number;
  /** Undefined while the call is incomplete. */
  endMillis?: number;
  failure?: Failure;
  /** The rejection codes that the user's own actions and token lifetime explain. */
  expectedCodes: string[];
}

export interface Append extends Call {
  kind: "append";
  values: string[];
  expectedLastEntryNumber?: number;
  range?: { firstEntryNumber: number; lastEntryNumber: number };
}

/** A delete is conditional on the log's end, so it removes the same entries as a trim. */
export interface Removal extends Call {
  kind: "trim" | "delete";
  beforeEntryNumber: number;
}

/** A successful read has one page. A subscription ends when it is cancelled or fails. */
export interface Read extends Call {
  kind: "read" | "subscribe";
  from: StartPosition;
  pages: PageRecord[];
}

export interface FirstEntryQuery extends Call {
  kind: "find-first";
  firstEntryNumber?: number;
}

export type Operation = Append | Removal | Read | FirstEntryQuery;

export interface Edit {
  kind: "insert" | "delete";
  value: string;
  startMillis: number;
  /** When the provider first reported the edit as saved, in any way. */
  savedMillis?: number;
}

/** The content of a new document when its provider became `synced`. */
export interface DocumentLoad {
  startMillis: number;
  endMillis: number;
  values: string[];
}

export interface DocumentHistory {
  edits: Edit[];
  loads: DocumentLoad[];
  finalValues: string[];
}

export function isRead(operation: Operation): operation is Read {
  return "pages" in operation;
}

export function isAcknowledged({ endMillis, failure }: Call): boolean {
  return endMillis !== undefined && !failure;
}

export function isRefused({ failure }: Call): boolean {
  return failure !== undefined && failure.name !== "OutcomeUnknownError";
}

export function getStartEntryNumber(page: PageRecord): number {
  return page.nextEntryNumber - page.entries.length;
}

/** Returns the position that follows the pages of `read`. */
export function getPosition({ pages, from }: Read): StartPosition {
  return pages.at(-1)?.nextEntryNumber ?? from;
}

export function groupElements<Element, Key>(
  elements: Element[],
  getKey: (element: Element) => Key,
): Map<Key, Element[]> {
  const groups = new Map<Key, Element[]>();
  for (const element of elements) {
    const group = groups.get(getKey(element)) ?? [];
    groups.set(getKey(element), group);
    group.push(element);
  }
  return groups;
}
