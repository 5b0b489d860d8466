import { RejectedError, toError } from "./errors.js";
import { decodeBase64 } from "./http-api.js";
import { decodeText } from "./messages.js";
import {
  addAbortListener,
  getBackoffMillis,
  raceAbort,
  sleep,
} from "./timing.js";
import type { ClientOptions } from "./types.js";

const CALLBACK_TIMEOUT_MILLIS = 30_000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

/** Shares one call of `getToken` among all requests, until a server refuses its result. */
export class TokenCache {
  private token?: Promise<string | undefined>;
  private renewsEarly = false;
  private renewalDelay?: AbortController;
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
    if (!this.token) {
      this.token = this.fetchToken();
      void this.renewBeforeExpiry(this.token);
    }
    return this.token;
  }

  /** A server keeps the presence of an expired token for only a second, which `getToken` may exceed. */
  enableEarlyRenewal(): void {
    if (!this.renewsEarly) {
      this.renewsEarly = true;
      void this.renewBeforeExpiry(this.token);
    }
  }

  /** Makes one attempt. After a failure, or the same token again, a refusal leads to the next call. */
  private async renewBeforeExpiry(token: TokenCache["token"]): Promise<void> {
    const { signal } = this.lifetime;
    const { iat = 0, exp } =
      (this.renewsEarly && parseClaims(await token)) || {};
    if (exp === undefined) {
      return;
    }
    // The page's clock may be wrong, or the token may be an old one.
    const lifetimeMillis = 1000 * (exp - iat);
    const clockMillis = 1000 * exp - Date.now();
    const remainingMillis = Math.min(
      lifetimeMillis,
      clockMillis > 0 ? clockMillis : Infinity,
      MAX_TIMER_MILLIS,
    );
    this.renewalDelay?.abort();
    const delay = (this.renewalDelay = new AbortController());
    const removeListener = addAbortListener(signal, () => delay.abort());
    await sleep(
      Math.max(remainingMillis / 2, remainingMillis - CALLBACK_TIMEOUT_MILLIS),
      delay.signal,
    );
    removeListener();
    if (delay.signal.aborted || this.token !== token) {
      return;
    }
    const next = await this.runCallback().catch(() => undefined);
    if (this.token === token && (parseClaims(next)?.exp ?? 0) > exp) {
      this.token = Promise.resolve(next);
      void this.renewBeforeExpiry(this.token);
    }
  }

  private async runCallback(): Promise<string | undefined> {
    const token = await raceAbort(
      Promise.resolve(this.callback?.()),
      AbortSignal.timeout(CALLBACK_TIMEOUT_MILLIS),
    );
    this.checkSubject(parseClaims(token)?.sub);
    return token;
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
        const token = await this.runCallback();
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
function parseClaims(
  token = "",
): { sub?: string; iat?: number; exp?: number } | undefined {
  try {
    const [, claims = ""] = token
      .replace(/-/g, "+")
      .replace(/_/g, "/")
      .split(".");
    return JSON.parse(decodeText(decodeBase64(claims))) as object;
  } catch {
    return undefined;
  }
}
