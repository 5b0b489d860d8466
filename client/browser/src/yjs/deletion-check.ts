import { sleep } from "../timing.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { SaveProgress } from "./save-progress.js";

/** Checks, on behalf of a related document, that a log has not been deleted. Requests share checks. */
export class DeletionCheck {
  readonly progress = new SaveProgress();

  /** `checkLog` must report a deletion before it resolves. */
  constructor(
    private readonly context: Pick<Context, "signal" | "onStateChange">,
    private readonly checkLog: () => Promise<void> | undefined,
  ) {}

  requestCheck(): void {
    const running = this.progress.hasUnsavedChanges();
    this.progress.recordChange();
    if (!running) {
      this.context.onStateChange();
      void this.runChecks();
    }
  }

  private async runChecks(): Promise<void> {
    const { signal, onStateChange } = this.context;
    while (this.progress.hasUnsavedChanges() && !signal.aborted) {
      const { version } = this.progress;
      try {
        await this.checkLog();
        this.progress.recordSave(version);
      } catch {
        await sleep(RETRY_DELAY_MILLIS, signal);
      }
    }
    this.progress.recordSave(this.progress.version);
    onStateChange();
  }
}
