/**
 * The reclamation of disk space: merges of runs, estimates of obsolete data, erasure, and the
 * accounting of free space.
 */
package io.gemlog.storage.merge;
