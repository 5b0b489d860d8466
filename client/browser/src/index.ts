export { GemlogClient } from "./client.js";
export {
  ConflictError,
  GemlogError,
  OutcomeUnknownError,
  RejectedError,
  TrimmedError,
  type RejectionCode,
} from "./errors.js";
export type { TenantAdmin } from "./tenants.js";
export type * from "./types.js";
