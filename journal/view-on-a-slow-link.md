# A server never registered if the view took over 3 s to arrive

- **Found by:** an independent tester (a model), as a lead from [HD2](HD2-controller-on-a-slow-link.md), and reproduced by a developer (a model).
- **Symptom:** With 4,096 shards and 150 kbit/s, a restarted server reconnected every 3 s, and had not registered after 45 s.
- **Cause:** The leader's answers waited behind the view, which is one message. The server took that for silence, closed the connection and requested the view again.
- **Fix:** The bytes of an incomplete message restart the timeout. Complete messages do not, since a deposed leader still sends some.
- **Measured:** That server registers after 13 s.
- **Test:** `SlowViewScenarioTest`.
