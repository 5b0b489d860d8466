# N9: Concurrent batches of a new epoch got a final 400

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** After `restart()`, 36 of 40 stock producers lost messages. Appends with ascending `Stream-Seq` on one HTTP/2 connection got 409, or 503 after 32 attempts.
- **Cause:** Sequence 1 overtook sequence 0, in the network or while sequence 0 read the state. The protocol answers that with 400, which the stock producer never repeats. Appends with `Stream-Seq` read and then wrote concurrently, and invalidated each other.
- **Fix:** `EpochWait` polls the state until sequence 0 is stored, through whichever server. `SequencedAppends` runs the appends with `Stream-Seq` to a log in turn, on each event loop. They were the only appends that unrelated writers could invalidate.
- **Rejected:** The first version kept its turn in `SequencedAppends` while it waited, and so blocked sequence 0; an independent tester of the fix (a model) found that (`startOfAnEpochOvertakesAWaitingAppendWithStreamSeq`). Ordering within one server does not cover a balancer, or a short batch that overtakes a long one.
- **Second fix:** A sequence 0 that was over 10 s late still left its successors with 400. No timeout suffices, and a server cannot see an upload that a proxy buffers. After the wait, sequences 1 to 4 now get the 409 of a sequence gap, as they do in a producer's first epoch. The stock producer then waits for sequence 0 itself, and repeats them.
- **Cost:** That 409 departs from the protocol, which specifies 400. A refusal takes 10 s, or 2 s for a lone sequence above 4.
- **Third fix:** With `maxInFlight` above 5, the higher sequences still got 400. Such a producer has also sent sequences 1 to 4, so `PipelinedEpochs` remembers the last 1,024 epochs in which one of those waited, and their higher sequences get the same 409.
- **No fix for the rest:** If none of sequences 0 to 4 reaches a server within 2 s of sequence 5, it has seen only that request. The conformance suite sends the same lone request and requires 400, while the producer needs 409, and reports the 400 to `onError`. Behind a balancer, the lower sequences may have reached other servers. Sharing that would take a write to the log for each refused append, and was not built.
- **Test:** `HttpPositionAcceptanceTest`: `appendWaitsForTheStartOfItsEpoch`, `appendOutlastsASlowUploadOfTheStartOfItsEpoch`, `appendsWithStreamSeqOnOneConnectionKeepTheirOrder`; `stock-clients.test.ts`, where one case of "a late sequence 0 of a new epoch" is expected to fail.
