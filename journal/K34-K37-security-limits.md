# K34 to K37: security limits that break no promise

A reviewer of the documents (a model) listed these. Each would need a new feature.

- **K34.** One token or certificate cannot be revoked. Removing its key or CA ends its access; see [N33](N33-replaced-authority-keeps-access.md) and [N35](N35-remove-key-through-symlink.md).
- **K35.** Limits are per node, not per subject, as the manual says.
- **K36.** `bench-server` and `verify-server` inject faults only into a node that its operator starts with that command.
- **K37.** A client can choose names that share a shard or a hash. That costs time, and no wrong answer is known.
