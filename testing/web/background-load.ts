import { createInterface } from "node:readline";
import type { Cluster } from "./cluster.js";

interface LoadSummary {
  series: { appendMaxMillis: number }[];
}

/** Starts `gemlog bench gemline` at `rate` appends/s, and resolves when its warm-up has ended. */
export async function startBackgroundLoad(
  cluster: Cluster,
  rate: number,
  durationSeconds: number,
  overrides: string[],
) {
  const command = cluster.startCommand(
    [
      "bench",
      "gemline",
      "--json",
      `--directory=${cluster.directory}`,
      `--rate=${rate}`,
      `--duration=${durationSeconds}`,
      "--set=generator.eventLoops=12",
      "--set=generator.readBackShare=0.001",
      ...overrides.map((override) => `--set=${override}`),
    ],
    // With its default heap, the generator collects garbage continuously at the full rate.
    { GEMLOG_JAVA_OPTIONS: "-Xmx8g" },
  );
  const warmUp = new Promise<void>((resolve) =>
    createInterface(command.child.stderr!).on("line", (line) => {
      if (line === "measuring") resolve();
    }),
  );
  await Promise.race([warmUp, command]);
  const startMillis = performance.now();
  return {
    getElapsedSeconds: () => (performance.now() - startMillis) / 1000,
    /** Rejects if the generator received a wrong answer. `series` has one element per second. */
    waitForSummary: async (): Promise<LoadSummary> =>
      JSON.parse((await command).stdout),
    stopGenerator: () => command.child.kill(),
  };
}
