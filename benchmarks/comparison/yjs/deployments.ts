import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { GEMLOG } from "../../../testing/web/cluster.ts";
import type { CoreAssignment } from "../../../testing/web/core-assignment.ts";

const CONTROLLER_IDS = [1, 2, 3];
/** Below the ephemeral range, and different for the runs that share a machine. */
const FIRST_PORT = 10_000 + 100 * (process.pid % 200);

/** The processes of one system, with their data in a temporary directory. */
export class Deployment {
  readonly urls: string[] = [];
  readonly pids: number[] = [];
  readonly directory = mkdtempSync(join(tmpdir(), "compare-yjs-"));
  private readonly processes: ChildProcess[] = [];
  private readonly exits: Promise<unknown>[] = [];

  constructor(private readonly cores: CoreAssignment) {}

  startProcess([program, ...parameters]: string[]): ChildProcess {
    const child = spawn(program, parameters, {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.processes.push(child);
    this.exits.push(once(child, "exit"));
    return child;
  }

  /** A JVM sizes itself at its start, so the server is pinned from then on. */
  startServer(command: string[]): ChildProcess {
    const coreList = this.cores.formatCoreList(this.pids.length);
    const prefix = coreList ? ["taskset", "--cpu-list", coreList] : [];
    const server = this.startProcess([...prefix, ...command]);
    this.pids.push(server.pid!);
    return server;
  }

  async remove(): Promise<void> {
    this.processes.forEach((child) => child.kill("SIGKILL"));
    await Promise.all(this.exits);
    rmSync(this.directory, { recursive: true });
  }
}

export const DEPLOYERS = {
  async gemlog(deployment: Deployment, serverCount: number): Promise<void> {
    const controllers = CONTROLLER_IDS.map(
      (id) => `127.0.0.1:${FIRST_PORT + id}`,
    );
    const formatCommand = (role: string, id: number, address: string) => [
      GEMLOG,
      role,
      `--id=${id}`,
      `--address=${address}`,
      "--cluster-id=compare-yjs",
      `--controllers=${controllers}`,
      `--data-directory=${join(deployment.directory, `${role}-${id}`)}`,
    ];
    controllers.forEach((address, index) =>
      deployment.startProcess(formatCommand("controller", index + 1, address)),
    );
    for (let id = 1; id <= serverCount; id++) {
      const port = FIRST_PORT + 10 + 2 * id;
      deployment.startServer([
        ...formatCommand("server", id, `127.0.0.1:${port}`),
        `--host=server-${id}`,
      ]);
      deployment.urls.push(`http://127.0.0.1:${port + 1}`);
    }
    for (const command of [
      ["bootstrap", `--servers=${serverCount}`],
      ["wait"],
    ]) {
      await promisify(execFile)(GEMLOG, [
        "admin",
        ...command,
        `--bootstrap=${controllers}`,
        "--timeout=60",
      ]);
    }
  },

  async hocuspocus(deployment: Deployment, serverCount: number): Promise<void> {
    for (let index = 0; index < serverCount; index++) {
      const { stdout } = deployment.startServer([
        process.execPath,
        ...process.execArgv,
        fileURLToPath(new URL("hocuspocus-server.ts", import.meta.url)),
        join(deployment.directory, `${index}.sqlite`),
      ]);
      deployment.urls.push(String(await once(stdout!, "data")).trim());
    }
  },
};
