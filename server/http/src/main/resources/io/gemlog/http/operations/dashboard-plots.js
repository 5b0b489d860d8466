// The history of the reports that this tab has received, and its plots.

import { createElement } from "./dashboard-dom.js";

/** @import { Row } from "./dashboard-tables.js" */

/**
 * @typedef {object} Sample
 * @property {number} timeMillis by the browser's clock
 * @property {number} writesPerSecond
 * @property {number | null} p50Millis of the slowest server; null without writes
 * @property {number | null} p99Millis
 * @property {number} lastReconfigurationMillis by the cluster's clock
 * @property {string[]} reasons of the reconfigurations since the previous sample
 */
/** @typedef {(sample: Sample) => number | null} Series */

const STORAGE_KEY = `gemlog-samples:${location.pathname}`;
const MINUTE_MILLIS = 60_000;
const MAX_HISTORY_MILLIS = 10 * MINUTE_MILLIS;

/** A line is interrupted between samples that are further apart. */
const MAX_SAMPLE_GAP_MILLIS = 5000;

const AREA = { left: 56, right: 610, top: 10, bottom: 130 };
const VIEW_BOX = "0 0 640 152";

/** @type {Sample[]} */
let samples = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** @param {Row} report */
export function recordSample(report) {
  /** @type {Record<string, Row[]>} */
  const { servers, reconfigurations } = report;
  const loads = servers.flatMap((server) => server.load ?? []);
  const timeMillis = Date.now();
  samples = samples.filter(
    (sample) => sample.timeMillis > timeMillis - MAX_HISTORY_MILLIS,
  );
  const previousMillis = samples.at(-1)?.lastReconfigurationMillis ?? Infinity;
  const added = reconfigurations.filter(
    (row) => row.timestampMillis > previousMillis,
  );
  samples.push({
    timeMillis,
    writesPerSecond: loads.reduce((sum, load) => sum + load.writesPerSecond, 0),
    p50Millis: findMaximum(loads, (load) => load.commitP50Millis) || null,
    p99Millis: findMaximum(loads, (load) => load.commitP99Millis) || null,
    lastReconfigurationMillis: findMaximum(
      reconfigurations,
      (row) => row.timestampMillis,
    ),
    reasons: [...new Set(added.map((row) => row.reason))],
  });
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(samples));
}

export function createPlots() {
  return [
    createPlot("Save latency of the slowest server, in ms", {
      p50: (sample) => sample.p50Millis,
      p99: (sample) => sample.p99Millis,
    }),
    createPlot("Saves per second", {
      "all servers": (sample) => sample.writesPerSecond,
    }),
  ];
}

/** @template T @param {T[]} items @param {(item: T) => number | null} getValue */
function findMaximum(items, getValue) {
  return Math.max(0, ...items.map((item) => getValue(item) ?? 0));
}

/** Rounds a positive `value` up to one significant digit. @param {number} value */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / unit) * unit;
}

/** @param {string} tag @param {Row} attributes @param {(Node | string)[]} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes))
    shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Maps times and values to coordinates. @param {Series[]} series */
function createScale(series) {
  const endMillis = Date.now();
  const ageMillis = Math.min(
    endMillis - (samples[0]?.timeMillis ?? endMillis),
    MAX_HISTORY_MILLIS,
  );
  const spanMillis =
    (Math.ceil(ageMillis / MINUTE_MILLIS) || 1) * MINUTE_MILLIS;
  const maxValue = roundUp(
    findMaximum(series, (getValue) => findMaximum(samples, getValue)) || 1,
  );
  return {
    endMillis,
    spanMillis,
    maxValue,
    /** @param {number} timeMillis */
    getX: (timeMillis) =>
      AREA.right -
      ((AREA.right - AREA.left) * (endMillis - timeMillis)) / spanMillis,
    /** @param {number} value */
    getY: (value) =>
      AREA.bottom - ((AREA.bottom - AREA.top) * value) / maxValue,
  };
}

/** @param {ReturnType<typeof createScale>} scale */
function createAxes({ endMillis, spanMillis, maxValue, getX, getY }) {
  return [0, 0.5, 1].flatMap((fraction) => {
    const y = getY(fraction * maxValue);
    const timeMillis = endMillis - fraction * spanMillis;
    return [
      createShape("line", {
        class: "grid",
        x1: AREA.left,
        x2: AREA.right,
        y1: y,
        y2: y,
      }),
      createShape(
        "text",
        { x: AREA.left - 6, y: y + 4, "text-anchor": "end" },
        (fraction * maxValue).toLocaleString(),
      ),
      createShape(
        "text",
        { x: getX(timeMillis), y: AREA.bottom + 17, "text-anchor": "middle" },
        new Date(timeMillis).toLocaleTimeString(),
      ),
    ];
  });
}

/** @param {ReturnType<typeof createScale>} scale @param {Series} getValue */
function formatPath({ getX, getY }, getValue) {
  let path = "";
  let previousMillis = -Infinity;
  for (const sample of samples) {
    const value = getValue(sample);
    if (value === null) continue;
    const point = `${getX(sample.timeMillis)} ${getY(value)}`;
    if (sample.timeMillis - previousMillis > MAX_SAMPLE_GAP_MILLIS)
      path += `M${point}`;
    path += `L${point}`;
    previousMillis = sample.timeMillis;
  }
  return path;
}

/** @param {string} text @param {string} className */
function createLegend(text, className) {
  return Object.assign(createElement("small", text), { className });
}

/** @param {string} title @param {Record<string, Series>} seriesByName */
function createPlot(title, seriesByName) {
  const scale = createScale(Object.values(seriesByName));
  const heading = createElement("h2", title);
  const plot = createShape(
    "svg",
    { viewBox: VIEW_BOX, role: "img", "aria-label": title },
    ...createAxes(scale),
  );
  Object.entries(seriesByName).forEach(([name, getValue], index) => {
    heading.append(createLegend(`― ${name}`, `series-${index}`));
    plot.append(
      createShape("path", {
        class: `series-${index}`,
        d: formatPath(scale, getValue),
      }),
    );
  });
  heading.append(" ", createLegend("┆ reconfiguration", "reconfiguration"));
  for (const { timeMillis, reasons } of samples) {
    if (reasons.length === 0) continue;
    const x = scale.getX(timeMillis);
    plot.append(
      createShape(
        "line",
        {
          class: "reconfiguration",
          x1: x,
          x2: x,
          y1: AREA.top,
          y2: AREA.bottom,
        },
        createShape("title", {}, reasons.join("\n")),
      ),
    );
  }
  const section = document.createElement("section");
  section.append(heading, plot);
  return section;
}
