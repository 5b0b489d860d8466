# Package structure

## Problem

A design review found the modules clear, but not their insides. The storage engine had 140 files in one package, the scenario tests 165, the command line tool 61 with 70 test files, and the HTTP stream API 51.

## Decision

Each was split by subject, from the references that the compiler resolves. A script moved the files and widened a declaration only if another package uses or overrides it. Afterwards each file was compared with its predecessor: they differ only in imports, access modifiers, Javadoc and whitespace.

| Code | New subpackages | Declarations widened, tests included |
|---|--:|--:|
| `server/storage` | 12 | 720 |
| `server/http/stream` | 4 | 153 |
| `tools/cli` | 4, and 3 only for tests | 145 |
| `server/replication` | 1, and 6 files moved to `recovery` | 35 |
| Scenario tests | 15 | 157 |

The API of the storage stayed in its root package, so no other module changed an import.

## Costs

- The compiler no longer keeps other modules out of the storage engine. `ModuleDependencyTest` does.
- The storage packages are subjects, not layers. `io`, `change` and `run` depend only on each other and the root. The others have cycles, most of them through `checkpoint.Store` and `state.ShardLogs`. Removing those would change code, and was not tried.

## Rejected

- **Splitting `server/http/transport` by protocol.** `Exchange` is sealed over its HTTP/1.1, HTTP/2 and WebSocket subclasses, which must therefore share its package. The prefixes of the file names already group them.
- **A package for Yjs.** `YjsAppendRequest` is a permitted subclass of the sealed `AppendRequest`, so only two files could move.
- **Protected members in the scenario fixtures.** It did not compile: many tests hold a fixture in a variable instead of extending it.
