import { afterAll, beforeAll, expect, test } from "vitest";
import {
  openClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

/** From this many readers of a log, a server pauses for {@link PAUSE_MILLIS} after each page. */
const READER_COUNT = 500;
const PAUSE_MILLIS = 40;

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_SSE_LIFETIME: "10m" });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

/** Each client has few enough subscriptions that a page does not fill its socket. */
async function openRoom(log: string) {
  await openClient(url).append(log, "first");
  const clients = Array.from({ length: 20 }, () => openClient(url));
  const readers = Array.from({ length: READER_COUNT }, (_, index) =>
    recordSubscription(clients[index % clients.length], log),
  );
  await pollValue(() => readers.every(({ texts }) => texts.length === 1)).toBe(
    true,
  );
  return readers;
}

test("the readers of a large room get every entry, in pages with a pause between them", async () => {
  const readers = await openRoom("paced");
  const editor = openClient(url);
  const texts = Array.from({ length: 200 }, (_, index) => `edit ${index}`);

  const startMillis = performance.now();
  for (const text of texts) await editor.append("paced", text);
  await pollValue(() =>
    readers.every((reader) => reader.texts.length > texts.length),
  ).toBe(true);
  const maxPageCount = 2 + (performance.now() - startMillis) / PAUSE_MILLIS;

  for (const reader of readers) {
    expect(reader.texts).toEqual(["first", ...texts]);
    expect(reader.pages.length).toBeLessThanOrEqual(maxPageCount);
  }
}, 120_000);

test("a log that is closed during a pause delivers its last entry", async () => {
  const readers = await openRoom("closing");
  const editor = openClient(url);

  await editor.append("closing", "second");
  await editor.append("closing", "last");
  await editor.closeLog("closing");

  await pollValue(() =>
    readers.every(({ pages }) => pages.at(-1)?.closed),
  ).toBe(true);
  for (const reader of readers) {
    expect(reader.texts).toEqual(["first", "second", "last"]);
  }
}, 120_000);
