// The drawing and the cursors, as a view of a Yjs document. Nothing here depends on Gemlog.

/** @import * as Y from "yjs" */
/** @import { Awareness } from "y-protocols/awareness" */
/** @typedef {[x: number, y: number]} Point */
/** @typedef {{ from: Point, to: Point, color: string }} Segment */

const canvas = /** @type {HTMLCanvasElement} */ (getElement("canvas"));
const context = /** @type {CanvasRenderingContext2D} */ (
  canvas.getContext("2d")
);

/** @param {string} selector */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @param {Y.Doc} doc @param {Awareness} awareness @param {{ editable: boolean }} options */
export function bindDrawing(doc, awareness, { editable }) {
  /** @type {Y.Array<Segment>} */
  const segments = doc.getArray("segments");
  let frameId = 0;
  segments.observe(() => {
    cancelAnimationFrame(frameId);
    frameId = requestAnimationFrame(() => drawSegments(segments));
  });
  awareness.on("change", () => drawCursors(awareness));
  if (editable) trackPointer(segments, awareness);
}

/** @param {number} clientId */
function getColor(clientId) {
  return `hsl(${clientId % 360} 70% 40%)`;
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

/** @param {Awareness} awareness */
function drawCursors(awareness) {
  const cursors = [];
  for (const [clientId, { cursor }] of awareness.getStates()) {
    if (!cursor || clientId === awareness.clientID) continue;
    const element = document.createElement("div");
    Object.assign(element.style, {
      color: getColor(clientId),
      left: `${cursor[0]}px`,
      top: `${cursor[1]}px`,
    });
    cursors.push(element);
  }
  getElement("#cursors").replaceChildren(...cursors);
}

/** @param {Y.Array<Segment>} segments @param {Awareness} awareness */
function trackPointer(segments, awareness) {
  const color = getColor(awareness.clientID);
  /** @type {Point | null} */
  let previousPoint = null;
  canvas.addEventListener("pointerdown", (event) => {
    canvas.setPointerCapture(event.pointerId);
    previousPoint = [event.offsetX, event.offsetY];
  });
  canvas.addEventListener("pointermove", (event) => {
    /** @type {Point} */
    const point = [event.offsetX, event.offsetY];
    awareness.setLocalStateField("cursor", point);
    if (previousPoint === null) return;
    segments.push([{ from: previousPoint, to: point, color }]);
    previousPoint = point;
  });
  canvas.addEventListener("lostpointercapture", () => (previousPoint = null));
  canvas.addEventListener("pointerleave", () =>
    awareness.setLocalStateField("cursor", null),
  );
}
