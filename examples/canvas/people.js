// Who is present, and their cursors, as a view of Yjs awareness. Nothing here depends on Gemlog.

import { canvas, getColor, getElement } from "./drawing.js";

/** @import { Awareness } from "y-protocols/awareness" */

const NAME_KEY = "gemlog-canvas-name";
const MAX_NAME_LENGTH = 40;

/** @param {Awareness} awareness @param {{ editable: boolean }} options */
export function bindPeople(awareness, { editable }) {
  const input = /** @type {HTMLInputElement} */ (getElement("#name"));
  input.maxLength = MAX_NAME_LENGTH;
  input.value =
    sessionStorage.getItem(NAME_KEY) ?? `Guest ${awareness.clientID % 1000}`;
  const publishName = () => {
    sessionStorage.setItem(NAME_KEY, input.value);
    awareness.setLocalStateField("name", input.value);
  };
  awareness.on("change", () => drawPeople(awareness));
  awareness.setLocalStateField("viewing", !editable);
  input.addEventListener("input", publishName);
  publishName();
}

/** @param {Awareness} awareness */
function drawPeople(awareness) {
  const items = [];
  const cursors = [];
  for (const [clientId, { name, viewing, cursor }] of awareness.getStates()) {
    const own = clientId === awareness.clientID;
    const text = String(name || "Anonymous").slice(0, MAX_NAME_LENGTH);
    const suffix = own ? " (you)" : viewing ? " (viewing)" : "";
    items.push(createLabel("li", clientId, text + suffix));
    if (Array.isArray(cursor) && !own) {
      const label = createLabel("div", clientId, text);
      label.style.left = `${(100 * cursor[0]) / canvas.width}%`;
      label.style.top = `${(100 * cursor[1]) / canvas.height}%`;
      cursors.push(label);
    }
  }
  getElement("#people").replaceChildren(...items);
  getElement("#cursors").replaceChildren(...cursors);
}

/** @param {string} tagName @param {number} clientId @param {string} text */
function createLabel(tagName, clientId, text) {
  const label = document.createElement(tagName);
  label.style.background = getColor(clientId);
  label.textContent = text;
  return label;
}
