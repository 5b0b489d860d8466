import type { ConditionalWrite } from "./conditional-write.js";
import { checkInteger, OutcomeUnknownError, toError } from "./errors.js";
import { encodeName, type HttpRequest, type HttpResponse } from "./http-api.js";
import { decodeText } from "./messages.js";
import { checkOptions } from "./options.js";
import { sleep } from "./timing.js";
import type {
  PrefixUsage,
  QuotaLimits,
  RequestOptions,
  RuleChange,
} from "./types.js";

type Options = Pick<RequestOptions, "signal">;

/** Sends a request that is safe to repeat, until a retry would not change its outcome. */
export interface TenantTransport {
  sendRead(request: HttpRequest, options?: Options): Promise<HttpResponse>;
  sendWrite(request: HttpRequest, options?: Options): Promise<HttpResponse>;
  sendConditionalWrite(
    write: ConditionalWrite,
    options?: Options,
  ): Promise<HttpResponse>;
}

interface DeletionStatus {
  running: boolean;
  version: string;
}

const LIMIT_NAMES = ["maxLogs", "maxBytes", "bytesPerSecond"] as const;
const POLL_INTERVAL_MILLIS = 1000;

/** Revokes subjects, and limits, measures and deletes prefixes. All but `deletePrefix` need `admin`. */
export class TenantAdmin {
  /** @internal */
  constructor(private readonly transport: TenantTransport) {}

  /** Invalidates the tokens of `subject` that were issued until now, or have no `iat`. */
  async revokeSubject(subject: string, options?: Options): Promise<RuleChange> {
    checkOptions("revokeSubject", options, ["signal"]);
    const target = `/v1/revoke?subject=${encodeName("subject", subject)}`;
    // With a fixed time, a repeated or late attempt revokes no later token.
    const { issuedBefore } = await this.readJson<{ issuedBefore: number }>(
      "/v1/revoke",
      options,
    );
    const request: HttpRequest = {
      method: "POST",
      target: `${target}&issuedBefore=${issuedBefore}`,
    };
    return parseJson(await this.transport.sendWrite(request, options));
  }

  /** Replaces all limits of `prefix`. Without any, it removes the quota. */
  async setQuota(
    prefix: string,
    limits: QuotaLimits,
    options?: Options,
  ): Promise<RuleChange> {
    checkOptions("setQuota", limits, LIMIT_NAMES);
    checkOptions("setQuota", options, ["signal"]);
    const query = LIMIT_NAMES.map((name) => {
      const value = limits[name] ?? undefined;
      return value === undefined
        ? ""
        : `&${name}=${checkInteger(name, value, 0)}`;
    }).join("");
    const target = formatTarget("quota", prefix);
    const response = await this.transport.sendConditionalWrite(
      {
        versionRequest: { method: "GET", target },
        createRequest: (status) => ({
          method: query === "" ? "DELETE" : "PUT",
          target: `${target}${query}&version=${parseJson<{ version: string }>(status).version}`,
        }),
      },
      options,
    );
    return parseJson(response);
  }

  /** Returns the logs and bytes under any prefix, and its limits. */
  async getUsage(prefix: string, options?: Options): Promise<PrefixUsage> {
    checkOptions("getUsage", options, ["signal"]);
    return this.readJson(formatTarget("usage", prefix), options);
  }

  /**
   * Deletes every log under `prefix`, with `manage` on all of it. The servers finish this even if
   * the call is aborted. A delayed attempt never deletes a log that is created after the result.
   */
  async deletePrefix(prefix: string, options?: Options): Promise<void> {
    checkOptions("deletePrefix", options, ["signal"]);
    const target = formatTarget("deletion", prefix);
    const getStatus = () => this.readJson<DeletionStatus>(target, options);
    const response = await this.transport.sendConditionalWrite(
      {
        versionRequest: { method: "GET", target },
        createRequest: (status) => ({
          method: "POST",
          target: `${target}&version=${parseJson<DeletionStatus>(status).version}`,
        }),
      },
      options,
    );
    try {
      while (response.status === 202 && (await getStatus()).running) {
        await sleep(POLL_INTERVAL_MILLIS, options?.signal);
      }
    } catch (error) {
      throw new OutcomeUnknownError(toError(error)); // The deletion has started.
    }
  }

  private async readJson<T>(target: string, options?: Options): Promise<T> {
    const response = await this.transport.sendRead(
      { method: "GET", target },
      options,
    );
    return parseJson(response);
  }
}

function parseJson<T>(response: HttpResponse): T {
  return JSON.parse(decodeText(response.body)) as T;
}

function formatTarget(resource: string, prefix: string): string {
  return `/v1/${resource}?prefix=${prefix === "" ? "" : encodeName("prefix", prefix)}`;
}
