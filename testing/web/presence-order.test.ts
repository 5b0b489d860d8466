/** What a tab shows when its new server lags behind its previous one. */

import { expect, onTestFinished, test, vi } from "vitest";
import { decodeText } from "../../client/browser/src/messages.js";
import type { OrderedChange } from "../../client/browser/src/presence-chunks.js";
import { PresencePeers } from "../../client/browser/src/presence-peers.js";

const LAG_MILLIS = 60_000;

function createChange(epoch: number, sequence: number, text?: string) {
  const value = text === undefined ? undefined : Buffer.from(text);
  return { connectionId: "peer", subject: "", epoch, sequence, value };
}

/** Returns a tab whose first server has listed `change`. */
function joinRoom(change: OrderedChange) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const events: string[] = [];
  const peers = new PresencePeers((changes) =>
    events.push(
      ...changes.map(({ value }) => (value ? decodeText(value) : "left")),
    ),
  );
  const applyFrame = (isListing: boolean, changes: OrderedChange[]) => {
    peers.applyFrame(
      { startsListing: isListing, endsListing: isListing, changes },
      undefined,
    );
    vi.advanceTimersByTime(LAG_MILLIS);
  };
  applyFrame(true, [change]);
  return {
    events,
    applyListing: (...changes: OrderedChange[]) => applyFrame(true, changes),
    applyChange: (change: OrderedChange) => applyFrame(false, [change]),
  };
}

test("the later value stays until the server has caught up", () => {
  const tab = joinRoom(createChange(2, 3, "later"));

  tab.applyListing(createChange(1, 9, "earlier epoch"));
  tab.applyChange(createChange(2, 2, "earlier sequence"));
  tab.applyChange(createChange(2, 3, "later"));
  tab.applyChange(createChange(2, 4, "latest"));

  expect(tab.events).toEqual(["later", "latest"]);
});

test("a connection that has left does not return with an earlier value", () => {
  const tab = joinRoom(createChange(1, 1, "value"));
  tab.applyChange(createChange(1, 2));

  tab.applyListing(createChange(1, 1, "value"));

  expect(tab.events).toEqual(["value", "left"]);
});

test("a connection that the listing lacks returns only with its latest value", () => {
  const tab = joinRoom(createChange(1, 5, "later"));

  tab.applyListing();
  tab.applyChange(createChange(1, 4, "earlier"));
  tab.applyChange(createChange(1, 5, "later"));

  expect(tab.events).toEqual(["later", "left", "later"]);
});

test("the removal of an earlier epoch ends a value that only that epoch has kept", () => {
  const tab = joinRoom(createChange(2, 1, "later"));

  tab.applyListing(createChange(1, 1, "earlier"));
  tab.applyChange(createChange(1, 1));
  tab.applyChange(createChange(1, 1, "earlier"));

  expect(tab.events).toEqual(["later", "left"]);
});

test("the values of a server without sequences apply after the grace period", () => {
  const tab = joinRoom(createChange(1, 5, "first"));

  tab.applyListing(createChange(1, 0, "second"));
  tab.applyChange(createChange(1, 0, "third"));

  expect(tab.events).toEqual(["first", "second", "third"]);
});
