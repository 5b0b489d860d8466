import * as Y from "yjs";

/** The format marks that Yjs has deleted by itself after remote updates. They are no edit. */
export class RedundantMarks {
  deletions: Y.Snapshot["ds"] = Y.createDeleteSet();
  private followsRemoteUpdate = false;

  /** Must run on `afterTransaction`, before the deleted content is collected. */
  readonly recordTransaction = (transaction: Y.Transaction): void => {
    const { local, origin, deleteSet } = transaction;
    this.followsRemoteUpdate ||= !local;
    if (!local || origin !== null || !this.followsRemoteUpdate) {
      return;
    }
    let onlyMarks = true;
    Y.iterateDeletedStructs(transaction, deleteSet, (struct) => {
      onlyMarks &&=
        struct instanceof Y.Item && struct.content instanceof Y.ContentFormat;
    });
    if (onlyMarks) {
      this.deletions = Y.mergeDeleteSets([this.deletions, deleteSet]);
    }
  };

  /** Adds those that an earlier provider of the same content has recorded. */
  inheritDeletions(previous?: RedundantMarks): void {
    if (previous) {
      this.deletions = Y.mergeDeleteSets([this.deletions, previous.deletions]);
    }
  }

  recordTransactionsEnd(): void {
    this.followsRemoteUpdate = false;
  }
}
