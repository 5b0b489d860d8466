/** Each edit inserts a marker such as `<7>`, so a text tells which edits it has. */

export type Texts = Record<string, string>;

export interface Edit {
  marker: string;
  /** The name of its document. */
  name: string;
  user: string;
  /** The page load that made it, whose undo may remove it. */
  pageId: number;
  /** `removed` was deleted or undone, and `dropped` may be lost, as after a delete of its log. */
  state: "unsaved" | "saved" | "removed" | "dropped";
}

export const listMarkers = (text = "") => text.match(/<[^<>]+>/g) ?? [];

/** What the users have typed, and what the providers have promised about it. */
export class EditModel {
  private readonly edits = new Map<string, Edit>();

  addEdit(edit: Omit<Edit, "state">): void {
    this.edits.set(edit.marker, { ...edit, state: "unsaved" });
  }

  findEdit(marker: string): Edit | undefined {
    return this.edits.get(marker);
  }

  listEdits(state: Edit["state"], user?: string): Edit[] {
    return [...this.edits.values()].filter(
      (edit) => edit.state === state && (user ?? edit.user) === edit.user,
    );
  }

  listShownEdits(texts: Texts): Edit[] {
    return Object.values(texts)
      .flatMap(listMarkers)
      .flatMap((marker) => this.edits.get(marker) ?? []);
  }

  /** The log must have these from now on. */
  recordSaved(edits: Edit[]): void {
    edits
      .filter(({ state }) => state !== "removed")
      .forEach((edit) => (edit.state = "saved"));
  }

  recordDropped(edits: Edit[]): void {
    edits.forEach((edit) => (edit.state = "dropped"));
  }
}

/** Returns the markers of those `edits` that are not in `texts`. */
export function listMissing(edits: Edit[], texts: Texts): string[] {
  return edits
    .filter(({ name, marker }) => !texts[name]?.includes(marker))
    .map(({ name, marker }) => `${name}:${marker}`);
}
