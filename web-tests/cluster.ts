import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const GEMLOG = fileURLToPath(new URL("../gemlog", import.meta.url));
const PORT_COUNT = 9;
const MAX_PORT_ATTEMPTS = 20;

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
      const basePort = String(await findFreePorts());
      await cluster.runClusterCommand("start", "--base-port", basePort);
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

/** Returns the first of PORT_COUNT consecutive free ports below the ephemeral range. */
async function findFreePorts(): Promise<number> {
  for (let attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
    const basePort = 20_000 + Math.floor(Math.random() * 10_000);
    const results = await Promise.all(
      Array.from({ length: PORT_COUNT }, (_, index) =>
        isPortFree(basePort + index),
      ),
    );
    if (results.every(Boolean)) return basePort;
  }
  throw new Error(`no ${PORT_COUNT} consecutive ports are free`);
}

async function isPortFree(port: number): Promise<boolean> {
  const server = createServer().listen(port, "127.0.0.1");
  try {
    await once(server, "listening");
  } catch {
    return false;
  }
  await once(server.close(), "close");
  return true;
}
