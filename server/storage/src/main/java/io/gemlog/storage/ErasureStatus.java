package io.gemlog.storage;

import java.util.List;

/**
 * The latest completed pass of erasure. What was trimmed, deleted or dropped on this server before
 * its start is in no file, apart from the quarantined ones.
 *
 * @param completedPass counts from 1 in each process, and is 0 before the first pass ends
 * @param startNanos when the pass started, or else the process
 * @param quarantinedFiles the files of a damaged earlier disk, which only an operator deletes
 * @param repairedSincePass whether a later repair may have copied removed entries from another
 *     server
 */
public record ErasureStatus(
    long completedPass,
    long startNanos,
    List<String> quarantinedFiles,
    boolean repairedSincePass) {}
