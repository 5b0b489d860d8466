import { execFile } from "node:child_process";
import { createSocket } from "node:dgram";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** TESTED_COMMAND selects another build, such as a release's bin/gemlog. */
export const GEMLOG =
  process.env.TESTED_COMMAND ??
  fileURLToPath(new URL("../../gemlog", import.meta.url));

const PRINTED_LOG_LINES = 40;

export interface NodeStatus {
  id: string;
  role: "server" | "controller";
  pid: number | null;
  address: string;
  httpUrl: string;
}

/** Three servers and three controllers in a temporary directory. */
export class Cluster {
  private readonly runningIds = new Set<string>();
  /** The nodes whose next exit is expected. */
  private readonly stoppedIds = new Set<string>();

  private constructor(
    readonly directory: string,
    private readonly environment: Record<string, string>,
  ) {}

  /** Starts a cluster whose nodes get the variables in `environment`. */
  static async start(
    environment: Record<string, string>,
    ...options: string[]
  ): Promise<Cluster> {
    const directory = await mkdtemp(join(tmpdir(), "gemlog-web-"));
    const cluster = new Cluster(directory, {
      GEMLOG_HTTP_YJS_PREFIXES: "notes/", // That of connectProvider.
      ...environment,
    });
    try {
      await cluster.runClusterCommand("start", "--base-port", "0", ...options);
      const [{ httpUrl }] = await cluster.getServers();
      // Keeps other clusters from choosing these ports while every node is stopped.
      createSocket("udp4")
        .bind(Number(new URL(httpUrl).port), "127.0.0.1")
        .unref();
      return cluster;
    } catch (error) {
      await cluster.remove();
      throw error;
    }
  }

  async getServers(): Promise<NodeStatus[]> {
    return (await this.getNodes()).filter((node) => node.role === "server");
  }

  async getControllers(): Promise<NodeStatus[]> {
    return (await this.getNodes()).filter((node) => node.role === "controller");
  }

  /** Also prints the end of the log of each node that has exited since the last call. */
  private async getNodes(): Promise<NodeStatus[]> {
    const status = JSON.parse(await this.runClusterCommand("status", "--json"));
    for (const { id, pid } of status.nodes as NodeStatus[]) {
      if (pid) {
        this.runningIds.add(id);
      } else if (this.runningIds.delete(id) && !this.stoppedIds.delete(id)) {
        const log = await readFile(
          join(this.directory, id, "node.log"),
          "utf8",
        );
        const lines = log.trimEnd().split("\n").slice(-PRINTED_LOG_LINES);
        console.error([`${id} has exited. Its log ends:`, ...lines].join("\n"));
      }
    }
    return status.nodes;
  }

  async findPrimary(log: string): Promise<NodeStatus> {
    const servers = await this.getServers();
    const { primary } = JSON.parse(
      await this.runAdminCommand(servers, "describe", log, "--json"),
    );
    return servers.find((server) => server.id === primary)!;
  }

  /** Returns the Authorization header for every log of a cluster that was started with --secure. */
  async issueToken(subject: string, operations: string) {
    const token = await this.createToken(subject, operations, "--prefix=");
    return { authorization: `Bearer ${token}` };
  }

  async createToken(
    subject: string,
    operations: string,
    ...options: string[]
  ): Promise<string> {
    const token = await this.runCommand(
      "token",
      "issue",
      `--subject=${subject}`,
      `--operations=${operations}`,
      ...options,
      `--token-key-file=${this.directory}/credentials/token.keys`,
    );
    return token.trim();
  }

  /** `coreList`, such as "0-1", pins the node with taskset. */
  async startNode(id: string, coreList?: string): Promise<void> {
    await this.startProcess([
      ...(coreList ? ["taskset", "--cpu-list", coreList] : []),
      GEMLOG,
      "cluster",
      "start",
      `--node=${id}`,
      `--directory=${this.directory}`,
    ]);
  }

  /** Sends `signal` to a running server, and waits for its exit. */
  async stopServer(
    { id, pid }: NodeStatus,
    signal: NodeJS.Signals,
  ): Promise<void> {
    this.stoppedIds.add(id);
    process.kill(pid!, signal);
    do {
      await sleep(500);
    } while (
      (await this.getServers()).some((server) => server.id === id && server.pid)
    );
  }

  /** Runs `action` while a server is paused. */
  async pauseServer(
    { pid }: NodeStatus,
    action: () => Promise<void>,
  ): Promise<void> {
    process.kill(pid!, "SIGSTOP");
    await action().finally(() => process.kill(pid!, "SIGCONT"));
  }

  /** Runs `action` while every node but `survivor` is paused. */
  async isolateServer(
    survivor: NodeStatus,
    action: () => Promise<void>,
  ): Promise<void> {
    const others = (await this.getNodes()).filter(
      ({ id }) => id !== survivor.id,
    );
    await others.reduce(
      (inner, node) => () => this.pauseServer(node, inner),
      action,
    )();
  }

  async stopNodes(): Promise<void> {
    await this.getNodes().finally(() => this.runClusterCommand("stop"));
    this.runningIds.clear();
  }

  async startNodes(): Promise<void> {
    await this.runClusterCommand("start");
  }

  /** Starts the nodes on restored disks, and confirms those as an operator must. */
  async startRestoredNodes(): Promise<void> {
    const nodes = await this.getNodes();
    await Promise.all(nodes.map(({ id }) => this.startNode(id)));
    const servers = await this.getServers();
    const isHealthy = () =>
      this.runAdminCommand(servers, "wait", "--limit=1").then(
        () => true,
        () => false,
      );
    while (!(await isHealthy())) {
      await this.runAdminCommand(servers, "reopen", "--all", "--yes");
    }
  }

  /** Waits until every shard has all of its copies. */
  async waitUntilHealthy(): Promise<void> {
    await this.runAdminCommand(await this.getServers(), "wait");
  }

  async remove(): Promise<void> {
    try {
      await this.stopNodes();
    } finally {
      await rm(this.directory, { recursive: true });
    }
  }

  runAdminCommand(
    servers: NodeStatus[],
    ...parameters: string[]
  ): Promise<string> {
    const bootstrap = servers.map((server) => server.address).join(",");
    return this.runCommand("admin", ...parameters, "--bootstrap", bootstrap);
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
    return (await this.startCommand(parameters)).stdout;
  }

  startCommand(parameters: string[], environment = {}) {
    return this.startProcess([GEMLOG, ...parameters], environment);
  }

  private startProcess([program, ...parameters]: string[], environment = {}) {
    const env = { ...process.env, ...this.environment, ...environment };
    return promisify(execFile)(program, parameters, { env });
  }
}
