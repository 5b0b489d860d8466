import { DocumentUser } from "./document-user.js";
import type { DocumentHistory, Operation } from "./history.js";
import { LogUser } from "./log-user.js";
import type { Backend, UserOptions } from "./user-context.js";

const CALL_INTERVAL_MILLIS = 5;
const EDIT_INTERVAL_MILLIS = 30;

export interface UserHistory {
  operations: Operation[];
  document: DocumentHistory;
}

/** Both workloads of one user, in Node.js or in a page. */
export class User {
  private readonly logs: LogUser;
  private readonly document: DocumentUser;
  private readonly timers = [
    setInterval(() => this.logs.runStep(), CALL_INTERVAL_MILLIS),
    setInterval(() => this.document.runStep(), EDIT_INTERVAL_MILLIS),
  ];

  constructor(options: UserOptions, backend: Backend) {
    this.logs = new LogUser(options, backend);
    this.document = new DocumentUser(options, backend);
  }

  /** Returns whether an append and an edit from after `millis` are saved. */
  hasSavedSince(millis: number): boolean {
    return (
      this.logs.hasSavedSince(millis) && this.document.hasSavedSince(millis)
    );
  }

  stopLoad(): void {
    this.timers.forEach((timer) => clearInterval(timer));
    this.document.connect();
  }

  isIdle(): boolean {
    return this.logs.isIdle() && this.document.isIdle();
  }

  async readFinalState(): Promise<void> {
    await this.logs.readFinalState();
    await this.document.loadDocument();
  }

  /** Returns whether the subscriptions and the editor have reached the result of {@link readFinalState}. */
  hasFinalState(): boolean {
    return this.logs.hasFinalState() && this.document.hasFinalState();
  }

  /** A page transfers one string much faster than many objects. */
  serializeHistory(): string {
    return JSON.stringify({
      operations: this.logs.history,
      document: this.document.getHistory(),
    } satisfies UserHistory);
  }

  close(): void {
    this.stopLoad();
    this.logs.close();
    this.document.close();
  }
}
