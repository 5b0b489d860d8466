import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const GEMLOG = fileURLToPath(new URL("../gemlog", import.meta.url));

export interface NodeStatus {
  id: string;
  role: "server" | "controller";
  pid: number | null;
  address: string;
  httpUrl: string;
}

/** Three servers and three controllers in a temporary directory. */
export class Cluster {
  private constructor(
    private readonly directory: string,
    private readonly environment: Record<string, string>,
  ) {}

  /** Starts a cluster whose nodes get the variables in `environment`. */
  static async start(environment: Record<string, string>): Promise<Cluster> {
    const directory = await mkdtemp(join(tmpdir(), "gemlog-web-"));
    const cluster = new Cluster(directory, environment);
    try {
      await cluster.runClusterCommand("start", "--base-port", "0");
      return cluster;
    } catch (error) {
      await cluster.remove();
      throw error;
    }
  }

  async getServers(): Promise<NodeStatus[]> {
    const status = JSON.parse(await this.runClusterCommand("status", "--json"));
    return status.nodes.filter((node: NodeStatus) => node.role === "server");
  }

  async findPrimary(log: string): Promise<NodeStatus> {
    const servers = await this.getServers();
    const bootstrap = servers.map((server) => server.address).join(",");
    const { primary } = JSON.parse(
      await this.runCommand(
        "admin",
        "describe",
        log,
        "--json",
        "--bootstrap",
        bootstrap,
      ),
    );
    return servers.find((server) => server.id === primary)!;
  }

  async startNode(id: string): Promise<void> {
    await this.runClusterCommand("start", "--node", id);
  }

  async remove(): Promise<void> {
    try {
      await this.runClusterCommand("stop");
    } finally {
      await rm(this.directory, { recursive: true });
    }
  }

  private runClusterCommand(...parameters: string[]): Promise<string> {
    return this.runCommand(
      "cluster",
      ...parameters,
      "--directory",
      this.directory,
    );
  }

  private async runCommand(...parameters: string[]): Promise<string> {
    const env = { ...process.env, ...this.environment };
    return (await promisify(execFile)(GEMLOG, parameters, { env })).stdout;
  }
}
