import { toError } from "../errors.js";
import { parseOffset } from "../http-api.js";
import { raceAbort } from "../timing.js";
import type {
  LogAddress,
  Page,
  StartPosition,
  Subscription,
} from "../types.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";

const MAX_PAGE_ENTRIES = 1000;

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

/**
 * Reads the document's log up to its current end, without a subscription, and returns any error. The
 * pages are short, so that applying one does not delay the user's input.
 */
export async function readLog(
  { client, log, binding, signal }: Context,
  from: StartPosition,
  onPage: (page: Page) => void,
  maxPageEntries = MAX_PAGE_ENTRIES,
): Promise<Error | undefined> {
  const options = { ...binding, signal };
  try {
    const end = (await client.getLastEntryNumber(log, options)) + 1;
    let next = typeof from === "number" ? from : getNextEntryNumber(from);
    do {
      const before = Math.min(next + maxPageEntries, end);
      const page = await client.read(log, { ...options, from, before });
      from = { cursor: page.cursor };
      next = page.nextEntryNumber;
      onPage({ ...page, upToDate: next >= end });
    } while (next < end);
    return undefined;
  } catch (error) {
    return toError(error);
  }
}

function getNextEntryNumber(position: StartPosition): number {
  return typeof position === "object" && "cursor" in position
    ? parseOffset(position.cursor) + 1
    : Infinity;
}
