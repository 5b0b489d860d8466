/**
 * Imports the configuration log of release 0.1.0, whose entries hold requests instead of decisions.
 * Release 0.2.0 wrote such entries too, at its feature level 1.
 *
 * <p>Its behavior is frozen, stored texts included: it must derive the state that those releases
 * did. It therefore shares no rule, no private state and no request with the current code. Delete
 * it when their data directories need no longer open.
 */
package io.gemlog.controller.level1;
