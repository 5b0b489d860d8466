import { AppendQueue } from "./append-queue.js";
import { formatTarget } from "./http-api.js";
import { Producer, ProducerIdentity } from "./producer.js";
import type { Requester } from "./requester.js";
import type { LogAddress } from "./types.js";

/** An idle queue saves its next append the round trip that starts an epoch. */
const MAX_IDLE_QUEUES = 1000;

/** The queue of each log with incomplete or recent appends. */
export class AppendQueues {
  private readonly identity = new ProducerIdentity();
  private readonly queuesByTarget = new Map<string, AppendQueue>();
  /** Least recently used first. */
  private readonly idleTargets = new Set<string>();

  constructor(private readonly requester: Requester) {}

  /** The caller must add an append at once. */
  getQueue(log: LogAddress): AppendQueue {
    // Two producers of one log would fence each other.
    const target = formatTarget(
      typeof log === "object" ? { ...log, bridge: false } : log,
    );
    const queue =
      this.queuesByTarget.get(target) ??
      new AppendQueue(new Producer(this.requester, this.identity, target), () =>
        this.markIdle(target),
      );
    this.queuesByTarget.set(target, queue);
    this.idleTargets.delete(target);
    return queue;
  }

  private markIdle(target: string): void {
    const [oldestTarget = target] = this.idleTargets.add(target);
    if (this.idleTargets.size > MAX_IDLE_QUEUES) {
      this.idleTargets.delete(oldestTarget);
      this.queuesByTarget.delete(oldestTarget);
    }
  }
}
