import { expect, test } from "vitest";
import {
  countVerdicts,
  type TabResult,
} from "../../benchmarks/comparison/yjs/verdicts.js";

const COMPLETE: TabResult = { roomIndex: 1, state: "complete", hash: "whole" };
const CLIENT_ID = 7;
const SAVED_CLOCKS = new Map([[CLIENT_ID, 5]]);

test.each<{ name: string; result: Partial<TabResult>; counts: number[] }>([
  { name: "an equal tab", result: {}, counts: [0, 0] },
  { name: "a different tab", result: { hash: "other" }, counts: [1, 0] },
  { name: "a wrong tab", result: { state: "wrong" }, counts: [1, 0] },
  {
    name: "a tab that still waits",
    result: { state: "incomplete", hash: "part" },
    counts: [0, 1],
  },
  {
    name: "a reader that lacks only unsaved edits",
    result: { state: "incomplete", readerClocks: new Map([[CLIENT_ID, 5]]) },
    counts: [0, 1],
  },
  {
    name: "a reader that lacks a saved edit",
    result: { state: "incomplete", readerClocks: new Map([[CLIENT_ID, 4]]) },
    counts: [1, 0],
  },
])("the Yjs benchmark classifies $name", ({ result, counts }) => {
  const { violationCount, incompleteCount } = countVerdicts(
    [COMPLETE, { ...COMPLETE, ...result }],
    SAVED_CLOCKS,
  );

  expect([violationCount, incompleteCount]).toEqual(counts);
});
