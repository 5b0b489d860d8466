# Repair from partial copies

A repair fetched a whole chunk from one server, and started over at any failure. With a different corrupt block on each replica it never finished, although every entry had two intact copies.

Repairing single blocks would need a record of repaired blocks in the checkpoint, and would still fail at a damaged directory. Block boundaries also differ between replicas. Instead, a page ends before a damaged block, and the repair continues after its last key at the next source. No format or message changed.

The damaged replica is a source too. Otherwise two replicas, each with one bad block, could not repair each other. `DamageRepairScenarioTest` covers blocks that have only one intact copy.
