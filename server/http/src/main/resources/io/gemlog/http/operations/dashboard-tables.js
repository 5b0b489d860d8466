// The tables of a ClusterReport and of a LogDiagnosis.

import { createElement } from "./dashboard-dom.js";

/** @typedef {Record<string, any>} Row */
/** @typedef {Record<string, (row: Row) => unknown>} Columns */

const MAX_EVENT_ROWS = 12;
const MAX_LISTED_SHARDS = 5;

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
    ? command.replace(/(reopen|salvage) \d+$/, "$1 --all")
    : command;
}

/** @param {Row} row */
function formatCopies(row) {
  return `${row.runningMemberCount} of ${row.targetCount}`;
}

/** @param {Row} report */
export function createReportSections(report) {
  return [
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
        "Witness of": (row) => row.witnessCount,
        "To catch up": describeCatchUp,
        "Writes/s": (row) => row.load?.writesPerSecond,
        "Commit p50": (row) => formatMillis(row.load?.commitP50Millis),
        "Commit p99": (row) => formatMillis(row.load?.commitP99Millis),
        "Reads/s": (row) => row.load?.readsPerSecond,
        "Read p99": (row) => formatMillis(row.load?.readP99Millis),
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
      "Bytes written/s": (row) => row.writtenBytesPerSecond,
      "Reads/s": (row) => row.readsPerSecond,
      "Bytes read/s": (row) => row.readBytesPerSecond,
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
        report.reconfigurations.toReversed(),
        (row) => `${row.members} ${row.reason}`,
      ),
      {
        Time: (row) => new Date(row.timestampMillis).toLocaleString(),
        Shards: formatShards,
        Members: (row) => row.members.join(", "),
        Reason: (row) => row.reason,
      },
    ),
  ];
}

/**
 * @param {string} log
 * @param {Row} diagnosis the LogDiagnosis of `log`
 * @param {Row[]} servers
 */
export function createLogSections(log, diagnosis, servers) {
  const { shard, inspection, findings } = diagnosis;
  const isAbsent = inspection?.exists === false;
  return [
    createShardSection(
      isAbsent
        ? `${log} does not exist. These servers would store it`
        : `Servers of ${log}`,
      shard,
      servers,
    ),
    createSection("The last second", inspection?.exists ? [inspection] : [], {
      "First entry": (row) => row.firstEntryNumber,
      "Last entry": (row) => row.lastEntryNumber,
      "Entries/s": (row) => row.entriesPerSecond,
      "Writes/s of the shard": (row) => row.shardWritesPerSecond,
      "Longest commit": (row) => formatMillis(row.longestCommitMicros / 1000),
      Subscriptions: (row) => row.subscriptionCount,
    }),
    createSection("Findings", findings, { Cause: String }, () => "warning"),
  ];
}

/** @param {string} title @param {Row} shard @param {Row[]} servers */
function createShardSection(title, shard, servers) {
  /** @param {string[]} ids */
  const formatServers = (ids) =>
    ids
      .map((id) => {
        const state = servers.find((server) => server.id === id)?.state;
        return state && state !== "up" ? `${id} (${state})` : id;
      })
      .join(", ");
  return createSection(title, [shard], {
    Shard: (row) => row.shard,
    Primary: (row) => formatServers([row.primary]),
    Backups: (row) => formatServers(row.backups),
    Witnesses: (row) => formatServers(row.witnesses),
    Learners: (row) => formatServers(row.learners),
    Version: (row) => row.version,
    Epoch: (row) => row.epoch,
    Restrictions: (row) =>
      ["recovering", "sealed"].filter((flag) => row[flag]).join(", "),
  });
}
