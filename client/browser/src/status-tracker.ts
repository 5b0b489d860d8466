import type { ClientStatus } from "./types.js";

/** Combines the states of the connection and of the token callback, and reports each change. */
export class StatusTracker {
  status: ClientStatus = { state: "connecting" };
  readonly listeners = new Set<(status: ClientStatus) => void>();
  private connectionStatus = this.status;
  private tokenError?: Error;

  setConnectionStatus(status: ClientStatus): void {
    this.connectionStatus = status;
    this.updateStatus();
  }

  setTokenError(error?: Error): void {
    this.tokenError = error;
    this.updateStatus();
  }

  private updateStatus(): void {
    const { state, url, error } = this.status;
    const next: ClientStatus =
      this.tokenError && this.connectionStatus.state === "connected"
        ? { state: "offline", error: this.tokenError }
        : this.connectionStatus;
    if (
      state === "closed" ||
      (state === next.state &&
        url === next.url &&
        error?.message === next.error?.message)
    ) {
      return;
    }
    this.status = next;
    // In a microtask, a listener's exception cannot interrupt the client.
    this.listeners.forEach((listener) =>
      queueMicrotask(() => this.listeners.has(listener) && listener(next)),
    );
  }
}
