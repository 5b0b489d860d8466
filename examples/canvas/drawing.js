// The drawing, as a view of a Yjs document. Nothing here depends on Gemlog.

/** @import * as Y from "yjs" */
/** @import { Awareness } from "y-protocols/awareness" */
/** @typedef {[x: number, y: number]} Point */
/** @typedef {{ from: Point, to: Point, color: string }} Segment */

export const canvas = /** @type {HTMLCanvasElement} */ (getElement("canvas"));
const context = /** @type {CanvasRenderingContext2D} */ (
  canvas.getContext("2d")
);

/** @param {string} selector */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @param {Y.Doc} doc @param {Awareness} awareness @param {{ editable: boolean, acceptsStrokes: () => boolean }} options */
export function bindDrawing(doc, awareness, { editable, acceptsStrokes }) {
  /** @type {Y.Array<Segment>} */
  const segments = doc.getArray("segments");
  let frameId = 0;
  segments.observe(() => {
    cancelAnimationFrame(frameId);
    frameId = requestAnimationFrame(() => drawSegments(segments));
  });
  if (editable) trackPointers(segments, awareness, acceptsStrokes);
}

/** @param {number} clientId */
export function getColor(clientId) {
  return `hsl(${clientId % 360} 70% 30%)`;
}

/**
 * Redraws everything, because a remote segment may belong before those already drawn.
 * @param {Y.Array<Segment>} segments
 */
function drawSegments(segments) {
  context.clearRect(0, 0, canvas.width, canvas.height);
  context.lineWidth = 3;
  context.lineCap = "round";
  for (const segment of segments) {
    context.strokeStyle = segment.color;
    context.beginPath();
    context.moveTo(...segment.from);
    context.lineTo(...segment.to);
    context.stroke();
  }
  getElement("#count").textContent = String(segments.length);
}

/** The canvas shrinks with a narrow window. @param {PointerEvent} event @returns {Point} */
function getPoint({ offsetX, offsetY }) {
  const scale = canvas.width / canvas.clientWidth;
  return [Math.round(offsetX * scale), Math.round(offsetY * scale)];
}

/**
 * Each finger draws a stroke of its own.
 * @param {Y.Array<Segment>} segments @param {Awareness} awareness @param {() => boolean} acceptsStrokes
 */
function trackPointers(segments, awareness, acceptsStrokes) {
  const color = getColor(awareness.clientID);
  /** @type {Map<number, Point>} */
  const pointsByPointerId = new Map();
  canvas.addEventListener("pointerdown", (event) => {
    canvas.setPointerCapture(event.pointerId);
    pointsByPointerId.set(event.pointerId, getPoint(event));
  });
  canvas.addEventListener("pointermove", (event) => {
    const point = getPoint(event);
    const previousPoint = pointsByPointerId.get(event.pointerId);
    if (event.isPrimary) awareness.setLocalStateField("cursor", point);
    if (!previousPoint || !acceptsStrokes()) return;
    segments.push([{ from: previousPoint, to: point, color }]);
    pointsByPointerId.set(event.pointerId, point);
  });
  canvas.addEventListener("lostpointercapture", (event) =>
    pointsByPointerId.delete(event.pointerId),
  );
  canvas.addEventListener("pointerleave", (event) => {
    if (event.isPrimary) awareness.setLocalStateField("cursor", null);
  });
}
