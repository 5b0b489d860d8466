# K38: deleted entries stay in a backup's data files

This is no bug. A backup exists to survive a mistaken delete, no promise covers erasing from it, and compacting its files would be a new feature. Exporting to a new directory and deleting the old one erases the entries. The files were readable by everyone, and are now the owner's only: see `FilePermissionsTest.exportRestrictsEveryFileOfTheBackup`.
