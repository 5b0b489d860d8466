# Journal

One entry for each design decision, with the options, their measurements and the failures, and one for each bug, whose file is named after its subject. The decisions are listed here. An entry describes the code of its time; [the manual](../README.md#documentation) describes the present.

## Replication and recovery

- [Shards, and how configurations change](shards-and-configurations.md)
- [Linearizable reads](read-confirmation.md)
- [Witnesses](witnesses.md)
- [A spare server always means three copies](spare-servers.md)
- [Recovery and salvage behind a fence](fenced-recovery.md)
- [The boot marker, and waiting where disks prove nothing](boot-marker.md)
- [Storing a decision before anything depends on it](stored-decisions.md)
- [Memory for inherited records](inherited-records.md)
- [Trusting a disk that returns](returning-disks.md)
- [Keeping a running client out of another history](replaced-history.md)
- [The identity of a log in offsets and cursors](log-identity.md)
- [Snapshots, versions and retention](snapshots.md)
- [The writer fence](writer-fence.md)
- [Forks](forks.md)
- [Storing whether a log is trimmed](log-start.md)
- [What an unfinished fork does to its name](unfinished-forks.md)
- [Grants, revocation, quotas and deleting a prefix](tenants.md)
- [Testing a token where the work happens](token-checks-at-the-work.md)
- [A paused server accepted a revoked token](revocation-at-a-paused-server.md)
- [A forced recovery reopened a superseded configuration](superseded-configuration.md)
- [Recovery points and damage repair](recovery-points.md)
- [The whole recovery history](recovery-archive.md)
- [Records that a salvage can neither prove nor refute](unconfirmed-records.md)
- [The exceptions to P1 and P2](cold-recovery-and-salvage-limits.md)
- [Repair from partial copies](repair-from-partial-copies.md)
- [Blocks that are corrupt on every replica](overlapping-corrupt-blocks.md)
- [Noticing a deleted write-ahead segment](segment-manifest.md)
- [Catch-up](catch-up.md)
- [One throttle for transfers](transfer-pacing.md)
- [Restart of the whole cluster](cluster-restart.md)
- [One wrong clock](cluster-clock.md)
- [Two bounds of the time](time-bounds.md)
- [Rebooted controllers, and disks that cannot show their views](lost-views.md)
- [A protocol that can change](protocol-versions.md)
- [Upgrading by stop-all, start-all](offline-upgrade.md)

## Controllers and placement

- [MicroRaft on the event loop](raft-on-the-event-loop.md)
- [How a controller restarts](controller-recovery.md)
- [A majority of the controllers after a power cut](controller-arbiters.md)
- [Placement on a ring](ring-placement.md)
- [Splitting shards online](online-splits.md)
- [Scaling to a fleet](fleet-scale.md)
- [Where the time goes](where-the-time-goes.md)
- [The loss of a zone](zone-loss.md)
- [Failure detection under noise](failure-detection-under-noise.md)
- [Idle servers and idle shards](idle-servers.md)
- [15,000 shards lose a server](mass-reconfiguration.md)

## Failures and overload

- [Failure detection](failure-detection.md)
- [Eager removal](eager-removal.md)
- [The timeline of a failover](failover-timeline.md)
- [The reversible swap](reversible-swap.md)
- [A failover, measured step by step](measured-failover.md)
- [Suspension on silence](suspension-on-silence.md)
- [Announced pauses](announced-pauses.md)
- [Failover drills](failover-drills.md)
- [Compiling a failover's code early](early-compilation.md)
- [Suspensions near saturation](suspensions-near-saturation.md)
- [Suspensions and hedges on noisy machines](suspensions-on-noisy-machines.md)
- [Saves, reads and subscriptions directly after a failover](catch-up-after-a-failover.md)
- [Slowness is judged at the leader](slowness-at-the-leader.md)
- [Failover at peak load](failover-at-peak-load.md)
- [Saves first](saves-first.md)
- [Successors by load](balanced-successors.md)
- [A failover at the full peak](failover-at-the-full-peak.md)
- [Repeating subscriptions behind the writes](paced-resubscription.md)
- [What a moved subscription costs](moved-subscriptions.md)
- [A ramp for the primaries of a new process](handoff-ramp.md)
- [A server's return](returning-server.md)
- [Planned changes](planned-changes.md)
- [Overload](overload.md)
- [Admission under overload](admission-under-overload.md)
- [Bulk work that still delays other clients](bulk-work-that-delays-others.md)
- [Credit and one fair scheduler](flow-control.md)
- [One memory budget](memory-budget.md)
- [Large messages](large-messages.md)
- [A full disk](full-disk.md)

## Storage

- [Write-ahead log: pre-written segments, one batch in flight, a nonce per start](write-ahead-log.md)
- [Purpose-built sorted runs, and an index without names](sorted-runs-and-index.md)
- [Properties and producers](properties.md)
- [Producers are decided at the primary](producers-at-the-primary.md)
- [A TTL that continues across primaries](replicated-ttl.md)
- [Timers as a cache of deadlines](expiry-scans.md)
- [Listing](listing.md)
- [The change feed](change-feed.md)
- [Erasure](erasure.md)
- [Opening a cold document](cold-reads.md)
- [Thousands of cold opens a second](cold-opens.md)
- [Compact, compressed blocks](block-format.md)
- [64 bytes per idle log, on every replica](index-memory.md)
- [Deleted names leave the heap](deleted-names.md)
- [What the storage costs per record, and its longest steps](storage-cost.md)
- [Direct I/O for the log, flushes and merges](direct-io.md)
- [Background work yields to the log](background-pacing.md)

## Speed

- [Baseline](baseline.md)
- [Figures of earlier builds](earlier-figures.md)
- [Figures of the builds before 0.4.0](figures-of-0-4-builds.md)
- [The final checks of 0.4.0](final-checks-of-0-4.md)
- [What the fixes of 0.4.0 cost](cost-of-the-0-4-fixes.md)
- [A fair comparison with BookKeeper](peer-comparison.md)
- [The load generator and its checker](benchmark-method.md)
- [Tails of the other workloads](breadth-workloads.md)
- [Workloads of editing sessions](session-workloads.md)
- [The hot path: cache misses and collections](hot-path.md)
- [What a read and a delivery cost the server](request-cost.md)
- [JVM options, and the search for the tail](jvm-options.md)
- [A young generation that grows with the load](growing-young-generation.md)
- [Collection pauses](collection-pauses.md)
- [The threads on a server's second core](background-threads.md)
- [A concurrent collector](concurrent-collector.md)
- [An ahead-of-time cache, and less inlining](ahead-of-time-cache.md)
- [Where the slow saves of `gemline` come from](tail-latency.md)
- [The structure of a busy event loop](event-loop-structure.md)
- [Partitions: one server on many cores](partitions.md)
- [Network runtime](network-runtime.md)
- [epoll or io_uring](epoll-or-io-uring.md)
- [Fan-out or chain replication](fan-out-or-chain.md)
- [Ten thousand subscribers of one log](large-fan-out.md)
- [Subscribers behind a slow server](subscriber-lag.md)

## Clients and operations

- [The client's state machine](client-state-machine.md)
- [The HTTP gateway](http-gateway.md)
- [Serving the stock HTTP clients without loss](stock-clients.md)
- [Many logs on one browser connection](browser-transport.md)
- [Retries and failover in the browser client](browser-failover.md)
- [The cost of a browser tab](browser-tabs.md)
- [Hedged writes in the browser](hedged-writes.md)
- [Late duplicates of the browser client's writes](late-duplicate-writes.md)
- [An id for every write](write-ids.md)
- [Telling a viewer that its server has failed](server-watches.md)
- [Many tabs that open at once](opening-storms.md)
- [What an idle tab costs](idle-tabs.md)
- [Tabs per core](tabs-per-core.md)
- [Servers of one core](single-core-servers.md)
- [A benchmark with one socket per tab](tabs-benchmark.md)
- [Presence outside the logs](presence.md)
- [A Yjs provider of our own](yjs-provider.md)
- [Edits that survive a reload](offline-edits.md)
- [Opening a Yjs document from a snapshot](yjs-snapshots.md)
- [Four ways in which the Yjs provider did not save or show an edit](yjs-unsaved-edits.md)
- [One record of what is saved](yjs-save-record.md)
- [Knowing that a Yjs document is whole](yjs-whole-documents.md)
- [Checking a snapshot without building the document](yjs-snapshot-check-cost.md)
- [A read that is not live returns everything](complete-reads.md)
- [Bounded, backward and timed reads](reads-by-time.md)
- [Where security lives](security.md)
- [The command line and the local cluster](command-line.md)
- [Metrics and status](observability.md)
- [Backup and restore](backup-and-restore.md)

## Checks and reviews

- [The black-box check](black-box-check.md)
- [Checking the browser client from its promises](browser-check.md)
- [Histories under suspensions and splits](histories-under-suspensions-and-splits.md)
- [The promise check of 0.3.0](promise-check.md)
- [A model-checked workload of a log's lifecycle](lifecycle-workload.md)
- [A seeded test of `saved` in Chromium](yjs-save-invariant.md)
- [Applications built from the manual](applications-from-the-manual.md)
- [Assumptions about libraries and platforms](library-assumptions.md)
- [Intermittent failures and the duration of CI](continuous-integration.md)
- [Package structure](package-structure.md)
- [Design review](design-review.md)
- [Deterministic simulation](deterministic-simulation.md)
- [Checking durability per append](durability-checks.md)
- [Review of changes to fault tests](fault-test-review.md)
- [Review of the tests that 0.3.0 replaced](review-of-replaced-tests.md)
- [Tests of real processes with the default timeouts](restored-process-tests.md)
- [Fault scenarios at their earlier strictness](restored-scenarios.md)
- [A review of the tests that were changed after a failure](review-of-changed-tests.md)
- [Focused random scenarios](focused-scenarios.md)
- [The limit sweep](limit-sweep.md)
- [Published failures as scenarios](published-failures.md)
- [A checked model of one shard](shard-model.md)
- [Staggered power cuts on separate machines](staggered-power-cuts.md)
- [Review of witnesses and recovery](witness-review.md)
