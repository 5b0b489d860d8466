# An erasure missed the replicas that moved during it

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** `admin erase` succeeded, and a new server had deleted entries in its files.
- **Cause:** The new server finished at once, and then copied runs from servers that had not.
- **Fix:** A server begins the request again when it gains a replica or repairs a block. The command ends once all servers confirm completion in one further round, and repeats itself if a server has joined.
- **Rejected:** A fixed second pass fails with a chain of moves. Restarting for a witness's segment, which has only later records, would let each suspension delay the command.
- **Cost:** The command waits for moves to end, and for a server that stops after its part.
- **Test:** `ErasureScenarioTest.erasureStartsAgainOnAServerThatReceivesAReplica`.
