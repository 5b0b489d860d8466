import { toError } from "../errors.js";
import { raceAbort } from "../timing.js";
import type {
  LogAddress,
  Page,
  StartPosition,
  Subscription,
} from "../types.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";

/**
 * Subscribes to `log` until an error or an abort, and returns that reason. It polls a closed log,
 * which may be deleted.
 */
export function followLog(
  { client, signal, ...context }: Context,
  log: LogAddress,
  from: StartPosition,
  onPage: (page: Page) => void,
): Promise<Error> {
  let subscription: Subscription;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const failure = new Promise<Error>((onError) => {
    const subscribeFrom = (position: StartPosition) => {
      subscription = client.subscribe(log, {
        from: position,
        createdAfter:
          log === context.log ? context.binding.createdAfter : undefined,
        onPage(page) {
          if (page.closed) {
            timer = setTimeout(subscribeFrom, RETRY_DELAY_MILLIS, {
              cursor: page.cursor,
            });
          }
          onPage(page);
        },
        onError,
      });
    };
    subscribeFrom(from);
  });
  return raceAbort(failure, signal)
    .catch(toError)
    .finally(() => {
      clearTimeout(timer);
      subscription.cancel();
    });
}
