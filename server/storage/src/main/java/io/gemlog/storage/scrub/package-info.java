/**
 * The detection of corruption in the background, and the tracking of damaged chunks until their
 * repair.
 */
package io.gemlog.storage.scrub;
