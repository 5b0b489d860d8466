// Polls /status, which returns a ClusterReport. Every value reaches the page as text.

/** @typedef {Record<string, any>} Row */
/** @typedef {Record<string, (row: Row) => unknown>} Columns */

const POLL_INTERVAL_MILLIS = 2000;
const MAX_EVENT_ROWS = 12;
const MAX_LISTED_SHARDS = 5;

const summary = getElement("summary");
const tables = getElement("tables");
const login = getElement("login");
const token = /** @type {HTMLInputElement} */ (getElement("token"));

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {unknown} value */
function createElement(tag, value) {
  const element = document.createElement(tag);
  element.textContent =
    typeof value === "number" ? value.toLocaleString() : String(value || "–");
  return element;
}

/** @param {number | undefined} millis */
function formatMillis(millis) {
  return millis ? `${millis.toFixed(2)} ms` : "";
}

/** @param {Row} server */
function describeCatchUp(server) {
  const seconds = server.load?.catchUpSeconds;
  return server.learnerCount
    ? `${server.learnerCount} shards${seconds ? `, ${seconds} s left` : ""}`
    : "";
}

/** @param {Row} server */
function getServerSeverity(server) {
  if (server.state.endsWith("decommissioned")) return "stale";
  if (server.state.startsWith("down")) return "error";
  return server.state !== "up" || server.learnerCount ? "warning" : "";
}

/**
 * @param {string} title
 * @param {Row[]} rows
 * @param {Columns} columns
 * @param {(row: Row) => string} getSeverity
 */
function createSection(title, rows, columns, getSeverity = () => "") {
  const table = document.createElement("table");
  table
    .createTHead()
    .insertRow()
    .append(...Object.keys(columns).map((name) => createElement("th", name)));
  const body = table.createTBody();
  for (const row of rows) {
    const element = body.insertRow();
    element.className = getSeverity(row);
    element.append(
      ...Object.values(columns).map((getValue) =>
        createElement("td", getValue(row)),
      ),
    );
  }
  const section = document.createElement("section");
  section.hidden = rows.length === 0;
  section.append(createElement("h2", title), table);
  return section;
}

/**
 * Returns the first row of each group, with all shards of the group.
 * @param {Row[]} rows
 * @param {(row: Row) => string} getKey
 */
function groupByKey(rows, getKey) {
  /** @type {Map<string, Row>} */
  const groups = new Map();
  for (const row of rows) {
    const group = groups.get(getKey(row)) ?? { ...row, shards: [] };
    group.shards.push(row.shard);
    groups.set(getKey(row), group);
  }
  return [...groups.values()].slice(0, MAX_EVENT_ROWS);
}

/** @param {Row} group */
function formatShards({ shards }) {
  const more = shards.length - MAX_LISTED_SHARDS;
  return `${shards.slice(0, MAX_LISTED_SHARDS).join(", ")}${more > 0 ? ` and ${more} more` : ""}`;
}

/** @param {Row} group */
function formatCommand({ command, shards }) {
  return shards.length > 1
    ? command.replace(/salvage \d+$/, "salvage --all")
    : command;
}

/** @param {Row} row */
function formatCopies(row) {
  return `${row.runningMemberCount} of ${row.targetCount}`;
}

/** @param {Row} report @returns {[string, string]} the severity and the text */
function summarizeReport({
  shardCount,
  expectedServerCount,
  blockedShards,
  degradedShards,
  sealedShardCount,
  controllers,
}) {
  if (shardCount === 0)
    return ["warning", `Waiting for ${expectedServerCount} servers`];
  if (blockedShards.length)
    return [
      "error",
      `${blockedShards.length} of ${shardCount} shards need an operator`,
    ];
  if (degradedShards.length)
    return [
      "warning",
      `${degradedShards.length} of ${shardCount} shards are below full strength`,
    ];
  if (controllers.some((/** @type {Row} */ row) => row.role === "unreachable"))
    return ["warning", "A controller is unreachable"];
  if (sealedShardCount)
    return [
      "warning",
      `${sealedShardCount} of ${shardCount} shards are sealed, so their logs are read-only`,
    ];
  return ["good", `All ${shardCount} shards are at full strength`];
}

/** @param {Row} report */
function renderReport(report) {
  [summary.className, summary.textContent] = summarizeReport(report);
  tables.className = "";
  tables.replaceChildren(
    createSection(
      "Blocked shards",
      groupByKey(report.blockedShards, (row) => row.reason),
      {
        Shards: formatShards,
        Reason: (row) => row.reason,
        "Last resort": formatCommand,
      },
      () => "error",
    ),
    createSection(
      "Servers",
      report.servers,
      {
        Server: (row) => row.id,
        Address: (row) => row.address,
        Zone: (row) => row.zone,
        State: (row) => row.state,
        "Primary of": (row) => row.primaryCount,
        "Member of": (row) => row.memberCount,
        "To catch up": describeCatchUp,
        "Writes/s": (row) => row.load?.writesPerSecond,
        "Commit p50": (row) => formatMillis(row.load?.commitP50Millis),
        "Commit p99": (row) => formatMillis(row.load?.commitP99Millis),
        Sync: (row) => formatMillis(row.load?.syncMillis),
        Subscriptions: (row) => row.load?.subscriptionCount,
      },
      getServerSeverity,
    ),
    createSection(
      "Controllers",
      report.controllers,
      {
        Controller: (row) => row.id,
        Address: (row) => row.address,
        Role: (row) => row.role,
      },
      (row) => (row.role === "unreachable" ? "error" : ""),
    ),
    createSection("Hottest logs", report.hotLogs, {
      Log: (row) => row.log,
      Primary: (row) => row.primary,
      "Writes/s": (row) => row.writesPerSecond,
    }),
    createSection(
      "Shards below full strength",
      groupByKey(report.degradedShards, formatCopies),
      { Copies: formatCopies, Shards: formatShards },
      (row) => (row.runningMemberCount < 2 ? "error" : ""),
    ),
    createSection(
      "Recent reconfigurations",
      groupByKey(
        report.reconfigurations.reverse(),
        (row) => `${row.members} ${row.reason}`,
      ),
      {
        Time: (row) => new Date(row.timestampMillis).toLocaleString(),
        Shards: formatShards,
        Members: (row) => row.members.join(", "),
        Reason: (row) => row.reason,
      },
    ),
  );
}

async function refreshReport() {
  try {
    const response = await fetch("status", {
      headers: token.value
        ? { Authorization: `Bearer ${token.value.trim()}` }
        : {},
    });
    const body = await response.json();
    login.hidden = response.status !== 401 && response.status !== 403;
    if (!response.ok) throw new Error(body.message);
    renderReport(body);
  } catch (error) {
    summary.className = "error";
    summary.textContent = `No current status: ${/** @type {Error} */ (error).message}`;
    tables.className = "stale";
  }
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  refreshReport();
});

for (;;) {
  await refreshReport();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}

export {};
