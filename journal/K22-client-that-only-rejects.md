# K22: a flooded client completed almost nothing

**Found by** an overload benchmark. Rejections occupied the client's event loop, which then completed 25,000 of 748,000 offered writes per second and left 766,000 outcomes unknown.

**Fix.** Callers reject on their own threads; see [flow control](flow-control.md). In a rerun, one thread offered 890,000 writes per second for 30 s to three servers on two cores. The client completed 153,000 per second, rejected the rest at once, and had no timeout or unknown outcome.

**Test.** `LoadShedderTest`.
