import { createHash } from "node:crypto";
import * as Y from "yjs";
import type { Provider } from "./providers.ts";
import type { Recorder } from "./recorder.ts";
import { countCharacters, type Action, type Room } from "./schedule.ts";
import type { TabResult } from "./verdicts.ts";

/** What the clock, the client id and the framing add to a presence state. */
const PRESENCE_OVERHEAD_BYTES = 24;
const DRAG_OVERHEAD_BYTES = 28;

/** One tab, which times its own edits and those that it receives. */
export class Tab {
  readonly doc = new Y.Doc();
  private readonly provider: Provider;
  private readonly nextEditIndexes = new Map<number, number>();
  private syncedMillis = Infinity;
  private unsavedCount = 0;

  /** Without `opening`, the tab only reads the document. */
  constructor(
    readonly room: Room,
    private readonly recorder: Recorder,
    connectProvider: (doc: Y.Doc) => Provider,
    private readonly opening?: Action,
  ) {
    this.doc.clientID = opening?.clientId ?? 1;
    this.provider = connectProvider(this.doc);
    this.doc.on("afterTransaction", (transaction) => {
      if (!transaction.local) this.recordDeliveries(transaction);
    });
    void this.provider.synced.then(() => {
      this.syncedMillis = recorder.getElapsedMillis();
      if (opening) recorder.recordLatency("open", opening.dueMillis);
    });
    if (opening) this.moveCursor(opening);
  }

  moveCursor({ dueMillis, sizeBytes }: Action): void {
    this.provider.awareness.setLocalStateField(
      "cursor",
      String(dueMillis).padEnd(sizeBytes - PRESENCE_OVERHEAD_BYTES),
    );
  }

  applyEdit(action: Action): void {
    const { dueMillis, kind, sizeBytes, userIndex } = action;
    if (kind === "TYPE") {
      const text = this.doc.getText("text");
      const letter = String.fromCharCode(97 + (Math.floor(dueMillis) % 26));
      text.insert(text.length, letter.repeat(countCharacters(action)));
    } else {
      const position = String(dueMillis).padEnd(
        sizeBytes - DRAG_OVERHEAD_BYTES,
      );
      this.doc.getMap("shapes").set(String(userIndex), position);
    }
    this.unsavedCount++;
    const { clientID, store } = this.doc;
    const clock = Y.getState(store, clientID);
    this.provider
      .waitUntilSaved()
      .then(
        () => {
          this.recorder.savedClocks.set(clientID, clock);
          this.recorder.recordLatency(
            this.room.large ? "edit" : "append",
            dueMillis,
          );
        },
        () => this.recorder.counts.errors++,
      )
      .finally(() => this.unsavedCount--);
  }

  private recordDeliveries({ beforeState, afterState }: Y.Transaction): void {
    for (const [clientId, clock] of afterState) {
      if (clock === beforeState.get(clientId)) continue;
      const edits = this.room.editsByClientId.get(clientId) ?? [];
      let index = this.nextEditIndexes.get(clientId) ?? 0;
      for (; index < edits.length && edits[index].endClock <= clock; index++) {
        if (edits[index].dueMillis >= this.syncedMillis) {
          this.recorder.recordLatency(
            this.room.large ? "editDelivery" : "delivery",
            edits[index].dueMillis,
          );
        }
      }
      this.nextEditIndexes.set(clientId, index);
    }
  }

  isSaved(): boolean {
    return this.syncedMillis < Infinity && this.unsavedCount === 0;
  }

  getState(): TabResult["state"] {
    const { editsByClientId, finalTextLength } = this.room;
    const { store } = this.doc;
    const countMissing = (clientId: number) =>
      (editsByClientId.get(clientId)?.at(-1)!.endClock ?? 0) -
      Y.getState(store, clientId);
    if ([...store.clients.keys()].some((id) => countMissing(id) < 0)) {
      return "wrong";
    }
    if (
      !this.isSaved() ||
      [...editsByClientId.keys()].some((id) => countMissing(id) > 0)
    ) {
      return "incomplete";
    }
    return this.doc.getText("text").length === finalTextLength
      ? "complete"
      : "wrong";
  }

  getResult(): TabResult {
    const { index, editsByClientId } = this.room;
    const clocks = [...editsByClientId.keys()].map(
      (clientId) => [clientId, Y.getState(this.doc.store, clientId)] as const,
    );
    return {
      roomIndex: index,
      state: this.getState(),
      hash: this.hashContent(),
      readerClocks:
        !this.opening && this.isSaved() ? new Map(clocks) : undefined,
    };
  }

  private hashContent(): string {
    const shapes = Object.entries(this.doc.getMap("shapes").toJSON()).sort();
    return createHash("sha256")
      .update(JSON.stringify([this.doc.getText("text").toString(), shapes]))
      .digest("base64");
  }

  close(): void {
    this.provider.close();
    this.doc.destroy();
  }
}
