import type { Page } from "playwright-core";
import type { Backend, UserOptions } from "./user-context.js";
import { User } from "./user.js";

/** Runs `action` where the user runs, so it may refer only to its parameters. */
export type UserHandle = <Result>(
  action: (user: User, argument: number) => Result | Promise<Result>,
  argument?: number,
) => Promise<Result>;

export function startNodeUser(
  options: UserOptions,
  backend: Backend,
): UserHandle {
  const user = new User(options, backend);
  return async (action, argument = 0) => action(user, argument);
}

/** `tab` must have loaded user.ts. */
export async function startTabUser(
  tab: Page,
  options: UserOptions,
  backend: Backend,
): Promise<UserHandle> {
  await tab.exposeFunction("issueToken", backend.issueToken.bind(backend));
  await tab.exposeFunction("deleteLog", backend.deleteLog.bind(backend));
  const handle = await tab.evaluateHandle((options) => {
    const page = globalThis as unknown as Backend & {
      gemlog: { User: typeof User };
    };
    return new page.gemlog.User(options, page);
  }, options);
  return (action, argument = 0) => handle.evaluate(action, argument);
}
