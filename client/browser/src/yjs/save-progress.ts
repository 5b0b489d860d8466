interface Waiter {
  version: number;
  resolve(): void;
  reject(error: Error): void;
}

/** Numbers the local changes of a document, and tracks up to which one it is durable. */
export class SaveProgress {
  version = 0;
  private savedVersion = 0;
  /** In ascending order of version. */
  private readonly waiters = new Set<Waiter>();

  hasUnsavedChanges(): boolean {
    return this.savedVersion < this.version;
  }

  getSavedVersion(): number {
    return this.savedVersion;
  }

  recordChange(): void {
    this.version++;
  }

  recordSave(version: number): void {
    this.savedVersion = Math.max(this.savedVersion, version);
    for (const waiter of this.waiters) {
      if (waiter.version > version) {
        return;
      }
      this.waiters.delete(waiter);
      waiter.resolve();
    }
  }

  async waitUntilSaved(): Promise<void> {
    if (this.hasUnsavedChanges()) {
      await new Promise<void>((resolve, reject) =>
        this.waiters.add({ version: this.version, resolve, reject }),
      );
    }
  }

  rejectWaiters(error: Error): void {
    this.waiters.forEach((waiter) => waiter.reject(error));
    this.waiters.clear();
  }
}
