import type { Append } from "./append-queue.js";
import { AppendQueues } from "./append-queues.js";
import { ChangeFollower, createChangesRequest } from "./changes.js";
import {
  sendConditionalWrite,
  type ConditionalWrite,
} from "./conditional-write.js";
import type { Connection } from "./connection.js";
import { Connector } from "./connector.js";
import { checkInteger, hasCode, RejectedError, toError } from "./errors.js";
import {
  checkCursor,
  encodeName,
  formatIdentity,
  addWriterEpoch,
  checkSuccess,
  findEarlierResult,
  parseCreatedAfter,
  parseOffset,
  createForkRequest,
  createListRequest,
  formatPath,
  createTrimRequest,
  encodeEntries,
  formatTarget,
  parseEntryRange,
  parsePage,
  type HttpRequest,
  type HttpResponse,
} from "./http-api.js";
import { LogFollower } from "./log-follower.js";
import { decodeText } from "./messages.js";
import { checkOptions } from "./options.js";
import { PresenceSession } from "./presence.js";

import { createReadRequest } from "./read-request.js";
import { Operations } from "./operations.js";
import { Attempts, Requester } from "./requester.js";
import {
  createRetentionRequest,
  createSnapshotListRequest,
  createSnapshotRequest,
  encodeSnapshot,
  parseSnapshot,
  parseSnapshotCatalog,
  type SnapshotCatalog,
} from "./snapshots.js";
import { StatusTracker } from "./status-tracker.js";
import { TenantAdmin } from "./tenants.js";
import { addAbortListener } from "./timing.js";
import { TokenCache } from "./token-cache.js";
import type {
  AppendData,
  AppendOptions,
  ChangePage,
  ChangesOptions,
  ClientOptions,
  ClientStatus,
  EntryRange,
  ForkOptions,
  ListOptions,
  LogAddress,
  Page,
  Presence,
  PresenceOptions,
  PutSnapshotOptions,
  ReadOptions,
  RequestOptions,
  Retention,
  Snapshot,
  SnapshotInfo,
  SnapshotOptions,
  SnapshotPosition,
  SubscribeOptions,
  Subscription,
} from "./types.js";

const DEFAULT_MAX_QUEUED_BYTES = 32 << 20;
const DEFAULT_MAX_QUEUED_REQUESTS = 100_000;
/** A Yjs provider takes up to three: its log, its presence and the awareness log. */
const MAX_SUBSCRIPTIONS = 1500;
const REQUEST_OPTIONS = ["signal", "createdAfter", "writerEpoch"];
const SNAPSHOT_OPTIONS = [...REQUEST_OPTIONS, "name", "at"];
const READ_OPTIONS = [
  ...REQUEST_OPTIONS,
  "from",
  "before",
  "since",
  "until",
  "last",
  "limit",
];

/**
 * A client of one Gemlog cluster. All of its requests and subscriptions share one WebSocket, and
 * continue on another server when that one fails or is slow.
 *
 * A write resolves once it is durable, or fails with `ConflictError`, `RejectedError` or
 * `OutcomeUnknownError`. The writes to one log take effect once, in call order.
 */
export class GemlogClient {
  /** Revocations, quotas, usage and the deletion of prefixes. */
  readonly tenants = new TenantAdmin({
    sendRead: (request, options) => this.sendRead(request, options),
    sendWrite: (request, options) => this.sendWrite(request, options),
    sendConditionalWrite: (write, options) =>
      this.sendConditionalWrite(write, options),
  });

  private readonly lifetime = new AbortController();
  private readonly statusTracker = new StatusTracker();
  private readonly requests: Operations;
  private readonly subscriptions: Operations;
  private readonly requester: Requester;
  private readonly tokens: TokenCache;
  private readonly appendQueues: AppendQueues;

  constructor({
    urls,
    getToken,
    maxQueuedBytes = DEFAULT_MAX_QUEUED_BYTES,
    maxQueuedRequests = DEFAULT_MAX_QUEUED_REQUESTS,
  }: ClientOptions) {
    const { signal } = this.lifetime;
    const createLimit = (name: string, value: number) => ({
      name,
      value: checkInteger(name, value, 1),
    });
    this.requests = new Operations(
      signal,
      createLimit("maxQueuedRequests", maxQueuedRequests),
      createLimit("maxQueuedBytes", maxQueuedBytes),
    );
    this.subscriptions = new Operations(
      signal,
      createLimit("the limit of subscriptions", MAX_SUBSCRIPTIONS),
    );
    const connector = new Connector(
      urls,
      (status) => this.statusTracker.setConnectionStatus(status),
      this.lifetime,
    );
    this.tokens = new TokenCache(
      getToken,
      (error) => this.statusTracker.setTokenError(error),
      this.lifetime,
    );
    this.requester = new Requester(connector, this.tokens);
    this.appendQueues = new AppendQueues(this.requester);
    addAbortListener(signal, (error) =>
      this.statusTracker.setConnectionStatus({ state: "closed", error }),
    );
  }

