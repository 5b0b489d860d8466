import { toError } from "./errors.js";

const FIRST_BACKOFF_MILLIS = 25;
const MAX_BACKOFF_MILLIS = 2000;
/** The time in which the other servers complete a failover, and the saves that waited for it. */
const FAILOVER_MILLIS = 150;

/** Node.js warns of a leak when a signal has more than ten listeners, so each gets only one. */
const abortListeners = new WeakMap<AbortSignal, Set<() => void>>();

/** Runs `listener` when `signal` aborts, or now if it has. The result removes the listener. */
export function addAbortListener(
  signal: AbortSignal,
  listener: (reason: Error) => void,
): () => void {
  const notifyListener = () => listener(toError(signal.reason));
  if (signal.aborted) {
    notifyListener();
    return () => undefined;
  }
  const listeners = abortListeners.get(signal) ?? createListenerSet(signal);
  listeners.add(notifyListener);
  return () => void listeners.delete(notifyListener);
}

function createListenerSet(signal: AbortSignal): Set<() => void> {
  const listeners = new Set<() => void>();
  abortListeners.set(signal, listeners);
  signal.addEventListener("abort", () => {
    for (const listener of listeners) {
      try {
        listener();
      } catch (error) {
        // As with separate listeners, the others still run.
        queueMicrotask(() => {
          throw error;
        });
      }
    }
    listeners.clear();
  });
  return listeners;
}

/** Settles like `promise`, or rejects with the reason of `signal`. */
export function raceAbort<T>(
  promise: Promise<T>,
  signal: AbortSignal,
): Promise<T> {
  return new Promise((resolve, reject) => {
    void promise
      .then(resolve, reject)
      .finally(addAbortListener(signal, reject));
  });
}

/**
 * Runs `task` after `delayMillis`. The result cancels it. In a hidden page, Chromium runs a timer
 * only once a minute if it belongs to a chain of timers, which a message interrupts.
 */
export function startTimer(task: () => void, delayMillis: number): () => void {
  let cancelled = false;
  const runTask = () => cancelled || task();
  const timer = setTimeout(() => {
    if (typeof document === "undefined" || !document.hidden) {
      return runTask();
    }
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      runTask();
    };
    port2.postMessage(undefined);
  }, delayMillis);
  return () => {
    cancelled = true;
    clearTimeout(timer);
  };
}

/** Resolves after `delayMillis`, or as soon as `signal` aborts. */
export async function sleep(
  delayMillis: number,
  signal = new AbortController().signal,
): Promise<void> {
  let cancelTimer: () => void;
  const elapsed = new Promise<void>(
    (resolve) => (cancelTimer = startTimer(resolve, delayMillis)),
  );
  await raceAbort(elapsed, signal).catch(() => cancelTimer());
}

/** The jitter keeps the clients of a failed server from retrying together. */
export function getBackoffMillis(failureCount: number): number {
  const limitMillis = Math.min(
    FIRST_BACKOFF_MILLIS * 2 ** failureCount,
    MAX_BACKOFF_MILLIS,
  );
  return (limitMillis * (1 + Math.random())) / 2;
}

/** Returns a random delay for work that would otherwise compete with the failover of a server. */
export function getFailoverDelayMillis(maxMillis: number): number {
  return FAILOVER_MILLIS + Math.random() * (maxMillis - FAILOVER_MILLIS);
}
