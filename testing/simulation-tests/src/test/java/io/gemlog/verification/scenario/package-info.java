/**
 * The fixtures of the scenario tests, which apply scripted faults to a simulated cluster. Each
 * subpackage has the tests of one subject.
 */
package io.gemlog.verification.scenario;
