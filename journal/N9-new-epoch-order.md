# N9: Concurrent batches of a new epoch got a final 400

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** After `restart()`, 36 of 40 stock producers lost messages. Appends with ascending `Stream-Seq` on one HTTP/2 connection got 409, or 503 after 32 attempts.
- **Cause:** Sequence 1 overtook sequence 0, in the network or while sequence 0 read the state. The protocol answers that with 400, which the stock producer never repeats. Appends with `Stream-Seq` read and then wrote concurrently, and invalidated each other.
- **Fix:** `EpochWait` polls the state until sequence 0 is stored, through whichever server. `SequencedAppends` runs the appends with `Stream-Seq` to a log in turn, on each event loop. They were the only appends that unrelated writers could invalidate.
- **Rejected:** The first version kept its turn in `SequencedAppends` while it waited, and so blocked sequence 0; an independent tester of the fix (a model) found that (`startOfAnEpochOvertakesAWaitingAppendWithStreamSeq`). A 409 would need no timeout, but the protocol requires 400. Ordering within one server does not cover a balancer, or a short batch that overtakes a long one.
- **Cost:** A true 400 takes 10 s up to sequence 4, and 2 s above. A sequence 0 that is more than 10 s late still leaves its successors with 400, which the producer reports to `onError`.
- **Test:** `HttpPositionAcceptanceTest`: `appendWaitsForTheStartOfItsEpoch`, `appendsWithStreamSeqOnOneConnectionKeepTheirOrder`; `stock-clients.test.ts`.
