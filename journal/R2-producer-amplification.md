# R2: past producers enlarged every append

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** With 240 past HTTP producers, an append of 25 bytes wrote 40 KB.
- **Cause.** That of [R1](R1-property-burst.md).
- **Fix.** That of R1.
- **Rerun.** With 1,000 producers, a one-byte append wrote 4 KiB on each replica.
- **Test.** `PropertiesScenarioTest.appendsAndTrimsDoNotRepeatTheProperties`.
