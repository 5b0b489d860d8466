# A protocol that can change

## Problem

Commit 2684925 requires `Hello.protocolVersion == 1`, closes a connection on an unknown tag or a further field, and decides requests while it applies them. No message and no rule of the controllers could change without stopping the cluster.

## Offering a version to a peer that refuses offers

| Option | Outcome |
|---|---|
| Send 2, and reconnect with 1 after the `Goodbye` | Rejected: each of the five kinds of dialer would need retry state. |
| Put the offer in the token, the id or the clock | Rejected: a relay of version 1 passes those fields on, so both ends would agree on a version that it cannot decode. |
| Pad the number 1 to N bytes | Chosen. Version 1 ignores the padding, and its relay removes it by encoding the message again. |

The version is stated in each frame, not once per connection. That costs two bytes per frame, and decoding needs no state.

The administration client sent its request before the other `Hello`, which would have dropped every new field. It now waits one round trip.

## Raising the feature level

The log cannot record a node's version while old controllers apply it, so the leader uses its open connections. A node that is down therefore holds the level back. An old server that registers during the change never sees itself ready: its first report is decided after the change, which closes its connections.

A server also refuses its view to an old peer. Otherwise that peer could pass a newer view on without the fields of version 2.

## Logging decisions

| Option | Outcome |
|---|---|
| Rules return a list of changes | Rejected: every rule would be rewritten, and a batch must see its own changes. |
| The leader keeps a second state for its term | Rejected: a deep copy at each election, and two states that can differ. |
| A draft for each entry, which copies a record at first access | Chosen. One entry is in flight, so the draft's base is the applied state. The view's arrays are copied for each entry; that cost was not measured. |

Old entries need the old rules. Sharing `ClusterState` with them would have let a change to one of its helpers change their meaning, so `level1` has its own state and exports decisions.

`ReleaseReplayTest` applies 304,700 random entries to it and to the release's jar, and compares the snapshots after each. `RollingUpgradeTest` upgrades 4 servers and 3 controllers in both orders, under the checked load of both builds. Neither found a difference.
