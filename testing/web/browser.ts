import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import { launchChromium } from "./chromium.js";
import { Workload } from "./workload.js";

declare global {
  /** What a tab of {@link startBrowser} has loaded. */
  const gemlog: typeof import("@gemlog/client") &
    typeof import("./workload.js");
}

export interface ClientBrowser {
  origin: string;
  /** The tabs share one profile, and so its limits on connections. */
  openTab(): Promise<Page>;
  close(): Promise<void>;
}

/** Starts Chromium, and a site whose page loads the client and `workloadFile`. */
export async function startBrowser(
  workloadFile = "workload.ts",
): Promise<ClientBrowser> {
  const { outputFiles } = await build({
    stdin: {
      contents: `export * from "@gemlog/client"; export * from "./${workloadFile}";`,
      // The benchmark runs a bundle of this file from target/web.
      resolveDir: fileURLToPath(new URL("../../testing/web", import.meta.url)),
    },
    bundle: true,
    globalName: "gemlog",
    write: false,
  });
  const site = createServer((_, response) =>
    response
      .setHeader("content-type", "text/html")
      .end(`<script>${outputFiles[0].text}</script>`),
  ).listen(0, "127.0.0.1");
  await once(site, "listening");
  const origin = `http://127.0.0.1:${(site.address() as AddressInfo).port}`;
  const browser = await launchChromium();
  // A secure cluster has a CA of its own.
  const profile = await browser.newContext({ ignoreHTTPSErrors: true });
  return {
    origin,
    async openTab() {
      const tab = await profile.newPage();
      await tab.goto(origin);
      return tab;
    },
    async close() {
      await browser.close();
      site.close();
    },
  };
}

/** Calls a method of a workload, wherever that runs. */
export type WorkloadHandle = <Method extends keyof Workload>(
  method: Method,
) => Promise<Awaited<ReturnType<Workload[Method]>>>;

/** Starts a workload in `tab`, or else in this process. */
export async function startWorkload(
  tab: Page | undefined,
  ...parameters: ConstructorParameters<typeof Workload>
): Promise<WorkloadHandle> {
  if (!tab) {
    const workload = new Workload(...parameters);
    return (async (method) => workload[method]()) as WorkloadHandle;
  }
  const handle = await tab.evaluateHandle(
    (parameters) => new gemlog.Workload(...parameters),
    parameters,
  );
  return ((method: keyof Workload) =>
    handle.evaluate(
      (workload, method): unknown => workload[method](),
      method,
    )) as WorkloadHandle;
}
