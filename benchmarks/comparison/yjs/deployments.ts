import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Cluster } from "../../../testing/web/cluster.ts";
import type { CoreAssignment } from "../../../testing/web/core-assignment.ts";

/** The servers of one system, with their data in a temporary directory. */
export interface Deployment {
  urls: string[];
  pids: number[];
  remove(): Promise<void>;
}

export const DEPLOYERS = {
  async gemlog(
    serverCount: number,
    cores: CoreAssignment,
  ): Promise<Deployment> {
    const cluster = await Cluster.start({}, `--servers=${serverCount}`);
    try {
      await cores.pinServers(cluster);
      const servers = await cluster.getServers();
      return {
        urls: servers.map(({ httpUrl }) => httpUrl),
        pids: servers.map(({ pid }) => pid!),
        remove: () => cluster.remove(),
      };
    } catch (error) {
      await cluster.remove();
      throw error;
    }
  },

  async hocuspocus(
    serverCount: number,
    cores: CoreAssignment,
  ): Promise<Deployment> {
    const directory = await mkdtemp(join(tmpdir(), "hocuspocus-"));
    const servers = Array.from({ length: serverCount }, (_, index) =>
      spawn(
        "taskset",
        [
          "--cpu-list",
          cores.formatCoreList(index),
          process.execPath,
          ...process.execArgv,
          fileURLToPath(new URL("hocuspocus-server.ts", import.meta.url)),
          join(directory, `${index}.sqlite`),
        ],
        { stdio: ["ignore", "pipe", "inherit"] },
      ),
    );
    const exits = servers.map((server) => once(server, "exit"));
    const outputs = await Promise.all(
      servers.map(({ stdout }) => once(stdout, "data")),
    );
    return {
      urls: outputs.map(([line]) => String(line).trim()),
      pids: servers.map(({ pid }) => pid!),
      async remove() {
        servers.forEach((server) => server.kill("SIGKILL"));
        await Promise.all(exits);
        await rm(directory, { recursive: true });
      },
    };
  },
};
