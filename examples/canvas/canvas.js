import { GemlogClient, RejectedError } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as Y from "yjs";
import { bindDrawing, getElement } from "./drawing.js";
import { bindPeople } from "./people.js";

/** @type {string[]} */
// @ts-expect-error The bundler in site.js defines it.
const defaultUrls = DEFAULT_SERVER_URLS;
const parameters = new URLSearchParams(location.search);
let isFirstTokenRequest = true;

/** After these errors, a provider is never `saved` again. */
const FINAL_CODES = [
  "deleted",
  "history-changed",
  "subject-changed",
  "wrong-snapshot",
];
/** While the log refuses for these reasons, a stroke cannot be saved. */
const REFUSAL_CODES = [...FINAL_CODES, "closed", "forbidden", "invalid"];

/** Without the backend, the previous token still tells whose stored strokes to show. */
async function fetchToken() {
  const path = parameters.has("view") ? "viewer-token" : "editor-token";
  try {
    const response = await fetch(path);
    const text = await response.text();
    if (!response.ok) throw new Error(text);
    localStorage.setItem(path, text);
    return text;
  } catch (error) {
    const previous = isFirstTokenRequest ? localStorage.getItem(path) : null;
    if (previous === null) throw error;
    return previous;
  } finally {
    isFirstTokenRequest = false;
  }
}

/** @param {Error | undefined} error @param {string[]} codes */
function hasCode(error, codes) {
  return error instanceof RejectedError && codes.includes(error.code);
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
    const advice = hasCode(error, FINAL_CODES)
      ? "\nReload the page to continue."
      : "";
    showStatus(saveState, warning + error.message + advice);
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
  bindDrawing(doc, provider.awareness, {
    ...options,
    acceptsStrokes: () => !hasCode(provider.error, REFUSAL_CODES),
  });
  bindPeople(provider.awareness, options);
}

try {
  openDrawing();
} catch (error) {
  showStatus("offline", /** @type {Error} */ (error).message);
}
