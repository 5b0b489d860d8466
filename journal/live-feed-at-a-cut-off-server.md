# A live change feed stalled while its server was cut off

- **Found by:** a known issue of release 0.3.0.
- **Symptom:** Over HTTP and in a browser the feed looked idle, without an error, until its response ended after up to a minute.
- **Cause:** The gateway's client waits out any outage, and the server still answers pings. Only the live reads of logs had a probe.
- **Fix:** While an event loop has live feeds, it reads one random name a second. After a timeout it reads seven more, and ends the feeds if none is answered. A browser client then gets no answer to its next request, and moves.
- **Rejected:** Probing every shard costs too much with thousands. Ending the feeds when one read fails would move all tabs for one unavailable shard.
- **Cost:** One read a second for each event loop with a live feed.
- **Test:** "a live change feed ends when its server is cut off from its cluster" in `client-failover.test.ts`.
