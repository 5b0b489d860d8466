package io.gemlog.check.history;

import java.util.List;

/**
 * The record of one run.
 *
 * @param operations in call order
 * @param finalReadNanos the time from which all writes had completed and each log was read in full
 */
public record History(
    List<Operation> operations,
    List<SubscriptionTrace> subscriptions,
    List<ModelCheck> modelChecks,
    List<FaultWindow> faults,
    long finalReadNanos) {}
