# K42: three documented behaviors had never run for real

- **Found by:** a review of the documents (a model), without a failure.
- **State:** They still have not: the systemd unit, a power loss during an export, and a drive's volatile cache. `systemd-analyze verify` finds no error in the unit's settings, and the simulator covers torn and unsynced blocks.
