import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import type { Cluster, NodeStatus } from "./cluster.js";

/** Reserves the first allowed cores for servers, and moves this process to the rest. */
export class CoreAssignment {
  private readonly allowedCores: number[] = [];

  /** With a `coresPerServer` of 0, nothing is pinned. */
  constructor(
    serverCount: number,
    private readonly coresPerServer: number,
  ) {
    if (coresPerServer > 0) {
      this.allowedCores = readAllowedCores();
      const otherCores = this.allowedCores.slice(serverCount * coresPerServer);
      execFileSync("taskset", ["-acp", otherCores.join(), String(process.pid)]);
    }
  }

  /** Returns the argument of `taskset --cpu-list`, which is empty if nothing is pinned. */
  formatCoreList(serverIndex: number): string {
    const start = serverIndex * this.coresPerServer;
    return this.allowedCores.slice(start, start + this.coresPerServer).join();
  }

  startServer(cluster: Cluster, { id }: NodeStatus): Promise<void> {
    const serverIndex = Number(id.replace("server-", "")) - 1;
    return cluster.startNode(id, this.formatCoreList(serverIndex));
  }

  /** A JVM sizes its thread pools at startup, so pinning needs a restart. */
  async pinServers(cluster: Cluster): Promise<void> {
    if (this.coresPerServer > 0) {
      const servers = await cluster.getServers();
      await Promise.all(
        servers.map((server) => cluster.stopServer(server, "SIGKILL")),
      );
      for (const server of servers) await this.startServer(cluster, server);
      await cluster.waitUntilHealthy();
    }
  }
}

function readAllowedCores(): number[] {
  const status = readFileSync("/proc/self/status", "utf8");
  return /Cpus_allowed_list:\s*(\S+)/
    .exec(status)![1]
    .split(",")
    .flatMap((range) => {
      const [first, last = first] = range.split("-").map(Number);
      return Array.from(
        { length: last - first + 1 },
        (_, index) => first + index,
      );
    });
}
