// Keeps a word index of the text logs under a prefix in one JSON file.
//
//   node examples/indexer/indexer.js FILE PREFIX URL...    follows the change feed
//   node examples/indexer/indexer.js FILE --search WORD    prints the logs that contain WORD

import { GemlogClient, RejectedError, TrimmedError } from "@gemlog/client";
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";

/**
 * @typedef {{ createdAfter: number, nextEntryNumber: number, words: Record<string, number> }} IndexedLog
 *   `words` has the last entry number of each word, so that a trim can remove it.
 * @typedef {{ cursor?: string, logs: Map<string, IndexedLog> }} Index
 */

const CONCURRENT_READS = 32;

/** @returns {Index} */
function loadIndex(/** @type {string} */ file) {
  const stored = existsSync(file) ? JSON.parse(readFileSync(file, "utf8")) : {};
  return { cursor: stored.cursor, logs: new Map(stored.logs) };
}

/** The cursor and the index are replaced together, so a crash only repeats work. */
function saveIndex(/** @type {string} */ file, /** @type {Index} */ index) {
  const json = JSON.stringify({ cursor: index.cursor, logs: [...index.logs] });
  writeFileSync(`${file}.next`, json, { flush: true });
  renameSync(`${file}.next`, file);
}

/**
 * Applies one change. A repeated change reads nothing.
 *
 * @param {GemlogClient} client
 * @param {Index} index
 * @param {import("@gemlog/client").ChangedLog} change
 */
async function applyChange(client, index, change) {
  const { log, createdAfter, firstEntryNumber, lastEntryNumber } = change;
  // A delete may have been coalesced with the appends of a new log of that name.
  if (change.deleted || index.logs.get(log)?.createdAfter !== createdAfter) {
    index.logs.delete(log);
  }
  if (change.deleted) {
    return;
  }
  const indexed = index.logs.get(log) ?? {
    createdAfter,
    nextEntryNumber: 1,
    words: {},
  };
  index.logs.set(log, indexed);
  const words = new Map(
    Object.entries(indexed.words).filter(
      ([, number]) => number >= firstEntryNumber,
    ),
  );
  indexed.nextEntryNumber = Math.max(indexed.nextEntryNumber, firstEntryNumber);
  try {
    while (indexed.nextEntryNumber <= lastEntryNumber) {
      const page = await client.read(log, {
        from: indexed.nextEntryNumber,
        createdAfter,
      });
      for (const { number, data } of page.entries) {
        const text = new TextDecoder().decode(data).toLowerCase();
        text
          .match(/[\p{L}\p{N}]+/gu)
          ?.forEach((word) => words.set(word, number));
      }
      indexed.nextEntryNumber = page.nextEntryNumber;
    }
  } catch (error) {
    // The feed reports that trim or delete next.
    if (!(error instanceof TrimmedError || hasCode(error, "deleted"))) {
      throw error;
    }
  }
  indexed.words = Object.fromEntries(words);
}

function hasCode(/** @type {unknown} */ error, /** @type {string} */ code) {
  return error instanceof RejectedError && error.code === code;
}

/**
 * @param {string} file
 * @param {string} prefix
 * @param {GemlogClient} client
 */
async function followFeed(file, prefix, client) {
  const index = loadIndex(file);
  try {
    for await (const page of client.followChanges(prefix, {
      cursor: index.cursor,
    })) {
      for (
        let start = 0;
        start < page.changes.length;
        start += CONCURRENT_READS
      ) {
        const changes = page.changes.slice(start, start + CONCURRENT_READS);
        await Promise.all(
          changes.map((change) => applyChange(client, index, change)),
        );
      }
      index.cursor = page.cursor;
      saveIndex(file, index);
    }
  } catch (error) {
    if (!hasCode(error, "history-changed")) {
      throw error;
    }
    console.error(`Building the index again: ${error}`);
    saveIndex(file, { logs: new Map() });
  } finally {
    client.close();
  }
}

const [file, prefix, ...urls] = process.argv.slice(2);
if (urls.length === 0) {
  console.error("Usage: indexer.js FILE PREFIX URL... | FILE --search WORD");
  process.exit(2);
}
if (prefix === "--search") {
  for (const [log, { words }] of loadIndex(file).logs) {
    if (Object.hasOwn(words, urls[0].toLowerCase())) {
      console.log(log);
    }
  }
} else {
  const token = process.env.GEMLOG_TOKEN;
  for (;;) {
    await followFeed(
      file,
      prefix,
      new GemlogClient({ urls, getToken: token ? () => token : undefined }),
    );
  }
}
