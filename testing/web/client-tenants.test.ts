import { expect, test } from "vitest";
import { RejectedError } from "../../client/browser/src/errors.js";
import { TenantAdmin } from "../../client/browser/src/tenants.js";

test("deletePrefix reports no rejection once the deletion has started", async () => {
  const abort = () => Promise.reject(new RejectedError("aborted", "timeout"));
  const tenants = new TenantAdmin({
    sendConditionalWrite: () =>
      Promise.resolve({ status: 202, headers: {}, body: new Uint8Array() }),
    sendRead: abort,
    sendWrite: abort,
  });

  await expect(tenants.deletePrefix("acme/")).rejects.toMatchObject({
    name: "OutcomeUnknownError",
    cause: { code: "aborted" },
  });
});
