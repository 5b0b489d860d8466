import {
  OutcomeUnknownError,
  RejectedError,
  type GemlogClient,
  type Page,
  type RequestOptions,
} from "@gemlog/client";
import type {
  Append,
  Call,
  Failure,
  FirstEntryQuery,
  Operation,
  PageRecord,
  Read,
  StartPosition,
} from "./history.js";
import {
  createClient,
  readClock,
  type Backend,
  type UserOptions,
} from "./user-context.js";

export interface RecordedSubscription {
  record: Read;
  cancel(): void;
}

/** A client that adds each call and its outcome to `history`. */
export class RecordingClient {
  pendingCount = 0;
  private readonly client: GemlogClient;
  private closed = false;

  constructor(
    private readonly options: UserOptions,
    private readonly backend: Backend,
    private readonly clientIndex: number,
    private readonly history: Operation[],
  ) {
    this.client = createClient(options, backend);
  }

  /** Each value starts with the size of its entry. */
  appendValues(
    log: string,
    values: string[],
    options: RequestOptions,
    expectedLastEntryNumber?: number,
  ): void {
    const append: Append = {
      ...this.startCall(log),
      kind: "append",
      values,
      expectedLastEntryNumber,
    };
    const data = values.map(expandValue);
    void this.recordCall(append, options, async () => {
      append.range = await (expectedLastEntryNumber === undefined
        ? this.client.append(log, data, options)
        : this.client.appendIf(log, expectedLastEntryNumber, data, options));
    });
  }

  async readPage(
    log: string,
    from: StartPosition,
    options: RequestOptions = {},
  ): Promise<PageRecord | undefined> {
    const read: Read = {
      ...this.startCall(log),
      kind: "read",
      from,
      pages: [],
    };
    await this.recordCall(read, options, async () => {
      read.pages.push(
        recordPage(await this.client.read(log, { ...options, from })),
      );
    });
    return read.pages[0];
  }

  findFirstEntry(log: string, options: RequestOptions): void {
    const query: FirstEntryQuery = {
      ...this.startCall(log),
      kind: "find-first",
    };
    void this.recordCall(query, options, async () => {
      query.firstEntryNumber = await this.client.findFirstEntryNumber(
        log,
        options,
      );
    });
  }

  trimLog(
    log: string,
    beforeEntryNumber: number,
    options: RequestOptions,
  ): void {
    void this.recordCall(
      { ...this.startCall(log), kind: "trim", beforeEntryNumber },
      options,
      () => this.client.trim(log, beforeEntryNumber, options),
    );
  }

  deleteLog(log: string, beforeEntryNumber: number): void {
    const code = "delete-refused";
    void this.recordCall(
      {
        ...this.startCall(log),
        kind: "delete",
        beforeEntryNumber,
        expectedCodes: [code],
      },
      {},
      async () => {
        const outcome = await this.backend.deleteLog(
          log,
          beforeEntryNumber - 1,
        );
        if (outcome !== "acknowledged") {
          const error = new RejectedError(code, `outcome=${outcome}`);
          throw outcome === "rejected" ? error : new OutcomeUnknownError(error);
        }
      },
    );
  }

  followLog(log: string, from: StartPosition): RecordedSubscription {
    const record: Read = {
      ...this.startCall(log),
      kind: "subscribe",
      from,
      pages: [],
    };
    this.history.push(record);
    const subscription = this.client.subscribe(log, {
      from,
      onPage: (page) => record.pages.push(recordPage(page)),
      onError: (error) =>
        this.recordFailure(record, error, record.pages.at(-1)?.receivedMillis),
    });
    return {
      record,
      cancel() {
        subscription.cancel();
        record.endMillis ??= readClock();
      },
    };
  }

  close(): void {
    this.closed = true;
    this.client.close();
  }

  private startCall(log: string): Call {
    const { options, clientIndex } = this;
    return {
      user: options.name,
      clientIndex,
      log,
      startMillis: readClock(),
      expectedCodes: [],
    };
  }

  private async recordCall(
    operation: Operation,
    { signal }: RequestOptions,
    sendRequest: () => Promise<void>,
  ): Promise<void> {
    this.history.push(operation);
    this.pendingCount++;
    try {
      await sendRequest();
      operation.endMillis = readClock();
    } catch (error) {
      if (signal?.aborted) {
        operation.expectedCodes.push("aborted");
      }
      this.recordFailure(operation, error as Error);
    }
    this.pendingCount--;
  }

  private recordFailure(
    call: Call,
    error: Error,
    lastProgressMillis = call.startMillis,
  ): void {
    call.endMillis = readClock();
    const cause = error instanceof OutcomeUnknownError ? error.cause : error;
    const { code, firstEntryNumber, lastEntryNumber } = cause as Failure;
    const { name, message } = error;
    call.failure = { name, message, code, firstEntryNumber, lastEntryNumber };
    if (this.closed) {
      call.expectedCodes.push("client-closed");
    }
    // Only after such a delay can the replacement of an expired token have expired too.
    if (
      call.endMillis - lastProgressMillis >=
      this.options.tokenLifetimeMillis
    ) {
      call.expectedCodes.push("unauthorized");
    }
  }
}

function expandValue(value: string): string {
  return `${value} `.padEnd(parseInt(value), value);
}

function recordPage({ entries, nextEntryNumber, upToDate }: Page): PageRecord {
  return {
    receivedMillis: readClock(),
    entries: entries.map(({ number, data }) => {
      const text = new TextDecoder().decode(data);
      const [value] = text.split(" ", 1);
      // A substring would keep the whole text in memory.
      return [
        number,
        text === expandValue(value) ? structuredClone(value) : "corrupt",
      ];
    }),
    nextEntryNumber,
    upToDate,
  };
}
