import { YjsProvider } from "@durable-streams/y-durable-streams";
import * as Y from "yjs";

/** @typedef {[x: number, y: number]} Point */
/** @typedef {{ from: Point, to: Point, color: string }} Segment */

const parameters = new URLSearchParams(location.search);
const serverUrl = parameters.get("server") ?? "http://127.0.0.1:7401";

const drawing = new Y.Doc();
/** @type {Y.Array<Segment>} */
const segments = drawing.getArray("segments");
const provider = new YjsProvider({
  doc: drawing,
  baseUrl: `${serverUrl}/v1/stream/canvas`,
  docId: parameters.get("name") ?? "default",
});

const canvas = /** @type {HTMLCanvasElement} */ (
  document.querySelector("canvas")
);
const context = /** @type {CanvasRenderingContext2D} */ (
  canvas.getContext("2d")
);
const color = `hsl(${drawing.clientID % 360} 70% 40%)`;
/** @type {Point | null} */
let previousPoint = null;

/**
 * @param {string} id
 * @param {unknown} value
 */
function showValue(id, value) {
  document.getElementById(id)?.replaceChildren(String(value));
}

/** Redraws everything, because a remote segment may belong before those already drawn. */
function drawSegments() {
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
  showValue("count", segments.length);
}

canvas.addEventListener("pointerdown", (event) => {
  canvas.setPointerCapture(event.pointerId);
  previousPoint = [event.offsetX, event.offsetY];
});
canvas.addEventListener("pointermove", (event) => {
  if (previousPoint === null) return;
  /** @type {Point} */
  const point = [event.offsetX, event.offsetY];
  segments.push([{ from: previousPoint, to: point, color }]);
  previousPoint = point;
});
canvas.addEventListener("lostpointercapture", () => (previousPoint = null));

segments.observe(drawSegments);
provider.on("status", (status) => showValue("status", status));
