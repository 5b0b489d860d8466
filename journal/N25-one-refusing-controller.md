# N25: one refusing controller halted correct servers

**Found by** independent testers of the guards and of the operator's tools (models).

**Symptom.** With one controller on an expired certificate or a mistyped `cluster-id`, 5 of 5 starts of a server halted. A client failed for good if one bootstrap address refused while the others were down.

**Cause.** Any refusal before the first contact with a leader counted as the caller's own misconfiguration.

**Fix.** A server, the Java client and the administration client give up only if no address works and most refuse.

**Cost.** A misconfigured client whose other addresses are mostly down fails at its timeout, not at once.

**Tests.** `RegistrationScenarioTest.serverRestartsWhileOneControllerHasAnotherClusterId`, which no longer permits the halt; `ControllerAddressScenarioTest`; `FailoverTest.waitsForTheOtherBootstrapServersIfOnlyOneRefuses`.
