# The reversible swap

## Problem

A paused server costs a save over 500 ms, and the target is 50. [Eager removal](eager-removal.md) reached about 100 ms and was undone: a wrong verdict could cost a copy, and failovers caused further failovers. The proposal was to make the act harmless first: replacements named in advance, hedged records and writes, one decision per server, and a lazy return. None of that had been checked. [The model](../testing/model/swap.md) now checks it with a suspension, right or wrong, after every step. [The product](suspension-on-silence.md) implements it without the hedges.

## What the model found

The proposal's rules hold: the search found no violation with all of them, in up to 9.4 million states, and one for each of 18 rules that was removed. The instructive ones:

| Removed rule | Counterexample |
|---|---|
| The version check | A primary and its backup accuse each other. The primary's request wins and it commits a record. The backup's request, from the old view, then promotes a server without that record. A batch must therefore compare each request with the result of the ones before it. |
| The primary proposes the return | The leader knows that a server answers again, but not what it holds. No `ResumeServer` decision can be right without each primary's evidence. |
| Only the stream adopts a hedge | A suspicion passes and the primary commits on, while the hedge stays. Later, the standby is appointed. If it takes the hedge for its segment, a recovery takes that old tail for a bound of the commits. |
| Hedges count for nothing | With "any three of four", the backup that was skipped takes over, and reuses the sequence. |
| No refusal is final while a hedge is out | The primary refuses for overload, the client reports a rejection, and the successor runs its held copy after a later failover. |

## Wrong guesses

- **I expected a hedged read confirmation to fail at once, and it passed** 522,267 states. Between swaps, any three of the four servers include one that knows of the next configuration. It fails only beside the ordinary failover, in which the suspect takes over alone while the primary, the other backup and the standby still confirm each other. The first model had only swaps, and would have approved that optimization. It now has ordinary removals too.
- "At most one suspended member" looked like a safety rule. It is one only because there is one standby. With more, it protects availability.

## Simplifications

| Proposal | Simpler | Why |
|---|---|---|
| The appointing stream matches a hedge record by record | It adopts the whole hedge if that has the stream's epoch and reaches its start, and otherwise erases it | Only a primary that suspects a backup hedges, and its log only grows within an epoch. The model checks this rule. |
| The configuration names a successor | The hash of the shard, which exists | Safety does not depend on which backup asks. |
| A request per shard | One request per survivor: the suspect, and the index of the sender's view | "Unchanged since that index" is the same compare-and-set, at a constant size for 15,000 shards. |
| A suspect's request is repeated until decided | It may be dropped | It keeps the copy count, so unlike a proposal to continue alone it restricts no acknowledgment. The leader can refuse for any reason, and needs to tell nobody. |
| A suspension has a state of its own | It is an ordinary configuration | The suspect becomes the next standby, and the existing join undoes it. |

Seven of the 18 rules exist only for the two kinds of hedge. Whether those are worth their rules is a question for [the measured timeline](measured-failover.md), which advises against them for now.
