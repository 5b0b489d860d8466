export { discardStoredChanges } from "./change-writer.js";
export { GemlogProvider } from "./provider.js";
export type * from "./types.js";
