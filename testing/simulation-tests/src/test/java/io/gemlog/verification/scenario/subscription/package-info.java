/** Subscriptions, the change feed and presence. */
package io.gemlog.verification.scenario.subscription;
