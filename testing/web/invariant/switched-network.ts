import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";

/** `silent` accepts bytes and drops them, and `offline` refuses connections. */
export type NetworkMode = "online" | "silent" | "offline";

/** A TCP proxy between a browser and a server, which another cluster's may replace. */
export class SwitchedNetwork {
  mode: NetworkMode = "online";
  private readonly sockets = new Set<Socket>();
  private readonly server = createServer({ noDelay: true }, (socket) =>
    this.forwardSocket(socket),
  );

  private constructor(public serverUrl: string) {}

  static async start(serverUrl: string): Promise<SwitchedNetwork> {
    const network = new SwitchedNetwork(serverUrl);
    await once(network.server.listen(0, "127.0.0.1"), "listening");
    return network;
  }

  get url(): string {
    return `https://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  setMode(mode: NetworkMode): void {
    if (mode !== this.mode && mode !== "silent") {
      this.sockets.forEach((socket) => socket.destroy());
    }
    this.mode = mode;
  }

  stop(): void {
    this.setMode("offline");
    this.server.close();
  }

  private forwardSocket(front: Socket): void {
    if (this.mode === "offline") {
      front.destroy();
      return;
    }
    const back = connect({
      port: Number(new URL(this.serverUrl).port),
      host: "127.0.0.1",
      noDelay: true,
    });
    for (const [socket, peer] of [
      [front, back],
      [back, front],
    ]) {
      this.sockets.add(socket);
      socket.on("data", (bytes) => this.mode === "online" && peer.write(bytes));
      socket.on("error", () => peer.destroy());
      socket.on("close", () => {
        this.sockets.delete(socket);
        peer.destroy();
      });
    }
  }
}
