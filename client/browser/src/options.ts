import { RejectedError } from "./errors.js";

/**
 * Refuses an option other than `supportedNames`. Ignoring one such as `reverse` or `ifMatch` would
 * read or change more than the caller asked for.
 */
export function checkOptions(
  method: string,
  options: unknown,
  supportedNames: readonly string[],
): void {
  if (options === undefined) {
    return;
  }
  if (typeof options !== "object" || options === null) {
    throw new RejectedError(
      "invalid",
      `the options of ${method} have type=${typeof options}, and are not an object`,
    );
  }
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !supportedNames.includes(name)) {
      throw new RejectedError(
        "invalid",
        `${method} does not support option=${name}, only ${supportedNames.join(", ")}`,
      );
    }
  }
}
