/** Builds the requests of the change feed, and follows it. */

import { checkInteger, RejectedError } from "./errors.js";
import { encodeName, type HttpRequest } from "./http-api.js";
import { decodeText, encodeText } from "./messages.js";
import type { Operations } from "./operations.js";
import { checkOptions } from "./options.js";
import type { Requester } from "./requester.js";
import { addAbortListener, sleep } from "./timing.js";
import type { ChangePage, ChangesOptions } from "./types.js";

/** A live read ends once its consumer is this far behind, and the server then coalesces the changes. */
const MAX_QUEUED_CHANGES = 20_000;
const MAX_QUEUED_PAGES = 1000;

/** Limits the rate of live reads that the server ends at once. */
const MIN_READ_INTERVAL_MILLIS = 50;

/** The cursor is the body, which has room for that of any cluster. */
export function createChangesRequest(
  method: string,
  prefix: string,
  options: ChangesOptions = {},
  live = false,
): HttpRequest {
  checkOptions(method, options, ["signal", "cursor", "partition", "limit"]);
  const { cursor = "", partition, limit } = options;
  if (typeof cursor !== "string") {
    throw new RejectedError(
      "invalid",
      `cursor of type=${typeof cursor} is not a string`,
    );
  }
  const parameters = [
    `prefix=${prefix === "" ? "" : encodeName("prefix", prefix)}`,
    partition !== undefined &&
      `partition=${checkInteger("index", partition?.index, 0)}/${checkInteger("count", partition.count, 1)}`,
    limit !== undefined && `limit=${checkInteger("limit", limit, 1)}`,
    live && "live=sse",
  ];
  return {
    method: "POST",
    target: `/v1/changes?${parameters.filter(Boolean).join("&")}`,
    body: encodeText(cursor),
  };
}

/** Parses one event, whose first line is its data. */
function parseEvent(chunk: Uint8Array): ChangePage {
  const text = decodeText(chunk);
  return JSON.parse(
    text.slice("data:".length, text.indexOf("\n")),
  ) as ChangePage;
}

/** Follows the feed through consecutive live reads, each from the cursor of the last page received. */
export class ChangeFollower {
  private readonly pages: ChangePage[] = [];
  private queuedCount = 0;
  private cursor?: string;
  private failure?: { error: unknown };
  private resumeConsumer = () => {};
  private resumeReads = () => {};

  constructor(
    private readonly requester: Requester,
    private readonly prefix: string,
    private readonly options: ChangesOptions = {},
  ) {
    this.cursor = options?.cursor;
  }

  async *followChanges(subscriptions: Operations): AsyncGenerator<ChangePage> {
    const controller = new AbortController();
    const signal = this.options?.signal;
    const removeListener =
      signal && addAbortListener(signal, (reason) => controller.abort(reason));
    subscriptions
      .runOperation((lifetime) => this.readPages(lifetime), controller.signal)
      .catch((error: unknown) => {
        this.failure = { error };
        this.resumeConsumer();
      });
    try {
      for (;;) {
        if (this.failure) {
          throw this.failure.error;
        }
        const page = this.pages.shift();
        if (page) {
          this.queuedCount -= page.changes.length;
          yield page;
        } else {
          this.resumeReads();
          await new Promise<void>((resolve) => (this.resumeConsumer = resolve));
        }
      }
    } finally {
      removeListener?.();
      controller.abort();
    }
  }

  private isBacklogged(): boolean {
    return (
      this.queuedCount >= MAX_QUEUED_CHANGES ||
      this.pages.length >= MAX_QUEUED_PAGES
    );
  }

  private async readPages(lifetime: AbortSignal): Promise<never> {
    addAbortListener(lifetime, () => this.resumeReads());
    createChangesRequest("followChanges", this.prefix, this.options);
    for (;;) {
      await Promise.all([
        this.readLive(lifetime),
        sleep(MIN_READ_INTERVAL_MILLIS, lifetime),
      ]);
      if (this.isBacklogged() && !lifetime.aborted) {
        await new Promise<void>((resolve) => (this.resumeReads = resolve));
      }
      lifetime.throwIfAborted();
    }
  }

  private async readLive(lifetime: AbortSignal): Promise<void> {
    const controller = new AbortController();
    const removeListener = addAbortListener(lifetime, (reason) =>
      controller.abort(reason),
    );
    try {
      await this.requester.fetchSuccess({
        createRequest: () =>
          createChangesRequest(
            "followChanges",
            this.prefix,
            { ...this.options, cursor: this.cursor },
            true,
          ),
        onChunk: (chunk) => this.handleChunk(chunk, controller),
        signal: controller.signal,
      });
    } catch (error) {
      if (!controller.signal.aborted) {
        throw error;
      }
    } finally {
      removeListener();
    }
  }

  private handleChunk(chunk: Uint8Array, controller: AbortController): void {
    if (!controller.signal.aborted) {
      const page = parseEvent(chunk);
      this.pages.push(page);
      this.queuedCount += page.changes.length;
      this.cursor = page.cursor;
      this.resumeConsumer();
      if (this.isBacklogged()) {
        controller.abort();
      }
    }
  }
}
