# N11: Valid JSON was refused, or read back as base64

- **Found by:** an independent tester of HTTP (a model). The tester of limits and guards (a model) found N29, which has the same cause.
- **Symptom:** After 4,096 messages such as `{"canvas/tile/003/012/007/fill":"red"}`, 1,156 valid appends got 400 and 3,062 messages were read as base64 objects, differently on each server. With distinct keys of 49 KB, a server ran out of heap (N29).
- **Cause:** Jackson's byte parser interns keys in a table that all parsers of a factory share. Similar keys overflow its collision area, and the exception counted as invalid JSON. So did Jackson's limits on the length of numbers and keys, and on nesting.
- **Fix:** `JsonScanner` finds the bounds of values without decoding or retaining a token. Only an append has a limit on nesting; any stored value is read as it is.
- **Rejected:** The scanner's first version took quadratic time on deep input, since `BitSet.clear` searches for the highest bit; an independent tester of the fix (a model) found that. A factory for each body above 512 bytes fixed N29 only. Without the table, Jackson parses characters, reports no byte offsets and copies each token; without its limits, it needs an object for each level of nesting.
- **Cost:** Error messages name a byte offset instead of a line and column.
- **Test:** `JsonMessagesTest`, which also compares the scanner with Jackson on 100,000 mutated documents.
