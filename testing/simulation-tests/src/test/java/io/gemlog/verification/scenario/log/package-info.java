/** The semantics of writes, reads and other operations on logs across faults. */
package io.gemlog.verification.scenario.log;
