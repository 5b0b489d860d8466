/**
 * The input and output that commands share: standard streams, tables, JSON, progress and
 * confirmations.
 */
package io.gemlog.cli.console;
