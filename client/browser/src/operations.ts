import { RejectedError } from "./errors.js";
import { addAbortListener } from "./timing.js";

export interface Limit {
  name: string;
  value: number;
}

/** A bounded set of incomplete operations, which all abort when `lifetime` does. */
export class Operations {
  private readonly controllers = new Set<AbortController>();
  private usedBytes = 0;

  constructor(
    private readonly lifetime: AbortSignal,
    private readonly countLimit: Limit,
    private readonly byteLimit?: Limit,
  ) {
    addAbortListener(lifetime, (reason) =>
      this.controllers.forEach((controller) => controller.abort(reason)),
    );
  }

  /** Starts `operation` synchronously, with a signal whose reason is a `RejectedError`. */
  async runOperation<T>(
    operation: (signal: AbortSignal) => Promise<T>,
    callerSignal?: AbortSignal,
    sizeBytes = 0,
  ): Promise<T> {
    this.lifetime.throwIfAborted();
    checkLimit("count", this.controllers.size + 1, this.countLimit);
    checkLimit("bytes", this.usedBytes + sizeBytes, this.byteLimit);
    const controller = new AbortController();
    const removeListener =
      callerSignal &&
      addAbortListener(callerSignal, ({ message }) =>
        controller.abort(new RejectedError("aborted", message)),
      );
    this.controllers.add(controller);
    this.usedBytes += sizeBytes;
    try {
      return await operation(controller.signal);
    } finally {
      removeListener?.();
      this.controllers.delete(controller);
      this.usedBytes -= sizeBytes;
    }
  }
}

function checkLimit(quantity: string, value: number, limit?: Limit): void {
  if (limit && value > limit.value) {
    throw new RejectedError(
      "queue-full",
      `${quantity}=${value} exceeds ${limit.name}=${limit.value}`,
    );
  }
}
