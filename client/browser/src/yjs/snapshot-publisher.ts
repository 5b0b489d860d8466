import { hasCode, OutcomeUnknownError, toError } from "../errors.js";
import { addAbortListener } from "../timing.js";
import type { Page } from "../types.js";
import type { Context } from "./context.js";
import { lacksContent, listUnnamedSnapshots } from "./document-reader.js";
import type { ReadStart } from "./read-start.js";
import { encodeState } from "./snapshot-format.js";
import type { StoredDocument } from "./stored-document.js";
import { getUnverifiedContent } from "./unverified-content.js";

/** Opening takes time per update, so the default threshold allows about 300. */
const UPDATE_COST_BYTES = 400;

/** An upload delays the edits behind it, so it waits for such a pause, up to a multiple of the threshold. */
const IDLE_MILLIS = 1000;
const MAX_DELAY_FACTOR = 1.5;

/** An edit waits for an upload for one or two such intervals. */
const UPLOAD_CHECK_MILLIS = 2500;
/** After an aborted upload, the next is due that much later. */
const ABORT_BACKOFF_FACTOR = 4;

/**
 * Runs `upload` with a signal that aborts once it has delayed an edit. The log's later writes wait for it,
 * and on a slow link that reconnects it would never end. See journal/yjs-snapshot-blocks-saves.md.
 */
export async function runOptionalUpload(
  { progress, signal }: Context,
  upload: (signal: AbortSignal) => Promise<void>,
): Promise<void> {
  const controller = new AbortController();
  let previousVersion = 0;
  let wasStopped = false;
  const timer = setInterval(() => {
    // The edits of a later provider may wait too.
    if (wasStopped || progress.getSavedVersion() < previousVersion) {
      controller.abort();
    }
    previousVersion = progress.version;
    wasStopped = signal.aborted;
  }, UPLOAD_CHECK_MILLIS);
  await upload(controller.signal).finally(() => clearInterval(timer));
}

/**
 * Stores a snapshot when the entries after the latest one have become slow to load: directly after
 * loading them, or after an own edit. See journal/yjs-snapshots.md.
 */
export class SnapshotPublisher {
  private readonly stored: StoredDocument;
  /** Keeps the editors of a document from publishing together. */
  private thresholdFactor = 1 + Math.random() / 4;
  /** That of the latest known snapshot or attempt. */
  private entryNumber: number;
  private stateBytes: number;
  private tailCostBytes = 0;
  private ownClock?: number;
  private running = false;
  private forbidden = false;
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly context: Context,
    private readonly start: ReadStart,
  ) {
    const { stored, snapshot } = start;
    this.stored = stored;
    this.entryNumber = snapshot?.entryNumber ?? 0;
    this.stateBytes = snapshot?.state.update.length ?? 0;
    addAbortListener(context.signal, () => clearTimeout(this.timer));
  }

  /** Follows each page that `stored` has applied. */
  recordPage({ entries, upToDate }: Page, updateCount: number): void {
    this.tailCostBytes += entries.reduce(
      (sum, { data }) => sum + data.length,
      updateCount * UPDATE_COST_BYTES,
    );
    const previousClock = this.ownClock;
    if (!upToDate && previousClock === undefined) {
      return;
    }
    this.ownClock = this.stored.getClock(this.context.doc.clientID);
    if (previousClock === undefined) {
      // The editor may leave at once, so this precedes its first append.
      void this.runIfDue(() => this.publishSnapshot());
    } else if (this.ownClock > previousClock && this.isDue()) {
      clearTimeout(this.timer);
      this.timer = setTimeout(
        () => void this.runIfDue(() => this.publishUnlessSuperseded()),
        this.isDue(MAX_DELAY_FACTOR) ? 0 : IDLE_MILLIS,
      );
    }
  }

  private isDue(factor = 1): boolean {
    const thresholdBytes = Math.max(
      this.context.snapshotThresholdBytes,
      this.stateBytes / 2,
    );
    return (
      !this.forbidden &&
      this.tailCostBytes >= factor * this.thresholdFactor * thresholdBytes
    );
  }

  /** Beside an unproved start, the latest snapshot may be the last copy of what the entries lack. */
  private mayReplaceLastCopy(): boolean {
    return (
      (this.start.trust === "base" || this.start.trust === "unknown") &&
      !getUnverifiedContent(this.context.binding).isEmpty()
    );
  }

  private async runIfDue(action: () => Promise<void>): Promise<void> {
    if (
      this.running ||
      !this.isDue() ||
      lacksContent(this.start) ||
      this.mayReplaceLastCopy()
    ) {
      return;
    }
    this.running = true;
    try {
      await action();
    } catch (error) {
      this.forbidden = hasCode(error, "forbidden");
      if (!isExpected(error) && !this.context.signal.aborted) {
        this.context.onError(toError(error));
      }
    } finally {
      this.running = false;
    }
  }

  /** A snapshot is no entry, so an editor learns of another's only by asking. */
  private async publishUnlessSuperseded(): Promise<void> {
    const latest = (await listUnnamedSnapshots(this.context)).at(-1);
    if (latest && latest.entryNumber > this.entryNumber) {
      const lastEntryNumber = this.stored.nextEntryNumber - 1;
      this.tailCostBytes *=
        Math.max(0, lastEntryNumber - latest.entryNumber) /
        Math.max(1, lastEntryNumber - this.entryNumber);
      this.entryNumber = latest.entryNumber;
    }
    if (this.isDue()) {
      await this.publishSnapshot();
    }
  }

  /** The upload briefly outlasts the provider. */
  private async publishSnapshot(): Promise<void> {
    const { client, log, binding } = this.context;
    const { cursor, nextEntryNumber } = this.stored;
    const state = this.stored.getState();
    this.entryNumber = nextEntryNumber - 1;
    this.stateBytes = state.update.length;
    this.tailCostBytes = 0;
    const data = await encodeState(state);
    await runOptionalUpload(this.context, (signal) => {
      addAbortListener(signal, () => {
        this.thresholdFactor *= ABORT_BACKOFF_FACTOR;
      });
      return client.putSnapshot(log, { cursor }, data, { ...binding, signal });
    });
  }
}

function isExpected(error: unknown): boolean {
  return (
    error instanceof OutcomeUnknownError ||
    hasCode(
      error,
      "aborted",
      "forbidden",
      "snapshot-superseded",
      "deleted",
      "not-found",
      "client-closed",
    )
  );
}
