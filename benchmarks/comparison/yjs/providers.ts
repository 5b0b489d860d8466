import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import { HocuspocusProvider } from "@hocuspocus/provider";
import WebSocket from "ws";
import type { Awareness } from "y-protocols/awareness";
import type * as Y from "yjs";

// Both providers get the same implementation, which needs less CPU than that of Node.js.
Object.assign(globalThis, { WebSocket });

export interface Provider {
  awareness: Awareness;
  synced: Promise<unknown>;
  /** Resolves when the server has acknowledged the edits so far. */
  waitUntilSaved(): Promise<void>;
  close(): void;
}

export type SystemName = keyof typeof CONNECTORS;

export const CONNECTORS = {
  gemlog(
    urls: string[],
    roomIndex: number,
    doc: Y.Doc,
    onProblem: (kind: "errors" | "reconnections") => void,
  ): Provider {
    const client = new GemlogClient({ urls });
    const provider = new GemlogProvider(client, `rooms/${roomIndex}`, doc);
    provider.on("error", () => onProblem("errors"));
    client.addStatusListener(({ state, error }) => {
      if (state === "connecting" && error) onProblem("reconnections");
    });
    return {
      awareness: provider.awareness,
      synced: new Promise((resolve) => provider.once("synced", resolve)),
      waitUntilSaved: () => provider.flush(),
      close() {
        provider.destroy();
        // The removal of the awareness state is sent after `destroy`.
        setTimeout(() => client.close(), 50);
      },
    };
  },

  /** The tabs of a room share one server, which acknowledges an edit before it stores it. */
  hocuspocus(
    urls: string[],
    roomIndex: number,
    doc: Y.Doc,
    onProblem: (kind: "errors" | "reconnections") => void,
  ): Provider {
    const waiters: (() => void)[] = [];
    const provider = new HocuspocusProvider({
      url: urls[roomIndex % urls.length],
      name: `rooms/${roomIndex}`,
      document: doc,
      onDisconnect: () => onProblem("reconnections"),
      onUnsyncedChanges({ number }) {
        while (waiters.length > number) waiters.shift()!();
      },
    });
    return {
      awareness: provider.awareness!,
      synced: new Promise((resolve) => provider.on("synced", resolve)),
      waitUntilSaved: () => new Promise((resolve) => waiters.push(resolve)),
      close: () => provider.destroy(),
    };
  },
};
