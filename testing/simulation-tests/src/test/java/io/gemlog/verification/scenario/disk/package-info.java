/** Corrupt, unreadable and full disks, their repair, and erasure. */
package io.gemlog.verification.scenario.disk;
