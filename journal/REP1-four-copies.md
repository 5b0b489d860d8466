# An acknowledgment reported four copies

Independent testers (models) saw `copyCount=4`. During a move, the new member joins before the previous one leaves. The count is now at most the number of targets. Test: `MovedReplicaScenarioTest`.
