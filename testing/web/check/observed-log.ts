import { isRead, type Operation, type ReportViolation } from "./history.js";

/** Every entry that one log has ever had, as the pages of all readers show it. */
export class ObservedLog {
  lastEntryNumber = 0;
  private readonly valuesByNumber = new Map<number, string>();
  private readonly numbersByValue = new Map<string, number>();
  /** The index of each sent value within its append. */
  private readonly batchIndexes = new Map<string, number>();

  constructor(
    operations: Operation[],
    private readonly report: ReportViolation,
  ) {
    const [{ log }] = operations;
    for (const { values } of operations.filter(
      (call) => call.kind === "append",
    )) {
      values.forEach((value, index) => this.batchIndexes.set(value, index));
    }
    for (const page of operations
      .filter(isRead)
      .flatMap(({ pages }) => pages)) {
      page.entries.forEach((entry) => this.addEntry(log, ...entry));
      this.lastEntryNumber = Math.max(
        this.lastEntryNumber,
        page.nextEntryNumber - 1,
      );
    }
    for (let number = 1; number <= this.lastEntryNumber; number++) {
      if (!this.valuesByNumber.has(number)) {
        report("DENSE_NUMBERS", { log, number });
      }
    }
  }

  findEntryNumber(value: string): number | undefined {
    return this.numbersByValue.get(value);
  }

  /** Returns whether the entry belongs to the same append as its predecessor. */
  continuesBatch(entryNumber: number): boolean {
    const value = this.valuesByNumber.get(entryNumber) ?? "";
    return (this.batchIndexes.get(value) ?? 0) > 0;
  }

  private addEntry(log: string, number: number, value: string): void {
    const knownValue = this.valuesByNumber.get(number) ?? value;
    const knownNumber = this.numbersByValue.get(value) ?? number;
    this.valuesByNumber.set(number, knownValue);
    this.numbersByValue.set(value, knownNumber);
    if (knownValue !== value) {
      this.report("AGREEMENT", { log, number, value, knownValue });
    }
    if (knownNumber !== number) {
      this.report("AT_MOST_ONCE", { log, number, value, knownNumber });
    }
    if (!this.batchIndexes.has(value)) {
      this.report("INTEGRITY", { log, number, value });
    }
  }
}