  /**
   * Appends exactly once, after this client's earlier writes to `log`, and creates an absent log.
   * The result is undefined if the entries are stored, but the response with their numbers was lost.
   */
  async append(
    log: LogAddress,
    data: AppendData,
    options?: AppendOptions,
  ): Promise<EntryRange | undefined> {
    return this.queueAppend(log, encodeEntries(data), options);
  }

  /** Like {@link append}, but only if `log` ends at `expected`: the cursor of a page, or an entry number, which is 0 for a new log. */
  async appendIf(
    log: LogAddress,
    expected: number | { cursor: string },
    data: AppendData,
    options?: AppendOptions,
  ): Promise<EntryRange> {
    const expectedCursor =
      typeof expected === "object" ? checkCursor(expected.cursor) : undefined;
    let expectedLastEntryNumber =
      typeof expected === "object"
        ? parseOffset(expectedCursor)
        : checkInteger("expectedLastEntryNumber", expected, 0);
    const entries = encodeEntries(data);
    await this.queueAppend(
      log,
      {
        ...entries,
        expectedLastEntryNumber,
        expectedCursor,
        onRebase: (number) => (expectedLastEntryNumber = number),
      },
      options,
    );
    return {
      firstEntryNumber: expectedLastEntryNumber + 1,
      lastEntryNumber: expectedLastEntryNumber + entries.entryCount,
    };
  }

  private queueAppend(
    log: LogAddress,
    append: Append,
    options?: AppendOptions,
  ): Promise<EntryRange | undefined> {
    checkOptions("append", options, [
      ...REQUEST_OPTIONS,
      "snapshotted",
      "onFirstRetained",
    ]);
    return this.requests.runOperation(
      (signal) =>
        this.appendQueues.getQueue(log).addAppend(
          {
            ...append,
            createdAfter: options?.createdAfter,
            snapshotted: options?.snapshotted,
            writerEpoch: options?.writerEpoch,
            onFirstRetained: options?.onFirstRetained,
          },
          signal,
        ),
      options?.signal,
      append.body.length,
    );
  }

  /** Reads one page, or all that `last` or `limit` selects. It reflects every acknowledged write. An absent log reads as empty. */
  async read(log: LogAddress, options?: ReadOptions): Promise<Page> {
    checkOptions("read", options, READ_OPTIONS);
    const request = createReadRequest(log, options ?? {});
    return parsePage(await this.sendRead(request, options));
  }

  /** Returns the names of the logs that start with `prefix`, in the order of their UTF-8 bytes. It is not atomic. */
  async list(prefix: string, options?: ListOptions): Promise<string[]> {
    checkOptions("list", options, ["signal", "after", "limit"]);
    const response = await this.sendRead(
      createListRequest(prefix, options),
      options,
    );
    return JSON.parse(decodeText(response.body)) as string[];
  }

  /** Returns the next page of the logs under `prefix` that have changed, without waiting for a change. */
  async readChanges(
    prefix: string,
    options?: ChangesOptions,
  ): Promise<ChangePage> {
    const request = createChangesRequest("readChanges", prefix, options);
    const response = await this.sendRead(request, options);
    return JSON.parse(decodeText(response.body)) as ChangePage;
  }

  /** Yields the pages of {@link readChanges} as the changes commit, until the loop ends or an error. It counts as a subscription. */
  followChanges(
    prefix: string,
    options?: ChangesOptions,
  ): AsyncGenerator<ChangePage> {
    return new ChangeFollower(this.requester, prefix, options).followChanges(
      this.subscriptions,
    );
  }

  private sendRead(
    request: HttpRequest,
    options?: RequestOptions,
  ): Promise<HttpResponse> {
    return this.requests.runOperation(
      (signal) =>
        this.requester.fetchSuccess({ createRequest: () => request, signal }),
      options?.signal,
    );
  }

  private sendReadIfPresent(
    request: HttpRequest,
    options?: RequestOptions,
  ): Promise<HttpResponse | undefined> {
    return this.sendRead(request, options).catch((error: unknown) => {
      if (!hasCode(error, "not-found")) {
        throw error;
      }
      return undefined;
    });
  }

