/**
 * The state machine of feature level 1, whose entries hold requests instead of decisions.
 *
 * <p>Its behavior is frozen, stored texts included: it must derive the same state from an entry as
 * a controller of protocol version 1 does. It therefore shares no rule and no private state with
 * {@code io.gemlog.controller.state}. Delete it when upgrades from version 1 are no longer
 * supported.
 */
package io.gemlog.controller.level1;
