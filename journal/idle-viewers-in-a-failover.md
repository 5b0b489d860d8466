# A pause delayed saves more than in 0.3.0

- **Found by:** The comparison with `92e86470` (by a model), which left [four candidates](single-core-servers.md#final-figures).
- **Symptom:** With 1,000 tabs on servers of one core, the longest save took 224 ms against 119. Among 402 servers, tabs lost three times as many connections.

## Separating the causes

`compare-yjs gemlog --threads 3 --pause -- tabs --warmup 35 --duration 2`, in a random order, four clusters side by side on an idle VM. Each row is the mean and the range of six runs, in ms.

| Variant | Longest save | Longest delivery | Suspended after |
|---|---|---|--:|
| `92e86470` | 130 (83 to 179) | 441 (121 to 819) | 50 |
| `8f88f5e8` | 174 (137 to 204) | 219 (169 to 264) | 40 |
| With the client of `92e86470` | 158 (130 to 193) | 682 (199 to 987) | 43 |
| Idle viewers move later | 139 (123 to 153) | 170 (144 to 188) | 45 |
| **The low compile thresholds** | 132 (72 to 168) | 192 (123 to 236) | 41 |
| Both | 152 (91 to 199) | 178 (129 to 225) | 36 |
| C1 at nice 10 after the warm-up | 143 (102 to 185) | 175 (161 to 194) | 52 |
| A heap of 1 GiB, touched in advance | 190 (156 to 222) | 226 (200 to 255) | 56 |

Detection was not late, and page faults were not the cause. Three changes each gained 30 to 40 ms, which is about the deviation of one run, and two of them did not add up. So no single cause is proved; each takes work from the saturated cores.

## Fix

- A server of one core has the low thresholds again.
- It lowers C1 to nice 10 once its gateway has been busy for 15 s. From the start, that [left a saturated core in the interpreter](single-core-servers.md#the-compilers).

A second series of six runs each had the low thresholds and the later move of idle viewers, and decided on C1. A script set the priority of both compilers there, so that series did not time the server's own trigger. Six later runs of `f8364a9e`, which has it and moves idle viewers at once, took 123 to 176 ms, against 98 to 171 for 0.3.0.

| Variant | Longest save | Longest delivery |
|---|---|---|
| `92e86470` | 144 (84 to 177) | 439 (131 to 1,040) |
| Those two changes | 157 (104 to 184) | 207 (122 to 264) |
| Without the low thresholds | 175 (130 to 264) | 345 (178 to 1,012) |
| **With the compilers at nice 10** | 107 (77 to 129) | 151 (124 to 161) |

- **Cost:** C1 takes 3.0 s instead of 2.3 in a warm-up. Code that first runs on a saturated core after that stays interpreted for longer, as in 0.3.0.
- **Test:** `CompilerPriorityTest`

## Tried and removed: idle viewers move later

In `7307e20f`, a viewer whose last entry was over 3 s old waited 1 ms longer for its server for each further 50 ms, and at most 300 ms in all. In the first series the delay began without those 3 s. Its gain there, 35 ms, is within the noise, and it needed two fault tests loosened from 25 to 310 ms, so it was removed. **Every 0.4.0 row of the second series contains it.**

It was also meant for the lost connections, which therefore remain. With about 65 suspensions a minute and 250 tabs a server, 16,000 losses mean that nearly every suspension moves all tabs of its server. A test in `client-hedging.test.ts` is expected to fail on that. It conflicts with a move within 25 ms, so the fix is probably fewer needless suspensions.

No client can pass both tests. For their first 25 ms, a pause of 250 ms and one of 10 s give an idle viewer the same messages, and one test requires a move by then that the other forbids.
