# K33: one timeout covers all shards of a listing

This is no bug: the timeout of a request includes its pages, as documented, and a listing that exceeds it fails with a clear error. With 16,000 shards on three servers that shared four cores with the command, `gemlog list` took 7.9 s just after the bootstrap and 2.4 s when repeated, against the default of 10 s.
