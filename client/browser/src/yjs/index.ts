export { GemlogProvider } from "./provider.js";
export type * from "./types.js";