  /** Returns the number of the first retained entry, or undefined if `log` is empty or absent. */
  async findFirstEntryNumber(
    log: string,
    options?: RequestOptions,
  ): Promise<number | undefined> {
    checkOptions("findFirstEntryNumber", options, REQUEST_OPTIONS);
    const response = await this.sendReadIfPresent(
      {
        method: "HEAD",
        target: formatTarget(log),
        headers: formatIdentity(options?.createdAfter),
      },
      options,
    );
    return response && parseEntryRange(response, 0, 1)?.firstEntryNumber;
  }

  async getLastEntryNumber(
    log: LogAddress,
    options?: RequestOptions,
  ): Promise<number> {
    checkOptions("getLastEntryNumber", options, REQUEST_OPTIONS);
    const page = await this.read(log, { ...options, from: "end" });
    return page.nextEntryNumber - 1;
  }

  /** Removes the entries below `beforeEntryNumber`. */
  async trim(
    log: string,
    beforeEntryNumber: number,
    options?: RequestOptions,
  ): Promise<void> {
    checkOptions("trim", options, REQUEST_OPTIONS);
    checkInteger("beforeEntryNumber", beforeEntryNumber, 1);
    const request = createTrimRequest(
      log,
      beforeEntryNumber,
      options?.createdAfter,
    );
    checkSuccess(await this.queueRemoval(log, request, options));
  }

  /** Removes the log, if it exists. A repeated attempt never removes a later log of that name. */
  async delete(log: string, options?: RequestOptions): Promise<void> {
    checkOptions("delete", options, REQUEST_OPTIONS);
    const response = await this.queueRemoval(
      log,
      {
        method: "DELETE",
        target: formatTarget(log),
        headers: formatIdentity(options?.createdAfter),
      },
      options,
    );
    // Without that header, the name is absent, and reserved for its forks.
    if (parseCreatedAfter(response.headers) > 0) {
      checkSuccess(response);
    }
    checkSuccess(response, "not-found", "deleted");
  }

  /** Makes the log refuse all later appends, for good. */
  async closeLog(log: string, options?: RequestOptions): Promise<void> {
    checkOptions("closeLog", options, REQUEST_OPTIONS);
    const request: HttpRequest = {
      method: "POST",
      target: formatPath(log),
      headers: {
        ...formatIdentity(options?.createdAfter),
        "stream-closed": "true",
      },
    };
    checkSuccess(await this.queueWrite(log, request, options));
  }

  /** Creates `target` as a copy of `source`, whole or not at all, and returns its last entry number. Repeating it changes nothing. */
  async fork(
    source: string,
    target: string,
    options?: ForkOptions,
  ): Promise<number> {
    checkOptions("fork", options, ["signal", "writerEpoch", "at"]);
    const request = addWriterEpoch(
      createForkRequest(source, target, options?.at),
      options,
    );
    const response = await this.requests.runOperation(
      (signal) => this.appendQueues.queueFork(source, target, request, signal),
      options?.signal,
    );
    checkSuccess(response);
    return (
      findEarlierResult(response) ??
      parseOffset(response.headers["stream-next-offset"])
    );
  }

  /** Stores `data` for the entries through `at`, as a named version or in place of an earlier snapshot. It trims nothing. */
  async putSnapshot(
    log: string,
    at: SnapshotPosition,
    data: Uint8Array | string,
    options?: PutSnapshotOptions,
  ): Promise<void> {
    checkOptions("putSnapshot", options, [
      ...REQUEST_OPTIONS,
      "name",
      "confirm",
    ]);
    const request = createSnapshotRequest("PUT", log, { ...options, at });
    checkSuccess(
      await this.queueWrite(
        log,
        { ...request, body: encodeSnapshot(data) },
        options,
      ),
    );
  }

  /** Returns undefined if `log` is absent or has no such snapshot. */
  async getSnapshot(
    log: string,
    options?: SnapshotOptions,
  ): Promise<Snapshot | undefined> {
    checkOptions("getSnapshot", options, SNAPSHOT_OPTIONS);
    const response = await this.sendReadIfPresent(
      createSnapshotRequest("GET", log, options ?? {}),
      options,
    );
    return response && parseSnapshot(response, options?.name);
  }

  /** Returns the snapshots and versions of `log`, by position. */
  async listSnapshots(
    log: string,
    options?: RequestOptions,
  ): Promise<SnapshotInfo[]> {
    checkOptions("listSnapshots", options, REQUEST_OPTIONS);
    return (await this.getSnapshotCatalog(log, options))?.snapshots ?? [];
  }

  /** @internal Returns undefined if `log` is absent. */
  async getSnapshotCatalog(
    log: string,
    options?: RequestOptions,
  ): Promise<SnapshotCatalog | undefined> {
    const response = await this.sendReadIfPresent(
      createSnapshotListRequest(log, options?.createdAfter),
      options,
    );
    return response && parseSnapshotCatalog(response);
  }

