import { GemlogClient } from "@gemlog/client";
import * as prng from "lib0/prng";

export interface UserOptions {
  name: string;
  seed: number;
  urls: string[];
  tokenLifetimeMillis: number;
}

/** What an application's backend does for its pages. */
export interface Backend {
  issueToken(subject: string, lifetimeMillis: number): Promise<string>;
  deleteLog(
    log: string,
    expectedLastEntryNumber: number,
  ): Promise<"acknowledged" | "rejected" | "unknown">;
}

export type WeightedActions = [weight: number, action: () => unknown][];

const CLOCK_STEP_MILLIS = 0.001;
let lastMillis = 0;

/** Returns the machine's time, which rises with each call in this process or page. */
export function readClock(): number {
  return (lastMillis = Math.max(Date.now(), lastMillis + CLOCK_STEP_MILLIS));
}

export function runRandomAction(
  random: prng.PRNG,
  actions: WeightedActions,
): void {
  let remainder =
    prng.real53(random) * actions.reduce((sum, [weight]) => sum + weight, 0);
  actions.find(([weight]) => (remainder -= weight) < 0)?.[1]();
}

export function createClient(
  { urls, name, tokenLifetimeMillis }: UserOptions,
  backend: Backend,
): GemlogClient {
  return new GemlogClient({
    urls,
    getToken: () => backend.issueToken(name, tokenLifetimeMillis),
  });
}
