/**
 * The file format of a run, an immutable sorted file of changes: sections, chunks, blocks and
 * resets, with their writers and readers.
 */
package io.gemlog.storage.run;
