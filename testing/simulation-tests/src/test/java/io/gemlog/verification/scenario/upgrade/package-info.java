/** The disks and protocol versions of earlier releases. */
package io.gemlog.verification.scenario.upgrade;
