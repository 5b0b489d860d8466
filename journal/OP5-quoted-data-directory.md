# OP5: a quoted `data-directory` was formatted as a new disk

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Typographic quotes, `~` or `$HOME` in the file, and quotes or a comment in a variable, became part of the path.
- **Cause:** The check knew only ASCII quotes, and only the file.
- **Fix:** One check covers both sources and these characters.
- **GS7:** A tester of that fix (a model) added `${NAME}`, a space before quotes, and `~` in a flag.
- **BK5:** An independent tester of backups (a model) added `/$NAME`, `$(command)`, two more forms of comment, and a final `;` or quote.
- **Cost:** A path that really starts with one of them needs `./` in front.
- **Test:** `SettingsLoaderTest.shellSyntaxIsRefusedInTheFileAndTheEnvironment`.
