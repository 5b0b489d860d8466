import { RejectedError, toError } from "./errors.js";
import { decodeBase64 } from "./http-api.js";
import { decodeText } from "./messages.js";
import { getBackoffMillis, raceAbort, sleep } from "./timing.js";
import type { ClientOptions } from "./types.js";

const CALLBACK_TIMEOUT_MILLIS = 30_000;

/** Shares one call of `getToken` among all requests, until a server refuses its result. */
export class TokenCache {
  private token?: Promise<string | undefined>;
  private subject?: string;
  private resolveSubject?: (subject: string) => void;
  private readonly firstSubject = new Promise<string>(
    (resolve) => (this.resolveSubject = resolve),
  );

  /** `onResult` gets the error of each failed call, and undefined after a successful one. */
  constructor(
    private readonly callback: ClientOptions["getToken"],
    private readonly onResult: (error?: Error) => void,
    private readonly lifetime: AbortController,
  ) {}

  getToken(): Promise<string | undefined> {
    return (this.token ??= this.fetchToken());
  }

  /** Resolves to the subject of every token of this client, or to "" without a callback. An empty or malformed token delays that. */
  getSubject(): Promise<string> {
    void this.getToken();
    return this.callback ? this.firstSubject : Promise.resolve("");
  }

  /** Discards a result of {@link getToken}, unless it is replaced already. */
  discardToken(token: Promise<string | undefined>): void {
    if (this.token === token) {
      this.token = undefined;
    }
  }

  private async fetchToken(): Promise<string | undefined> {
    for (
      let failureCount = 1;
      this.callback && !this.lifetime.signal.aborted;
      failureCount++
    ) {
      try {
        const token = await raceAbort(
          Promise.resolve(this.callback()),
          AbortSignal.timeout(CALLBACK_TIMEOUT_MILLIS),
        );
        this.checkSubject(parseSubject(token));
        this.onResult();
        return token;
      } catch (cause) {
        this.onResult(
          new Error(`getToken failed: ${toError(cause).message}`, { cause }),
        );
        await sleep(getBackoffMillis(failureCount), this.lifetime.signal);
      }
    }
    return undefined;
  }

  /** A producer belongs to its subject, so another subject could not fence this client's delayed appends. */
  private checkSubject(subject: string | undefined): void {
    this.subject ??= subject;
    if (this.subject !== undefined) {
      this.resolveSubject?.(this.subject);
    }
    if (subject !== undefined && subject !== this.subject) {
      this.lifetime.abort(
        new RejectedError(
          "subject-changed",
          `getToken returned subject=${subject} after ${this.subject}: create a new client for each subject`,
        ),
      );
    }
  }
}

/** Returns undefined for a malformed token, which a secure server refuses. */
function parseSubject(token: string): string | undefined {
  try {
    const [, claims = ""] = token
      .replace(/-/g, "+")
      .replace(/_/g, "/")
      .split(".");
    return (JSON.parse(decodeText(decodeBase64(claims))) as { sub?: string })
      .sub;
  } catch {
    return undefined;
  }
}
