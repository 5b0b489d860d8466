/**
 * The checkpoint, which lists the runs and index files and holds an image of the other state. Has
 * the flush that writes it and the recovery that loads it.
 */
package io.gemlog.storage.checkpoint;
