import { AppendQueue } from "./append-queue.js";
import {
  formatTarget,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { Producer, ProducerIdentity } from "./producer.js";
import type { Requester } from "./requester.js";
import { raceAbort } from "./timing.js";
import type { LogAddress } from "./types.js";
import { WriteSender } from "./write-sender.js";

/** An idle queue saves its next append the round trip that starts an epoch. */
const MAX_IDLE_QUEUES = 1000;

/** The queue of each log with incomplete or recent writes. */
export class AppendQueues {
  private readonly identity = new ProducerIdentity();
  private readonly queuesByTarget = new Map<string, AppendQueue>();
  /** Least recently used first. */
  private readonly idleTargets = new Set<string>();

  /** Resolves when the incomplete forks of a source have ended. */
  private readonly forksBySource = new Map<string, Promise<unknown>>();

  private readonly sender: WriteSender;

  constructor(private readonly requester: Requester) {
    this.sender = new WriteSender(requester);
  }

  /** The caller must add an append or a task at once. */
  getQueue(log: LogAddress): AppendQueue {
    // Two producers of one log would fence each other.
    const target = formatTarget(
      typeof log === "object" ? { ...log, bridge: false } : log,
    );
    const queue =
      this.queuesByTarget.get(target) ??
      new AppendQueue(
        new Producer(this.requester, this.sender, this.identity, target),
        () => this.markIdle(target),
      );
    this.queuesByTarget.set(target, queue);
    this.idleTargets.delete(target);
    return queue;
  }

  /** Sends a write other than an append, after the earlier ones to `log` and after `prerequisite`. */
  queueWrite(
    log: string,
    request: HttpRequest,
    signal: AbortSignal,
    prerequisite: Promise<unknown> = Promise.resolve(),
  ): Promise<HttpResponse> {
    return this.getQueue(log).addTask(async () => {
      await raceAbort(prerequisite, signal);
      return this.sender.sendWrite(formatTarget(log), {
        createRequest: () => request,
        signal,
      });
    }, signal);
  }

  /** Sends a fork after the earlier writes to both of its logs. */
  queueFork(
    source: string,
    target: string,
    request: HttpRequest,
    signal: AbortSignal,
  ): Promise<HttpResponse> {
    const sourceWrites = this.getQueue(source).addTask(
      () => Promise.resolve(),
      signal,
    );
    const fork = this.queueWrite(
      target,
      request,
      signal,
      sourceWrites.catch(() => {}),
    );
    const forks = Promise.allSettled([
      this.forksBySource.get(source),
      fork,
    ]).then(() => {
      if (this.forksBySource.get(source) === forks) {
        this.forksBySource.delete(source);
      }
    });
    this.forksBySource.set(source, forks);
    return fork;
  }

  /** Sends a trim or a delete, which also follows the earlier forks of `log`. */
  queueRemoval(
    log: string,
    request: HttpRequest,
    signal: AbortSignal,
  ): Promise<HttpResponse> {
    return this.queueWrite(log, request, signal, this.forksBySource.get(log));
  }

  private markIdle(target: string): void {
    const [oldestTarget = target] = this.idleTargets.add(target);
    if (this.idleTargets.size > MAX_IDLE_QUEUES) {
      this.idleTargets.delete(oldestTarget);
      this.queuesByTarget.delete(oldestTarget);
    }
  }
}
