package io.gemlog.check.checker;

/**
 * Evidence that a promise was broken.
 *
 * @param subject the log or the fault concerned
 */
public record Violation(Promise promise, String subject, String evidence) {}
