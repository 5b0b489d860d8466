import { createHmac } from "node:crypto";
import { readFileSync } from "node:fs";
import type { Backend } from "./user-context.js";

const DELETE_TIMEOUT_MILLIS = 2000;

const encodeJson = (value: object) =>
  Buffer.from(JSON.stringify(value)).toString("base64url");

/** Signs tokens with the key of a secure cluster, and deletes logs through its HTTP API. */
export class ClusterBackend implements Backend {
  private readonly keyId: string;
  private readonly secret: string;
  private deleteCount = 0;

  constructor(
    clusterDirectory: string,
    private readonly urls: string[],
  ) {
    const keys = readFileSync(
      `${clusterDirectory}/credentials/token.keys`,
      "ascii",
    );
    [this.keyId, this.secret] = keys.trim().split(/\s+/).slice(-2);
  }

  async issueToken(subject: string, lifetimeMillis: number): Promise<string> {
    const header = encodeJson({ alg: "HS256", kid: this.keyId });
    const claims = encodeJson({
      sub: subject,
      exp: Math.ceil((Date.now() + lifetimeMillis) / 1000),
      operations: ["read", "append", "manage"],
      prefixes: [""],
    });
    const hmac = createHmac("sha256", this.secret).update(
      `${header}.${claims}`,
    );
    return `${header}.${claims}.${hmac.digest("base64url")}`;
  }

  async deleteLog(log: string, expectedLastEntryNumber: number) {
    const url = this.urls[this.deleteCount++ % this.urls.length];
    const token = await this.issueToken("backend", DELETE_TIMEOUT_MILLIS);
    const response = await fetch(`${url}/v1/stream/${log}`, {
      method: "DELETE",
      headers: {
        authorization: `Bearer ${token}`,
        "if-match": `"${expectedLastEntryNumber}"`,
      },
      signal: AbortSignal.timeout(DELETE_TIMEOUT_MILLIS),
    }).catch(() => undefined);
    await response?.arrayBuffer().catch(() => undefined);
    if (response?.ok) {
      return "acknowledged";
    }
    return response?.headers.get("gemlog-outcome") === "rejected"
      ? "rejected"
      : "unknown";
  }
}
