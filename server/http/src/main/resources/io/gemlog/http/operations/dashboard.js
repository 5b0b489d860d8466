// Polls /status, which returns a ClusterReport, and /diagnose, which returns a LogDiagnosis.

import { createElement, getElement, patchChildren } from "./dashboard-dom.js";
import { createPlots, recordSample } from "./dashboard-plots.js";
import { createLogSections, createReportSections } from "./dashboard-tables.js";

/** @import { Row } from "./dashboard-tables.js" */
/** @typedef {[severity: string, text: string]} Summary */

const POLL_INTERVAL_MILLIS = 2000;
const MAX_REPORT_AGE_MILLIS = 4000;
const AGE_CHECK_INTERVAL_MILLIS = 250;
const HEALTH_CHECK_INTERVAL_MILLIS = 500;

/** Exceeds the server's own timeout, whose error names the cause. */
const REQUEST_TIMEOUT_MILLIS = 10_000;

const token = /** @type {HTMLInputElement} */ (getElement("token"));
const logInput = /** @type {HTMLInputElement} */ (getElement("log"));

/** @type {Row | undefined} */
let report;
let reportTimeMillis = Date.now();
let failureMessage = "";
let selectedLog = "";

/** When this server last answered a health check. */
let healthTimeMillis = 0;
/** @type {Promise<unknown> | undefined} */
let healthCheck;

/** Why the controllers give no status, while the report is that of the servers alone. */
let controllerFailure = "";
/** @type {Promise<unknown> | undefined} */
let controllerProbe;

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
  const withoutPrimaryCount =
    shardCount - report.servingShardCount - blockedShards.length;
  const unavailableCount = controllerFailure
    ? withoutPrimaryCount
    : countUnavailableShards(report);
  const ofShards = `of ${shardCount} shards`;
  const ofServers = `of ${states.length} servers`;
  /** @type {[severity: string, count: number, text: string][]} */
  const checks = [
    ["error", blockedShards.length, `${ofShards} need an operator`],
    ["error", unavailableCount, `${ofShards} are unavailable`],
    ["error", countServers("disk-full"), `${ofServers} have a full disk`],
    ["error", countServers("index-full"), `${ofServers} have a full log index`],
    [
      "warning",
      withoutPrimaryCount - unavailableCount,
      `${ofShards} are changing their primary`,
    ],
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
  const texts = problems.map(([, count, text]) => `${count} ${text}`);
  if (controllerFailure) {
    const warning = "The controllers have no leader, so no failure is handled";
    const summary = [warning, ...texts].join("; ");
    return ["error", `${summary}\n${controllerFailure}`];
  }
  return problems.length
    ? [problems[0][0], texts.join("; ")]
    : ["good", `All ${shardCount} shards are at full strength`];
}

/** Counts the shards that have no running member and are not blocked. @param {Row} report */
function countUnavailableShards(report) {
  /** @type {Record<string, Row[]>} */
  const { blockedShards, degradedShards } = report;
  const blocked = new Set(blockedShards.map((row) => row.shard));
  return degradedShards.filter(
    (row) => row.runningMemberCount === 0 && !blocked.has(row.shard),
  ).length;
}

/** The age of the report decides, because a request to a paused server does not fail. */
function renderSummary() {
  const ageMillis = Date.now() - reportTimeMillis;
  const isStale = failureMessage !== "" || ageMillis > MAX_REPORT_AGE_MILLIS;
  getElement("report").classList.toggle("stale", isStale);
  if (isStale) {
    const cause =
      failureMessage ||
      (Date.now() - healthTimeMillis < POLL_INTERVAL_MILLIS
        ? "the controllers or other servers are slow to respond"
        : `${location.host} does not respond`);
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
  if (!response.ok) throw new Error(body.message, { cause: response.status });
  return body;
}

/** Resolves to the controllers' report, or to null if they give none. */
async function fetchControllerReport() {
  try {
    const result = await fetchJson("status");
    controllerFailure = "";
    return result;
  } catch (error) {
    if (!(error instanceof Error) || error.cause !== 503) throw error;
    controllerFailure = error.message;
    return null;
  }
}

/** Without a leader, each request for the controllers' report takes until its timeout. */
async function fetchReport() {
  if (!controllerFailure) {
    const result = await fetchControllerReport();
    if (result) return result;
  }
  controllerProbe ??= fetchControllerReport()
    .catch(() => null)
    .finally(() => (controllerProbe = undefined));
  const result = await fetchJson("status?leaderless=true");
  return controllerFailure ? result : fetchJson("status");
}

/** A report also waits for an election, which is not the fault of this server. */
function checkHealth() {
  healthCheck ??= fetch("health", {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  })
    .then(({ ok }) => ok && (healthTimeMillis = Date.now()))
    .catch(() => {}) // The request for the report fails too.
    .finally(() => (healthCheck = undefined));
}

async function refreshReport() {
  const healthTimer = setInterval(checkHealth, HEALTH_CHECK_INTERVAL_MILLIS);
  try {
    report = await fetchReport();
    reportTimeMillis = Date.now();
    failureMessage = "";
    recordSample(report);
    patchChildren(getElement("tables"), createReportSections(report));
    getElement("report").hidden = false;
    refreshDescription();
  } catch (error) {
    failureMessage = /** @type {Error} */ (error).message;
  }
  clearInterval(healthTimer);
  patchChildren(getElement("plots"), createPlots());
  renderSummary();
}

async function refreshDescription() {
  const log = selectedLog;
  const elements = log ? await describeLog(log) : [];
  if (log === selectedLog) patchChildren(getElement("description"), elements);
}

/** @param {string} log */
async function describeLog(log) {
  try {
    const result = await fetchJson(`diagnose?log=${encodeURIComponent(log)}`);
    return createLogSections(log, result, report?.servers ?? []);
  } catch (error) {
    const element = createElement("p", /** @type {Error} */ (error).message);
    element.className = "error";
    return [element];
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
