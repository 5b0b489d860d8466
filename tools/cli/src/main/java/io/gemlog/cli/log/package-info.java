/** The commands that read, write and back up logs. */
package io.gemlog.cli.log;
