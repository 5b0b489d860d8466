// Starts a local cluster unless it runs already, and serves the canvas. The arguments are those of
// `gemlog cluster start`.

import { execFile, spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";
import { startSite } from "./site.js";

const DEFAULT_PORT = 8080;
const GEMLOG = fileURLToPath(new URL("../../gemlog", import.meta.url));

const { values } = parseArgs({
  options: { directory: { type: "string" } },
  strict: false,
});
const directory = String(
  values.directory ?? join(homedir(), ".gemlog", "cluster"),
);

/** @param {string[]} parameters */
async function runCommand(...parameters) {
  return (await promisify(execFile)(GEMLOG, parameters)).stdout.trim();
}

/** An application would authenticate its user first. @param {string} operations */
function issueToken(operations) {
  return runCommand(
    "token",
    "issue",
    "--subject=canvas",
    `--operations=${operations}`,
    "--prefix=canvas/docs/",
    "--lifetime=15m",
    `--token-key-file=${join(directory, "credentials", "token.keys")}`,
  );
}

const { status } = spawnSync(
  GEMLOG,
  ["cluster", "start", ...process.argv.slice(2)],
  { stdio: "inherit" },
);
if (status !== 0 || values.help) process.exit(status ?? 1);

/** @type {{ nodes: { httpUrl: string | null }[] }} */
const { nodes } = JSON.parse(
  await runCommand("cluster", "status", "--json", "--directory", directory),
);
const serverUrls = nodes.flatMap((node) => node.httpUrl ?? []);
const security = serverUrls[0].startsWith("https:")
  ? { ca: readFileSync(join(directory, "credentials", "ca.pem")), issueToken }
  : undefined;

const port = Number(process.env.PORT ?? DEFAULT_PORT);
try {
  const { origin } = await startSite({ port, serverUrls, security });
  console.log(`The canvas is at ${origin}`);
  console.log(
    `To stop the cluster: ./gemlog cluster stop --directory ${directory}`,
  );
} catch (error) {
  console.error(`Cannot serve the canvas at PORT=${port}: ${error}`);
  process.exit(1);
}
