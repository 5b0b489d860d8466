import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";
import { bindDrawing, getElement } from "./drawing.js";
import { bindPeople } from "./people.js";

/** @type {string[]} */
// @ts-expect-error The bundler in site.js defines it.
const defaultUrls = DEFAULT_SERVER_URLS;
const parameters = new URLSearchParams(location.search);

async function fetchToken() {
  const response = await fetch(
    parameters.has("view") ? "viewer-token" : "editor-token",
  );
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  return text;
}

/** @param {string} state @param {string} problem */
function showStatus(state, problem) {
  Object.assign(getElement("#status"), {
    className: state,
    textContent: state,
  });
  getElement("#problem").textContent = problem;
}

/** @param {GemlogProvider} provider */
function showSaveState({ saveState, error, hasUnsavedChanges }) {
  if (error) {
    const warning = hasUnsavedChanges
      ? "Some strokes are not saved yet.\n"
      : "";
    showStatus(saveState, warning + error.message);
  } else {
    showStatus(saveState === "offline" ? "connecting" : saveState, "");
  }
}

function openDrawing() {
  const client = new GemlogClient({
    urls: parameters.has("server") ? parameters.getAll("server") : defaultUrls,
    getToken: fetchToken,
  });
  const doc = new Y.Doc();
  const log = `canvas/docs/${parameters.get("name") ?? "default"}`;
  const provider = new GemlogProvider(client, log, doc);

  provider.on("save-state", () => showSaveState(provider));
  doc.on("update", () => showSaveState(provider));
  provider.on("error", console.error);
  addEventListener("beforeunload", (event) => {
    if (provider.hasUnsavedChanges) event.preventDefault();
  });
  const options = { editable: !parameters.has("view") };
  bindDrawing(doc, provider.awareness, options);
  bindPeople(provider.awareness, options);
}

try {
  openDrawing();
} catch (error) {
  showStatus("offline", /** @type {Error} */ (error).message);
}
