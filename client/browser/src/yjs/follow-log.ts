import { toError } from "../errors.js";
import { raceAbort } from "../timing.js";
import type {
  LogAddress,
  Page,
  StartPosition,
  Subscription,
} from "../types.js";
import type { Context } from "./context.js";

/** Subscribes to `log` until an error or an abort, and returns that reason. */
export function followLog(
  { client, signal }: Context,
  log: LogAddress,
  from: StartPosition,
  onPage: (page: Page) => void,
): Promise<Error> {
  let subscription: Subscription;
  const failure = new Promise<Error>((onError) => {
    subscription = client.subscribe(log, { from, onPage, onError });
  });
  return raceAbort(failure, signal)
    .catch(toError)
    .finally(() => subscription.cancel());
}
