# HTTP forks deadlocked on the buffer, and stopped reads

- **Found by:** an independent tester of limits (a model).
- **Symptoms:** On a server with 512 MiB, 80 forks with bodies of 500 KiB never got a response. Six large forks stopped every read above 64 KiB until one of them ended.
- **Cause:** A fork reserved 3 MiB of the memory for pages, for its whole duration and without a deadline. It waited for that while it held its body, and bodies may leave only 2 MiB.
- **Fix:** The pages of forks have their own limit, a quarter of `http-buffer-size` and at least one. A large fork releases its permit after each page, and a wait ends with 503 after `http-operation-timeout`.

| Rejected | Why |
|---|---|
| Only a deadline | The 80 forks would all get 503, and reads would still stop |
| A permit for a whole fork | Small forks would time out behind two large ones |
| Releasing the permit whatever the body | All forks would advance together, and their bodies would fill the buffer until the end. Beyond another quarter of bodies, a fork keeps its permit |
| Charging the pages to the buffer, without waiting | With full bodies, they would take the reserve of small appends |

- **Cost:** Forks may use a quarter of `http-buffer-size` more. A server with 512 MiB copies two pages at once instead of six.
- **Tests:** `ConcurrentForksAcceptanceTest`, `ForkSchedulerTest`.
