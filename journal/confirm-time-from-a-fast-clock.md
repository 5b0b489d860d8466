# A wrong `confirm-time` removed the guard for good

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After `admin confirm-time` on a machine that was a day ahead, a later jump of the clocks deleted a log an hour early.
- **Cause:** The controllers stored any time, and never lowered it. With the [floor](time-bounds.md), it would also have moved timestamps and tokens.
- **Fix:** The command reads the clocks of the controllers and of up to seven servers, and sends their median along. A time over a minute above it is refused, and none above it is stored. If both agree and the stored time is over a minute ahead, it is replaced by compare-and-set, and the servers restart their bounds from it. An older command is compared with the leader's clock.
- **Rejected:** The leader's clock alone, since one wrong clock would then decide. Pings from the leader to the servers, since the guard against duplicate registrations takes any answer for its own.
- **Cost:** Two fields in `ConfirmTime`.
- **Test:** `ClockStepScenarioTest`: `confirmationFromAFastClockIsRefused` and `wrongStoredTimeIsLoweredOnceAllClocksAgree`.
