/** The {@code gemlog} command, its error reporting, and the commands that run a local cluster. */
package io.gemlog.cli;
