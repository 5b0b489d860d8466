# O7: `gemlog dump` formatted a damaged directory

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** With one flipped bit in a footer, the command printed no entry, exited with 0 and left the directory as a new disk. The runbook then has the operator accept the loss.
- **Cause.** It opened the directory as a starting server does, which writes a checkpoint, converts format 1 and quarantines damaged files.
- **Fix.** The storage recovers on an `OverlayDisk`, which sends new files to a temporary directory and discards all other changes. The command fails if the recovery reports damage.
- **Rejected.** Symbolic links in a temporary directory: a merge truncates its obsolete runs, and would do so through the links.
- **Test.** `DiskFormatTest.dumpPrintsEntriesWithoutChange` and `dumpReportsDamageWithoutChange`.
