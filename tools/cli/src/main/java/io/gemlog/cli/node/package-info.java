/**
 * The process of a server or controller: its settings, directories and tuning of the operating
 * system, and the {@code dump} of a stopped server.
 */
package io.gemlog.cli.node;
