import {
  ConflictError,
  GemlogClient,
  type Entry,
  type LogAddress,
} from "@gemlog/client";

const EDIT_INTERVAL_MILLIS = 20;

export const decodeEntry = ({ data }: Entry) => new TextDecoder().decode(data);

export async function readTexts(
  client: GemlogClient,
  log: LogAddress,
): Promise<string[]> {
  let page = await client.read(log);
  const texts = page.entries.map(decodeEntry);
  while (!page.upToDate) {
    page = await client.read(log, { from: page.nextEntryNumber });
    texts.push(...page.entries.map(decodeEntry));
  }
  return texts;
}

/**
 * One editor, in Node.js or in a page. At a fixed rate it appends to `PREFIX/edits` and reads it. It
 * also follows that log, and competes with conditional appends for `PREFIX/turns`.
 */
export class Workload {
  private readonly client: GemlogClient;
  private readonly history = {
    edits: [] as { text: string; entryNumber?: number }[],
    wonTurns: [] as { text: string; entryNumber: number }[],
    delivered: [] as string[],
    errors: [] as string[],
  };
  private longestMillis = { save: 0, read: 0, delivery: 0 };
  private readonly tasks = new Set<Promise<unknown>>();
  private readonly timer = setInterval(
    () => this.startOperations(),
    EDIT_INTERVAL_MILLIS,
  );
  private lastTurnNumber = 0;
  private turnPending = false;

  constructor(
    urls: string[],
    private readonly prefix: string,
    private readonly name: string,
  ) {
    this.client = new GemlogClient({ urls });
    this.client.subscribe(`${prefix}/edits`, {
      onPage: ({ entries }) => {
        for (const text of entries.map(decodeEntry)) {
          this.history.delivered.push(text);
          this.recordLatency("delivery", parseInt(text));
        }
      },
      onError: (error) => this.history.errors.push(String(error)),
    });
  }

  getProgress() {
    const { state, url } = this.client.getStatus();
    return { state, url, deliveredCount: this.history.delivered.length };
  }

  /** Returns the longest waits since the previous call. */
  takeLongestMillis() {
    const longestMillis = this.longestMillis;
    this.longestMillis = { save: 0, read: 0, delivery: 0 };
    return longestMillis;
  }

  async finishEditing(): Promise<void> {
    clearInterval(this.timer);
    await Promise.all(this.tasks);
  }

  getHistory() {
    return this.history;
  }

  close(): void {
    clearInterval(this.timer);
    this.client.close();
  }

  private startOperations(): void {
    const text = `${Date.now()} ${this.name} ${this.history.edits.length}`;
    this.trackTask("save", this.appendEdit({ text }));
    this.trackTask(
      "read",
      this.client.getLastEntryNumber(`${this.prefix}/edits`),
    );
    if (!this.turnPending) {
      this.trackTask("save", this.takeTurn(text));
    }
  }

  private async appendEdit(edit: {
    text: string;
    entryNumber?: number;
  }): Promise<void> {
    this.history.edits.push(edit);
    edit.entryNumber = (
      await this.client.append(`${this.prefix}/edits`, edit.text)
    )?.lastEntryNumber;
  }

  private async takeTurn(text: string): Promise<void> {
    this.turnPending = true;
    try {
      await this.client.appendIf(
        `${this.prefix}/turns`,
        this.lastTurnNumber,
        text,
      );
      this.history.wonTurns.push({ text, entryNumber: ++this.lastTurnNumber });
    } catch (error) {
      if (!(error instanceof ConflictError)) {
        throw error;
      }
      this.lastTurnNumber = error.lastEntryNumber;
    }
    this.turnPending = false;
  }

  private trackTask(kind: "save" | "read", operation: Promise<unknown>): void {
    const startMillis = Date.now();
    const task = operation
      .then(
        () => this.recordLatency(kind, startMillis),
        (error) => this.history.errors.push(String(error)),
      )
      .finally(() => this.tasks.delete(task));
    this.tasks.add(task);
  }

  private recordLatency(
    kind: keyof typeof this.longestMillis,
    startMillis: number,
  ): void {
    this.longestMillis[kind] = Math.max(
      this.longestMillis[kind],
      Date.now() - startMillis,
    );
  }
}
