// Polls /status, which returns a ClusterReport, and /describe, which returns a ShardReport.

import { createElement, getElement, patchChildren } from "./dashboard-dom.js";
import { createPlots, recordSample } from "./dashboard-plots.js";
import { createLogSection, createReportSections } from "./dashboard-tables.js";

/** @import { Row } from "./dashboard-tables.js" */
/** @typedef {[severity: string, text: string]} Summary */

const POLL_INTERVAL_MILLIS = 2000;
const MAX_REPORT_AGE_MILLIS = 4000;
const AGE_CHECK_INTERVAL_MILLIS = 250;

/** Exceeds the server's own timeout, whose error names the cause. */
const REQUEST_TIMEOUT_MILLIS = 10_000;

const token = /** @type {HTMLInputElement} */ (getElement("token"));
const logInput = /** @type {HTMLInputElement} */ (getElement("log"));

/** @type {Row | undefined} */
let report;
let reportTimeMillis = Date.now();
let failureMessage = "";
let selectedLog = "";

/** @param {Row} report @returns {Summary} */
function summarizeReport(report) {
  const { shardCount, blockedShards, degradedShards } = report;
  if (shardCount === 0)
    return ["warning", `Waiting for ${report.expectedServerCount} servers`];
  /** @type {Record<string, Row[]>} */
  const { servers, controllers } = report;
  const states = servers
    .map((server) => server.state)
    .filter((state) => !state.endsWith("decommissioned"));
  /** @param {string} flag */
  const countServers = (flag) =>
    states.filter((state) => state.includes(flag)).length;
  const silentCount = servers.filter(
    (row) => row.state === "up" && !row.load,
  ).length;
  const unreachableCount = controllers.filter(
    (row) => row.role === "unreachable",
  ).length;
  const unavailableCount =
    shardCount - report.servingShardCount - blockedShards.length;
  const ofShards = `of ${shardCount} shards`;
  const ofServers = `of ${states.length} servers`;
  /** @type {[severity: string, count: number, text: string][]} */
  const checks = [
    ["error", blockedShards.length, `${ofShards} need an operator`],
    ["error", unavailableCount, `${ofShards} are unavailable`],
    ["warning", countServers("down"), `${ofServers} down`],
    ["warning", silentCount, `${ofServers} not responding`],
    ["warning", countServers("up,quarantined"), `${ofServers} quarantined`],
    ["warning", countServers("up,slow"), `${ofServers} slow`],
    [
      "warning",
      unreachableCount,
      `of ${controllers.length} controllers unreachable`,
    ],
    ["warning", degradedShards.length, `${ofShards} are below full strength`],
    [
      "warning",
      report.sealedShardCount,
      `${ofShards} are sealed, so their logs are read-only`,
    ],
  ];
  const problems = checks.filter(([, count]) => count > 0);
  return problems.length
    ? [
        problems[0][0],
        problems.map(([, count, text]) => `${count} ${text}`).join("; "),
      ]
    : ["good", `All ${shardCount} shards are at full strength`];
}

/** The age of the report decides, because a request to a paused server does not fail. */
function renderSummary() {
  const ageMillis = Date.now() - reportTimeMillis;
  const isStale = failureMessage !== "" || ageMillis > MAX_REPORT_AGE_MILLIS;
  getElement("report").classList.toggle("stale", isStale);
  if (isStale) {
    const cause = failureMessage || `${location.host} does not respond`;
    const age = report
      ? `\nThe data below is ${Math.round(ageMillis / 1000)} s old.`
      : "";
    showSummary(["error", `No current status: ${cause}${age}`]);
  } else if (report) {
    showSummary(summarizeReport(report));
  }
}

/** @param {Summary} summary */
function showSummary([severity, text]) {
  getElement("summary").className = severity;
  patchChildren(getElement("summary"), [new Text(text)]);
}

/** @param {string} path @returns {Promise<Row>} */
async function fetchJson(path) {
  const response = await fetch(path, {
    headers: new Headers(
      token.value ? { Authorization: `Bearer ${token.value.trim()}` } : {},
    ),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error(`${location.host} does not respond`);
  });
  const body = await response.json().catch(() => {
    throw new Error(`the response with status ${response.status} is not JSON`);
  });
  getElement("login").hidden =
    response.status !== 401 && response.status !== 403;
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refreshReport() {
  try {
    report = await fetchJson("status");
    reportTimeMillis = Date.now();
    failureMessage = "";
    recordSample(report);
    patchChildren(getElement("tables"), createReportSections(report));
    getElement("report").hidden = false;
    refreshDescription();
  } catch (error) {
    failureMessage = /** @type {Error} */ (error).message;
  }
  patchChildren(getElement("plots"), createPlots());
  renderSummary();
}

async function refreshDescription() {
  const log = selectedLog;
  const elements = log ? [await describeLog(log)] : [];
  if (log === selectedLog) patchChildren(getElement("description"), elements);
}

/** @param {string} log */
async function describeLog(log) {
  try {
    const shard = await fetchJson(`describe?log=${encodeURIComponent(log)}`);
    return createLogSection(log, shard, report?.servers ?? []);
  } catch (error) {
    const element = createElement("p", /** @type {Error} */ (error).message);
    element.className = "error";
    return element;
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  refreshReport();
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  selectedLog = logInput.value;
  refreshDescription();
});
setInterval(renderSummary, AGE_CHECK_INTERVAL_MILLIS);

for (;;) {
  await refreshReport();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}
