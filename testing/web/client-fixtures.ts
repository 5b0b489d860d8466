import {
  GemlogClient,
  type ClientOptions,
  type LogAddress,
  type Page,
  type StartPosition,
} from "@gemlog/client";
import { expect, onTestFinished } from "vitest";
import { FaultProxy } from "./fault-proxy.js";
import { decodeEntry } from "./workload.js";

/** Retries an assertion on the result of `getValue`. */
export function pollValue<T>(getValue: () => T) {
  return expect.poll(getValue, { timeout: 60_000 });
}

/** Returns a client that closes with the current test. */
export function openClient(
  url: string,
  options?: Partial<ClientOptions>,
): GemlogClient {
  const client = new GemlogClient({ urls: [url], ...options });
  onTestFinished(() => client.close());
  return client;
}

export async function openProxiedClient(
  serverUrl: string,
  options?: Partial<ClientOptions>,
) {
  const proxy = await FaultProxy.start(serverUrl);
  onTestFinished(() => proxy.stop());
  return { proxy, client: openClient(proxy.url, options) };
}

export function recordSubscription(
  client: GemlogClient,
  log: LogAddress,
  from?: StartPosition,
) {
  const texts: string[] = [];
  const pages: Page[] = [];
  const errors: Error[] = [];
  const subscription = client.subscribe(log, {
    from,
    onPage(page) {
      pages.push(page);
      texts.push(...page.entries.map(decodeEntry));
    },
    onError: (error) => errors.push(error),
  });
  return { ...subscription, texts, pages, errors };
}