  /** Removes a snapshot, if it exists. A repeated attempt never removes one at another position. */
  async discardSnapshot(log: string, options?: SnapshotOptions): Promise<void> {
    checkOptions("discardSnapshot", options, SNAPSHOT_OPTIONS);
    const request = createSnapshotRequest("DELETE", log, options ?? {});
    checkSuccess(await this.queueWrite(log, request, options), "not-found");
  }

  /** Replaces the retention of an existing log. */
  async setRetention(
    log: string,
    retention: Retention,
    options?: RequestOptions,
  ): Promise<void> {
    checkOptions("setRetention", retention, ["entries", "seconds"]);
    checkOptions("setRetention", options, REQUEST_OPTIONS);
    const request = createRetentionRequest(
      log,
      retention,
      options?.createdAfter,
    );
    checkSuccess(await this.queueWrite(log, request, options));
  }

  /** Returns a new epoch. From then on, every write to `log` needs it as `writerEpoch`, also after a delete. */
  async fence(
    log: string,
    options?: Pick<RequestOptions, "signal">,
  ): Promise<number> {
    checkOptions("fence", options, ["signal"]);
    const target = `/v1/fence/${encodeName("log", log)}`;
    const response = await this.queueWrite(
      log,
      { method: "POST", target },
      options,
    );
    checkSuccess(response);
    return (
      findEarlierResult(response) ??
      Number(response.headers["gemlog-writer-epoch"])
    );
  }

  /** Returns the response that decides the outcome of a write other than an append. */
  private queueWrite(
    log: string,
    request: HttpRequest,
    options?: RequestOptions,
  ): Promise<HttpResponse> {
    return this.requests.runOperation(
      (signal) =>
        this.appendQueues.queueWrite(
          log,
          addWriterEpoch(request, options),
          signal,
        ),
      options?.signal,
      request.body?.length,
    );
  }

  private queueRemoval(
    log: string,
    request: HttpRequest,
    options?: RequestOptions,
  ): Promise<HttpResponse> {
    return this.requests.runOperation(
      (signal) =>
        this.appendQueues.queueRemoval(
          log,
          addWriterEpoch(request, options),
          signal,
        ),
      options?.signal,
    );
  }

  private sendConditionalWrite(
    write: ConditionalWrite,
    options?: RequestOptions,
  ): Promise<HttpResponse> {
    return this.requests.runOperation(
      (signal) => sendConditionalWrite(this.requester, write, signal),
      options?.signal,
    );
  }

  /** Sends a request that is safe to repeat. */
  private async sendWrite(
    request: HttpRequest,
    options?: RequestOptions,
  ): Promise<HttpResponse> {
    const attempts = new Attempts();
    try {
      return await this.requests.runOperation(
        (signal) =>
          this.requester.fetchSuccess({
            createRequest: () => request,
            signal,
            attempts,
          }),
        options?.signal,
      );
    } catch (error) {
      throw attempts.getOutcome(toError(error));
    }
  }

  /** Follows `log`, which need not exist yet, until `cancel`, an error or the end of a closed log. */
  subscribe(log: LogAddress, options: SubscribeOptions): Subscription {
    const { onError } = options;
    const controller = new AbortController();
    const follower = new LogFollower(this.requester, log, options);
    const cancel = () => controller.abort();
    void this.subscriptions
      .runOperation((signal) => follower.followLog(signal), controller.signal)
      .catch((error) => controller.signal.aborted || onError(toError(error)))
      .finally(cancel);
    return { cancel };
  }

  /** Joins the presence of `log`, which is never stored and needs only `read`. It counts as a subscription. */
  presence(log: LogAddress, options?: PresenceOptions): Presence {
    this.tokens.enableEarlyRenewal();
    return new PresenceSession(
      this.requester,
      this.subscriptions,
      log,
      options,
    );
  }

  /** @internal */
  getSubject(): Promise<string> {
    return this.tokens.getSubject();
  }

  /** @internal */
  getConnection(signal: AbortSignal): Promise<Connection> {
    return this.requester.connector.getConnection(signal);
  }

  getStatus(): ClientStatus {
    return this.statusTracker.status;
  }

  /** Calls `listener` after each change of the status. The result removes the listener. */
  addStatusListener(listener: (status: ClientStatus) => void): () => void {
    this.statusTracker.listeners.add(listener);
    return () => void this.statusTracker.listeners.delete(listener);
  }

  /** Fails incomplete requests and subscriptions with the code `client-closed`, or as unknown. */
  close(): void {
    this.lifetime.abort(
      new RejectedError("client-closed", "the client is closed"),
    );
  }
}
