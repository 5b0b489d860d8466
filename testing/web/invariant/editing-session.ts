import { GemlogClient } from "@gemlog/client";
import { GemlogProvider } from "@gemlog/client/yjs";
import * as prng from "lib0/prng";
import type { JSHandle, Page } from "playwright-core";
import { expect } from "vitest";
import * as Y from "yjs";
import type { ClientBrowser } from "../browser.js";
import { pollValue } from "../client-fixtures.js";
import type { Cluster } from "../cluster.js";
import type { PageWorkspace } from "../yjs-page-workload.js";
import {
  EditModel,
  listMarkers,
  listMissing,
  type Texts,
} from "./edit-model.js";
import type { SwitchedNetwork } from "./switched-network.js";

declare const gemlog: typeof import("../yjs-page-workload.js");

export type User = "ada" | "bob";

export interface Deployment {
  cluster: Cluster;
  url: string;
  tokens: Record<User | "backend", string>;
}

export interface Tab {
  page: Page;
  /** Changes with each load. */
  id: number;
  /** Absent while the tab is blank. */
  workspace?: JSHandle<PageWorkspace>;
}

/** One user at a time edits a root and its subdocuments in the tabs of one browser profile. */
export class EditingSession {
  model = new EditModel();
  user: User = "ada";
  /** The documents that may exist. */
  names = ["root"];
  /** The edits that were saved in a cluster that has been replaced. */
  obsoleteMarkers: string[] = [];
  /** Until a step has stored one, no provider may report one, and a reader needs no check. */
  hasWrongSnapshot = false;
  /** The markers and subdocuments that a wrong snapshot has inserted. */
  readonly wrongInsertions: string[] = [];
  readonly tabs: Tab[] = [];
  backend!: GemlogClient;
  deployment!: Deployment;
  private lastId = 0;

  constructor(
    readonly random: prng.PRNG,
    readonly prefix: string,
    readonly browser: ClientBrowser,
    readonly network: SwitchedNetwork,
  ) {}

  useDeployment(deployment: Deployment): void {
    this.backend?.close();
    this.deployment = deployment;
    this.network.serverUrl = deployment.url;
    this.backend = new GemlogClient({
      urls: [deployment.url],
      getToken: () => deployment.tokens.backend,
    });
  }

  createId(): number {
    return ++this.lastId;
  }

  async addTab(): Promise<void> {
    this.tabs.push({ page: await this.browser.openTab(), id: 0 });
    await this.reloadTab(this.tabs.at(-1)!);
  }

  /** Leaves the page. Its last edits are in the model, and IndexedDB has had the time of a navigation. */
  async unloadTab(tab: Tab): Promise<void> {
    if (tab.workspace) {
      await this.getState(tab);
      tab.workspace = undefined;
      await tab.page.reload();
    }
  }

  async unloadTabs(): Promise<void> {
    await Promise.all(this.tabs.map((tab) => this.unloadTab(tab)));
  }

  async reloadTab(tab: Tab, checkDelayMillis = 0): Promise<void> {
    const { random, prefix } = this;
    await this.unloadTab(tab);
    tab.id = this.createId();
    tab.workspace = await tab.page.evaluateHandle(
      (options) => new gemlog.PageWorkspace(options),
      {
        url: this.network.url,
        prefix,
        token: this.deployment.tokens[this.user],
        gc: prng.int31(random, 0, 3) > 0,
        listenerFirst: prng.bool(random),
        openingText: prng.bool(random) ? `opened-${tab.id}` : undefined,
        snapshotThresholdBytes: prng.oneOf(random, [1000, 128 << 10]),
        checkDelayMillis,
      },
    );
  }

  async reloadTabs(): Promise<void> {
    for (const tab of this.tabs) {
      await this.reloadTab(tab);
    }
  }

  /** Also adds the edits of the page's listener to the model. */
  async getState({ workspace, id }: Tab) {
    const [state, edits] = await workspace!.evaluate(
      (workspace) =>
        [workspace.getState(), workspace.openingEdits.splice(0)] as const,
    );
    edits.forEach(([name, marker]) =>
      this.model.addEdit({ name, marker, user: this.user, pageId: id }),
    );
    return state;
  }

  /** Brings the network back, and waits until every tab is saved. */
  async settleTabs(): Promise<void> {
    this.network.setMode("online");
    for (const tab of this.tabs) {
      await this.waitUntilSaved(tab);
    }
    await this.checkInvariant();
  }

  /** Reloads a tab that reports a wrong snapshot, as its application must. */
  async waitUntilSaved(tab: Tab): Promise<void> {
    await pollValue(async () => {
      const state = await this.getState(tab);
      if (
        this.hasWrongSnapshot &&
        state.errorCode === "wrong-snapshot" &&
        !state.hasUnsavedChanges
      ) {
        await this.reloadTab(tab);
      }
      return state;
    }).toMatchObject({ saveState: "saved", isSynced: true });
  }

