package io.gemlog.protocol.feed;

import java.util.List;

/**
 * One page of the change feed.
 *
 * @param changes at most one for each log, in no particular order
 * @param cursor continues after this page. Store it once the changes have been processed
 * @param upToDate whether the pages so far cover every change that was acknowledged before the read
 *     or the subscription began, and no backlog is known
 */
public record FeedPage(List<ChangedLog> changes, String cursor, boolean upToDate) {}
