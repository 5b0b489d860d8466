// Runs the browser client of an earlier release in a Chromium tab until standard input ends, and
// prints the promises that were broken. The arguments are the directory of that client's package,
// and the servers' URLs. UpgradeTest upgrades the cluster meanwhile.
import { once } from "node:events";
import { build } from "esbuild";
import { launchChromium } from "./chromium.js";

type Modules = typeof import("@gemlog/client") &
  typeof import("@gemlog/client/yjs") & { Y: typeof import("yjs") };

/** Runs in the tab. Appends and edits until `finish` is called, which checks the outcomes. */
async function startLoad(urls: string[]) {
  const { GemlogClient, GemlogProvider, RejectedError, Y } = Reflect.get(
    globalThis,
    "release",
  ) as Modules;
  const LOG = "tab/log";
  const DOCUMENT = "tab/docs/1";
  const WARM_UP_COUNT = 20;
  const client = new GemlogClient({ urls });
  const doc = new Y.Doc();
  const provider = new GemlogProvider(client, DOCUMENT, doc);
  const violations: string[] = [];
  const delivered: number[] = [];
  const outcomes: Promise<"saved" | "rejected" | "unknown">[] = [];
  let lastSaveMillis = 0;
  let outageMillis = 0;
  const decodeIndex = ({ data }: { data: Uint8Array }) =>
    Number(new TextDecoder().decode(data));
  const sleep = () => new Promise((resolve) => setTimeout(resolve, 20));

  /** Every other append has a timeout, which an outage exceeds. */
  function appendAndEdit() {
    const index = outcomes.length;
    const signal = index % 2 === 0 ? undefined : AbortSignal.timeout(500);
    const outcome = client.append(LOG, String(index), { signal }).then(
      () => {
        const gapMillis = performance.now() - lastSaveMillis;
        outageMillis = Math.max(outageMillis, lastSaveMillis && gapMillis);
        lastSaveMillis += gapMillis;
        return "saved" as const;
      },
      (error) => {
        if (!signal?.aborted) violations.push(`append=${index}: ${error}`);
        return error instanceof RejectedError ? "rejected" : "unknown";
      },
    );
    outcomes.push(outcome);
    doc.getText().insert(0, `${index},`);
  }

  client.subscribe(LOG, {
    onPage: ({ entries }) => void delivered.push(...entries.map(decodeIndex)),
    onError: (error) => violations.push(`subscription: ${error}`),
  });
  const timer = setInterval(appendAndEdit, 20);
  while (delivered.length < WARM_UP_COUNT) await sleep();

  async function finish() {
    clearInterval(timer);
    const results = await Promise.all(outcomes);
    await client.append(LOG, String(results.length));
    results.push("saved");
    await provider.flush();

    const reader = new GemlogClient({ urls });
    const stored: number[] = [];
    for (let from = 1, upToDate = false; !upToDate;) {
      const page = await reader.read(LOG, { from });
      stored.push(...page.entries.map(decodeIndex));
      ({ nextEntryNumber: from, upToDate } = page);
    }
    const expected = [...results.keys()].filter(
      (index) =>
        results[index] === "saved" ||
        (results[index] === "unknown" && stored.includes(index)),
    );
    if (`${stored}` !== `${expected}`) {
      violations.push(`stored=${stored} expected=${expected}`);
    }
    while (delivered.length < stored.length && violations.length === 0) {
      await sleep();
    }
    if (`${delivered}` !== `${stored}`)
      violations.push(`delivered=${delivered}`);

    const copy = new Y.Doc();
    const viewer = new GemlogProvider(reader, DOCUMENT, copy);
    while (!viewer.synced) await sleep();
    if (`${copy.getText()}` !== `${doc.getText()}`) {
      violations.push(`document=${copy.getText()}`);
    }
    const unknownCount = results.filter(
      (result) => result === "unknown",
    ).length;
    return `client=browser operationCount=${results.length} unknownCount=${unknownCount} outageMillis=${Math.round(outageMillis)} violations=[${violations}]`;
  }
  return { finish };
}

const [packageDirectory, urlList] = process.argv.slice(2);
const urls = urlList.split(",");
const { outputFiles } = await build({
  stdin: {
    contents: `import * as client from "./src/index.ts";
      import * as provider from "./src/yjs/index.ts";
      import * as Y from "yjs";
      globalThis.release = { ...client, ...provider, Y };`,
    resolveDir: packageDirectory,
  },
  bundle: true,
  write: false,
});
const browser = await launchChromium();
try {
  const tab = await browser.newPage({ bypassCSP: true });
  await tab.goto(`${urls[0]}/health`);
  await tab.addScriptTag({ content: outputFiles[0].text });
  const load = await tab.evaluateHandle(startLoad, urls);
  console.log("started");
  await once(process.stdin.resume(), "end");
  console.log(await load.evaluate(({ finish }) => finish()));
} finally {
  await browser.close();
}