  /** Runs `action` with a new provider of the backend, once that has loaded or failed. */
  async withReader<T>(
    name: string,
    action: (provider: GemlogProvider) => T,
  ): Promise<Awaited<T>> {
    const provider = new GemlogProvider(
      this.backend,
      this.prefix + name,
      new Y.Doc(),
      {
        snapshotThresholdBytes: Infinity,
      },
    );
    try {
      const code = await new Promise((resolve) => {
        if (!this.hasWrongSnapshot) {
          provider.on("sync", () => resolve(undefined));
        }
        provider.on("save-state", ({ state, error }) => {
          const code = error && "code" in error ? error.code : "unavailable";
          if (state === "saved" || code !== "unavailable") {
            resolve(code);
          }
        });
      });
      return await (this.hasWrongSnapshot && code === "wrong-snapshot"
        ? this.withReader(name, action)
        : action(provider));
    } finally {
      provider.doc.destroy();
    }
  }

  /**
   * Returns what a fresh reader has, after it has applied the `updates` of each document's name. Each
   * text ends with the names of its subdocuments, in brackets.
   */
  private async readTexts(
    updates: (readonly [string, number[]])[] = [],
  ): Promise<Texts> {
    const readText = (name: string) =>
      this.withReader(name, ({ doc, synced, error }) => {
        expect(
          synced,
          `the reader of ${name} has failed: ${error?.message}`,
        ).toBe(true);
        const copy = new Y.Doc();
        Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
        updates
          .filter(([log]) => log === this.prefix + name)
          .forEach(([, update]) =>
            Y.applyUpdate(copy, Uint8Array.from(update)),
          );
        const guids = [...copy.getSubdocGuids()].map((guid) => `[${guid}]`);
        return [name, copy.getText().toJSON() + guids.join("")] as const;
      });
    return Object.fromEntries(await Promise.all(this.names.map(readText)));
  }

  /** If a tab is `saved`, a fresh reader has everything that it has. Otherwise a reload has it. */
  async checkInvariant(): Promise<void> {
    const { model, user } = this;
    const states = await Promise.all(
      this.tabs.map((tab) => this.getState(tab)),
    );
    for (const { saveState, texts } of states) {
      const shown = model.listShownEdits(texts);
      // Another user's edit can have come only from the log.
      model.recordSaved(
        shown.filter((edit) => saveState === "saved" || edit.user !== user),
      );
    }
    const stored = await this.readTexts();
    expect(
      listMissing(model.listEdits("saved"), stored),
      "saved edits that a fresh reader lacks",
    ).toEqual([]);
    const storedMarkers = Object.values(stored).flatMap(listMarkers);
    expect(
      storedMarkers.filter((marker) => this.obsoleteMarkers.includes(marker)),
      "edits of the previous cluster",
    ).toEqual([]);
    for (const [index, { saveState, texts }] of states.entries()) {
      const shown = Object.entries(texts).flatMap(([name, text]) => [
        `[${name}]`,
        ...listMarkers(text),
      ]);
      expect(
        this.wrongInsertions.filter(
          (insertion) =>
            saveState === "saved" &&
            shown.includes(insertion) &&
            !Object.values(stored).some((text) => text.includes(insertion)),
        ),
        "a saved tab's insertions of a snapshot that a fresh reader lacks",
      ).toEqual([]);
      const removed = model
        .listEdits("removed")
        .filter(
          ({ pageId, name, marker }) =>
            pageId === this.tabs[index].id &&
            name in texts &&
            !texts[name].includes(marker) &&
            storedMarkers.includes(marker),
        );
      expect(
        saveState === "saved" ? removed : [],
        "saved removals that a fresh reader lacks",
      ).toEqual([]);
    }
    await expect
      .poll(
        async () =>
          listMissing(
            model.listEdits("unsaved", user),
            await this.readTexts(await this.listStoredUpdates()),
          ),
        {
          timeout: 15_000,
          message: "unsaved edits that a reload would lack",
        },
      )
      .toEqual([]);
  }

  /** Those of the current user in IndexedDB. A real reload would save them, and so change the run. */
  listStoredUpdates() {
    return this.tabs[0].page.evaluate(
      async ([prefix, user]) =>
        (await gemlog.listRecords(prefix))
          .filter(({ key }) => key[1] === user || key[1] === "")
          .map(
            ({ key, update }) =>
              [key[0], [...update]] as readonly [string, number[]],
          ),
      [this.prefix, this.user],
    );
  }

  async close(): Promise<void> {
    await Promise.all(this.tabs.map(({ page }) => page.close()));
    this.network.stop();
    this.backend.close();
  }
}
