export { discardStoredChanges } from "./change-database.js";
export { GemlogProvider } from "./provider.js";
export type * from "./types.js";
