import { toError } from "./errors.js";
import {
  MAX_BODY_ENTRIES,
  parseEntryRange,
  parseFirstRetained,
  type EncodedEntries,
} from "./http-api.js";
import { concatenateBytes } from "./messages.js";
import type { AppendCondition, Producer } from "./producer.js";
import { Attempts } from "./requester.js";
import { addAbortListener } from "./timing.js";
import type { AppendOptions, EntryRange } from "./types.js";

export interface Append
  extends
    EncodedEntries,
    AppendCondition,
    Pick<AppendOptions, "onFirstRetained"> {}

interface QueuedAppend extends Append {
  resolve(range: EntryRange | undefined): void;
  reject(error: Error): void;
}

/** A write other than an append. It never rejects. */
type Task = () => Promise<void>;

interface Batch {
  /** The appends that are not aborted. */
  awaited: Set<QueuedAppend>;
  attempts: Attempts;
  controller: AbortController;
}

const MAX_BATCH_BYTES = 256 << 10;

/** The incomplete writes to one log, in call order. The appends that arrive during one write form the next. */
export class AppendQueue {
  private readonly writes = new Set<QueuedAppend | Task>();
  private batch?: Batch;
  private running = false;

  constructor(
    private readonly producer: Producer,
    private readonly onIdle: () => void,
  ) {}

  addAppend(
    append: Append,
    signal: AbortSignal,
  ): Promise<EntryRange | undefined> {
    return new Promise((resolve, reject) => {
      const queued = { ...append, resolve, reject };
      this.addWrite(queued);
      addAbortListener(signal, (reason) => this.abortAppend(queued, reason));
    });
  }

  /** Runs `write` in its turn, from when it must handle `signal` itself. */
  addTask<T>(write: () => Promise<T>, signal: AbortSignal): Promise<T> {
    return new Promise((resolve, reject) => {
      const task = () => write().then(resolve, reject);
      this.addWrite(task);
      addAbortListener(
        signal,
        (reason) => this.writes.delete(task) && reject(reason),
      );
    });
  }

  private addWrite(write: QueuedAppend | Task): void {
    this.writes.add(write);
    if (!this.running) {
      this.running = true;
      queueMicrotask(() => void this.sendWrites());
    }
  }

  /** A batch that may take effect must keep its content. Any other is rebuilt without `append`. */
  private abortAppend(append: QueuedAppend, reason: Error): void {
    this.writes.delete(append);
    if (!this.batch?.awaited.delete(append)) {
      return append.reject(reason);
    }
    const { awaited, attempts, controller } = this.batch;
    append.reject(attempts.getOutcome(reason));
    if (awaited.size === 0 || !attempts.mayTakeEffect()) {
      awaited.clear();
      controller.abort(reason);
    }
  }

  private async sendWrites(): Promise<void> {
    while (this.writes.size > 0) {
      const [first] = this.writes;
      if (typeof first === "function") {
        this.writes.delete(first);
        await first();
      } else {
        await this.sendBatch(this.selectBatch());
        this.batch = undefined;
      }
    }
    this.running = false;
    this.onIdle();
  }

  /** A conditional append is a batch of its own, and a batch has one value of each option. */
  private selectBatch(): QueuedAppend[] {
    const selected: QueuedAppend[] = [];
    let sizeBytes = 0;
    let entryCount = 0;
    let conditional = false;
    for (const append of this.writes) {
      if (typeof append === "function") {
        break;
      }
      sizeBytes += append.body.length;
      entryCount += append.entryCount;
      conditional ||= append.expectedLastEntryNumber !== undefined;
      if (
        selected.length > 0 &&
        (conditional ||
          append.createdAfter !== selected[0]?.createdAfter ||
          append.writerEpoch !== selected[0]?.writerEpoch ||
          append.snapshotted !== selected[0]?.snapshotted ||
          sizeBytes > MAX_BATCH_BYTES ||
          entryCount > MAX_BODY_ENTRIES)
      ) {
        break;
      }
      selected.push(append);
    }
    return selected;
  }

  private async sendBatch(appends: QueuedAppend[]): Promise<void> {
    this.batch = {
      awaited: new Set(appends),
      attempts: new Attempts(),
      controller: new AbortController(),
    };
    const { awaited, attempts, controller } = this.batch;
    try {
      const response = await this.producer.sendWrite({
        ...appends[0],
        body: concatenateBytes(appends.map(({ body }) => body)),

        signal: controller.signal,
        attempts,
      });
      let entryIndex = 0;
      for (const append of appends) {
        // In a microtask, the callback's exception cannot fail the other appends.
        const { onFirstRetained } = append;
        if (onFirstRetained && awaited.has(append)) {
          queueMicrotask(() => onFirstRetained(parseFirstRetained(response)));
        }
        append.resolve(
          parseEntryRange(response, entryIndex, append.entryCount),
        );
        entryIndex += append.entryCount;
      }
    } catch (error) {
      const outcome = attempts.getOutcome(toError(error));
      awaited.forEach((append) => append.reject(outcome));
    }
    awaited.forEach((append) => this.writes.delete(append));
  }
}
