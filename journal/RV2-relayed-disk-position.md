# RV2: a server without controllers reported no disk position

- **Found by:** a review of the fix of [HD1](HD1-primary-without-controllers.md) (a model).
- **Symptom:** One server reached only its peers. Its disk returned from a snapshot taken during that cut, and the other two were lost. The shard reopened, and entry number 2 was reused after 11 acknowledged entries.
- **Cause:** Peers relayed its proposals, but not its reports, so any rollback within the cut looked like a power loss.
- **Fix:** It also sends its durable position through a peer every second, and the leader records it without counting the server as present. The position travels as a proposal for version 0, which earlier peers relay and earlier leaders drop. A new message type would have closed their connections.
- **Cost:** One more small message a second from such a server. The first is sent up to 2.25 s after the last direct report, and one is lost if the randomly chosen peer is cut off too, so the undetected rollback can then be a few seconds long.
- **Test:** `PrimaryWithoutControllersScenarioTest.rollbackOfTheLastDiskReusesNoEntryNumber`.
