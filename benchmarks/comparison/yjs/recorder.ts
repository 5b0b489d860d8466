import { createHistogram } from "node:perf_hooks";

export const LATENCY_NAMES = [
  "append",
  "delivery",
  "edit",
  "editDelivery",
  "open",
  "pacerLag",
] as const;

export type LatencyName = (typeof LATENCY_NAMES)[number];

/** Returns a time that all threads agree on. */
export function getClockMillis(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

/** The latencies, in microseconds, and the problems of one thread. Times are relative to the schedule. */
export class Recorder {
  readonly histograms = Object.fromEntries(
    LATENCY_NAMES.map((name) => [name, createHistogram({ figures: 2 })]),
  );
  readonly counts = { errors: 0, reconnections: 0 };
  /** The acknowledged clock of each Yjs client id. */
  readonly savedClocks = new Map<number, number>();

  constructor(
    private readonly startMillis: number,
    private readonly warmupMillis: number,
  ) {}

  getElapsedMillis(): number {
    return getClockMillis() - this.startMillis;
  }

  /** Counts what completes after the warm-up. */
  recordLatency(name: LatencyName, dueMillis: number): void {
    const nowMillis = this.getElapsedMillis();
    if (nowMillis >= this.warmupMillis) {
      this.histograms[name].record(
        Math.max(1, Math.round((nowMillis - dueMillis) * 1000)),
      );
    }
  }
}
