/** Runs every `threadCount`th user of the schedule, and then reads its share of the rooms again. */

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { CONNECTORS, type SystemName } from "./providers.ts";
import { Recorder } from "./recorder.ts";
import { parseSchedule, type Action, type Room } from "./schedule.ts";
import { Tab } from "./tab.ts";
import type { TabResult } from "./verdicts.ts";

export interface WorkerOptions {
  system: SystemName;
  urls: string[];
  scheduleText: string;
  threadIndex: number;
  threadCount: number;
}

const PROGRESS_TIMEOUT_MILLIS = 20_000;
const POLL_MILLIS = 20;

const { system, urls, scheduleText, threadIndex, threadCount } =
  workerData as WorkerOptions;
const { warmupMillis, rooms, roomsByUser, actions } =
  parseSchedule(scheduleText);
const recorder = new Recorder(await exchangeMessage("ready"), warmupMillis);
const tabsByUser = new Map<number, Tab>();

/** Sends the result of a phase, and waits until all threads may start the next. */
async function exchangeMessage(message: unknown) {
  parentPort!.postMessage(message);
  return (await once(parentPort!, "message"))[0];
}

function openTab(room: Room, opening?: Action): Tab {
  return new Tab(
    room,
    recorder,
    (doc) =>
      CONNECTORS[system](
        urls,
        room.index,
        doc,
        (kind) => recorder.counts[kind]++,
      ),
    opening,
  );
}

async function closeWhenSaved(tab: Tab): Promise<void> {
  while (!tab.isSaved()) await sleep(POLL_MILLIS);
  tab.close();
}

function runAction(action: Action): void {
  const tab = tabsByUser.get(action.userIndex);
  recorder.recordLatency("pacerLag", action.dueMillis);
  if (action.kind === "OPEN") {
    if (tab) void closeWhenSaved(tab);
    tabsByUser.set(
      action.userIndex,
      openTab(roomsByUser[action.userIndex], action),
    );
  } else if (action.kind === "MOVE_CURSOR") {
    tab!.moveCursor(action);
  } else {
    tab!.applyEdit(action);
  }
}

async function waitForResults(tabs: Tab[]): Promise<TabResult[]> {
  let incomplete = tabs;
  let progressMillis = performance.now();
  while (
    incomplete.length > 0 &&
    performance.now() - progressMillis < PROGRESS_TIMEOUT_MILLIS
  ) {
    await sleep(POLL_MILLIS);
    const remaining = incomplete.filter(
      (tab) => tab.getState() === "incomplete",
    );
    if (remaining.length < incomplete.length)
      progressMillis = performance.now();
    incomplete = remaining;
  }
  return tabs.map((tab) => tab.getResult());
}

for (const action of actions) {
  if (action.userIndex % threadCount === threadIndex) {
    while (action.dueMillis > recorder.getElapsedMillis()) {
      await sleep(action.dueMillis - recorder.getElapsedMillis());
    }
    runAction(action);
  }
}
const tabs = [...tabsByUser.values()];
await exchangeMessage({
  tabResults: await waitForResults(tabs),
  savedClocks: recorder.savedClocks,
  histograms: recorder.histograms,
  counts: recorder.counts,
});
tabs.forEach((tab) => tab.close());
await exchangeMessage("closed");
const readers = rooms
  .filter(
    (room) =>
      room.index % threadCount === threadIndex && room.editsByClientId.size > 0,
  )
  .map((room) => openTab(room));
await exchangeMessage(await waitForResults(readers));
