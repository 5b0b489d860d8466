# A forced recovery halted the servers that registered after a rollback

- **Found by:** a developer (a model), by [reasoning](boot-marker.md#what-remains).
- **Symptom:** Rolled-back controllers accept a server. A later one shows a higher view, and the forced recovery adopts that. The first server halted as superseded, and worked after a restart. No entry was affected.
- **Cause:** Its incarnation was from a decision that the recovery discarded, and a process registers only once.
- **Fix:** `AdoptionRules.repeatRegistrations` copies such a registration from the log into the adopted view, also that of a new server. The server counts as restarted, so its shards are fenced above any version that it has installed. Its start is dated at the recovery, or clients of the adopted view would take it for a rollback.
- **Tests:** `DiscardedViewScenarioTest`.

## Which registrations are repeated

An earlier attempt gave up, since the process may have installed discarded versions, and its disk was judged without the adopted view. Both can be tested:

| Condition | Otherwise |
|---|---|
| Its starts continue the adopted incarnation | Its disk is older than the adopted view, which names another process by one of its incarnations. |
| Both views trust the disk since the same incarnation | One of them has judged the disk without a replacement that the other knows. |
| No configuration in the log names the process | It may be a member in a discarded one. A server that is none [already replaces](MH1-unawaited-server-halts.md) such replicas. |

A server that fails one of these still halts, and its restart has the disk judged again. That takes a second fault: a replaced or restored disk, or a primary that ran through the rollback with an old view. `serverThatRegisteredOnAReplacedDiskSurvivesTheForcedRecovery` is an expected failure.

## Wrong guesses

- A shard that the rolled-back controllers had recovered seemed to be lost with their view. In the simulator, the late server halts instead as a disk that missed a rollback, and the recovery needs `--lost` for it.
- A lost split was suspected of the same halt. A spare server that alone has seen one keeps running. By reading, a server with a replica of the shard is awaited, so its split is repeated, unless an operator or `cold-recovery-wait` has ended that wait. It is then a disk that missed a rollback, and must stay out.
