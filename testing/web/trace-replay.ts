import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";
import { sleep } from "../../client/browser/src/timing.js";

/** A session in the format of github.com/josephg/editing-traces. */
export interface Trace {
  startContent: string;
  endContent: string;
  txns: { patches: [index: number, deleteCount: number, inserted: string][] }[];
}

const TRANSACTION_INTERVAL_MILLIS = 5;
const UNPACED_BATCH_SIZE = 500;
const CONVERGENCE_TIMEOUT_MILLIS = 60_000;

export function applyTransaction(
  doc: Y.Doc,
  { patches }: Trace["txns"][number],
): void {
  doc.transact(() => {
    for (const [index, deleteCount, inserted] of patches) {
      doc.getText().delete(index, deleteCount);
      doc.getText().insert(index, inserted);
    }
  });
}

/** Replays a trace from an editor to a viewer. Each has its own client, which starts at the first of `urls`. */
export class TraceReplay {
  private readonly trace: Trace;
  private readonly editor: GemlogProvider;
  private readonly viewer: GemlogProvider;
  private readonly undelivered: { clock: number; editMillis: number }[] = [];
  private longestMillis = { save: 0, delivery: 0 };
  private transactionIndex = 0;
  private timer?: ReturnType<typeof setInterval>;

  constructor(
    private readonly urls: string[],
    private readonly log: string,
    traceJson: string,
  ) {
    this.trace = JSON.parse(traceJson);
    this.editor = this.openProvider();
    this.viewer = this.openProvider();
    this.editor.doc.getText().insert(0, this.trace.startContent);
    this.viewer.doc.on("update", () => {
      const clock = Y.getState(this.viewer.doc.store, this.editor.doc.clientID);
      while (this.undelivered[0]?.clock <= clock) {
        this.recordWait("delivery", this.undelivered.shift()!.editMillis);
      }
    });
  }

  private openProvider(): GemlogProvider {
    const { random } = Math;
    Math.random = () => 0;
    const client = new GemlogClient({ urls: this.urls });
    Math.random = random;
    return new GemlogProvider(client, this.log, new Y.Doc());
  }

  startEditing(): void {
    const { doc } = this.editor;
    this.timer = setInterval(async () => {
      const editMillis = performance.now();
      const previousClock = Y.getState(doc.store, doc.clientID);
      this.applyTransactions(1);
      const clock = Y.getState(doc.store, doc.clientID);
      if (clock > previousClock) this.undelivered.push({ clock, editMillis });
      await this.editor.flush();
      this.recordWait("save", editMillis);
    }, TRANSACTION_INTERVAL_MILLIS);
  }

  async stopEditing(): Promise<void> {
    clearInterval(this.timer);
    await this.editor.flush();
    await waitForText(this.viewer, this.editor.doc.getText().toString());
  }

  getServerUrl(): string | undefined {
    return this.editor.client.getStatus().url;
  }

  takeLongestMillis() {
    const { longestMillis } = this;
    this.longestMillis = { save: 0, delivery: 0 };
    return longestMillis;
  }

  /** Replays the rest without pauses, and throws unless the viewer and a new provider have the final text. */
  async finishTrace() {
    const { txns, endContent } = this.trace;
    while (this.transactionIndex < txns.length) {
      this.applyTransactions(UNPACED_BATCH_SIZE);
      await this.editor.flush();
    }
    await waitForText(this.viewer, endContent);
    const startMillis = performance.now();
    await waitForText(this.openProvider(), endContent);
    return { openMillis: Math.round(performance.now() - startMillis) };
  }

  private applyTransactions(count: number): void {
    this.trace.txns
      .slice(this.transactionIndex, this.transactionIndex + count)
      .forEach((transaction) => applyTransaction(this.editor.doc, transaction));
    this.transactionIndex += count;
  }

  private recordWait(kind: "save" | "delivery", editMillis: number): void {
    this.longestMillis[kind] = Math.max(
      this.longestMillis[kind],
      Math.round(performance.now() - editMillis),
    );
  }
}

async function waitForText(
  { doc, log }: GemlogProvider,
  expectedText: string,
): Promise<void> {
  const deadlineMillis = performance.now() + CONVERGENCE_TIMEOUT_MILLIS;
  while (doc.getText().toString() !== expectedText) {
    if (performance.now() > deadlineMillis)
      throw new Error(`the text of log=${log} differs from the trace`);
    await sleep(5);
  }
}
