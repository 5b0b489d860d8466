/**
 * File access: the names and atomic replacement of files, checksummed extents, and the workers that
 * run blocking and paced I/O.
 */
package io.gemlog.storage.io;
