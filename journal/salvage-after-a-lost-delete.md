# A salvage joins two logs whose delete was lost

- **Found by:** simulator seed 61001357 on `e01890c3`, as a violation of `P4_SUBSCRIPTION_ORDER`.
- **Symptom:** A log was deleted after entry 68, and created again. After a salvage, a subscription to the sealed log delivered entries 65 to 78.
- **Cause:** The delete was acknowledged with two copies, and both of those disks were wiped. One disk had the records before it, and a witness those after it. The entry numbers were contiguous, and an append does not record that it creates its log.
- **Not changed:** P1 permits the loss of a write with all of its disks, and every read of the sealed log ends with an error. No surviving byte shows the delete. A mark in each creating append would show it only if that append survives, and would cost a property for every recreated log. Ending every subscription at the shard's gap would withhold the surviving entries of all other logs.
- **The manual** did not say this, and now does.
- **The checker** knows the holders of appends, but not those of deletes, so it cannot tell this case from a salvage that drops a surviving delete. It stays strict, and reports this case on rare seeds.
