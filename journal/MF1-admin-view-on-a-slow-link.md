# MF1: the admin client never got the view on a slow link

- **Found by:** an independent tester of the fix for [servers](view-on-a-slow-link.md) (a model).
- **Symptom:** With 4,096 shards and 200 kbit/s, `admin describe` reported "no reply" for six healthy nodes, whatever its timeout.
- **Cause:** Each attempt ended after 3 s, or 0.5 s after the reply of a node without a view, and the next requested the whole view again.
- **Fix:** The 3 s start again while bytes of a reply arrive. Only a node that has a view cuts such a reply short.
- **Measured:** The command succeeds after 13 s.
- **Cost:** A reply that stops arriving is given up after 3 to 6 s instead of 3.
- **Test:** `SlowViewScenarioTest`.
