package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The protocol's offsets: a tag of the cluster, then the number of the last entry before a
 * position. Both are padded, so that offsets sort as text. Suffixes follow: {@code _n} at the start
 * of a recreated log, {@code _r} with the branch after a recovery of the shard, and the carry of an
 * event stream. Owned by the loop. See journal/log-identity.md.
 */
public final class Offsets {
  private static final String ZEROS = "0000000000000000";
  private static final Pattern OFFSET =
      Pattern.compile(
          "(?:(?<tag>[0-9]{16})_)?(?<number>[0-9]{1,16})(?<start>_n)?(?:_r(?<branch>[0-6][0-9a-f]{15}))?"
              + "(?:_(?<carry>0d|(?:[89a-f][0-9a-f]){1,3}))?");
  private static final long TAG_MODULUS = 1_000_000_000_000_000L;

  private String clusterTag;
  private long bootstrapId;
  private boolean awaitsCursorReset;

  Offsets(String clusterId) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId.getBytes(UTF_8));
    clusterTag = padNumber(checksum.getValue());
  }

  /** Must precede every other call. An upgraded cluster keeps the tag that its offsets had. */
  public void setBootstrapId(long bootstrapId) {
    if (this.bootstrapId != bootstrapId && ClusterMetadata.isOriginalId(bootstrapId)) {
      this.bootstrapId = bootstrapId;
      clusterTag = padNumber(bootstrapId % TAG_MODULUS);
    }
  }

  public void setAwaitsCursorReset(boolean awaitsCursorReset) {
    this.awaitsCursorReset = awaitsCursorReset;
  }

  public String getClusterTag() {
    return clusterTag;
  }

  public String formatOffset(LogCursor cursor) {
    long branchId = cursor.identity().branchId();
    return clusterTag
        + "_"
        + padNumber(cursor.entryNumber())
        + (cursor.isAtStartOfRecreatedLog() ? "_n" : "")
        + (branchId == 0 ? "" : "_r" + HexFormat.of().toHexDigits(branchId));
  }

  /** Returns the offset of a reader that has not received the bytes {@code carry} as such. */
  public String formatOffset(LogCursor cursor, byte[] carry) {
    return formatOffset(cursor) + (carry.length == 0 ? "" : "_" + HexFormat.of().formatHex(carry));
  }

  /** Returns the carry with which {@code offset} was formatted. */
  public static byte[] parseCarry(String offset) {
    Matcher matcher = OFFSET.matcher(offset);
    String digits = matcher.matches() ? matcher.group("carry") : null;
    return HexFormat.of().parseHex(digits == null ? "" : digits);
  }

  /** Accepts an offset of this cluster, or an entry number that is plain or follows zeros. */
  public LogCursor parseOffset(String parameter, String text) {
    Matcher matcher = OFFSET.matcher(text);
    if (!matcher.matches()) {
      throw HttpError.ofInvalid(
          parameter + "=\"" + text + "\" is neither an offset nor an entry number");
    }
    String tag = matcher.group("tag");
    if (tag != null && !tag.equals(clusterTag) && !tag.equals(ZEROS)) {
      throw new HttpError(
          HttpResponseStatus.GONE,
          "other-cluster",
          parameter + "=" + text + " was issued by another cluster: read again from offset=-1");
    }
    long entryNumber = Long.parseLong(matcher.group("number"));
    if (!clusterTag.equals(tag)) {
      checkPlainNumber(parameter, text, entryNumber);
      return new LogCursor(entryNumber, LogIdentity.ANY);
    }
    String branch = matcher.group("branch");
    return LogCursor.of(
        entryNumber,
        matcher.group("start") != null,
        branch == null ? 0 : HexFormat.fromHexDigitsToLong(branch));
  }

  /** Refuses a position after {@code entryNumber} that may be of the cluster before a restore. */
  public void checkPlainNumber(String parameter, String text, long entryNumber) {
    if (awaitsCursorReset && entryNumber > 0) {
      throw new HttpError(
          HttpResponseStatus.GONE,
          "other-cluster",
          parameter
              + "="
              + text
              + " is a plain entry number, and "
              + ClusterMetadata.CURSOR_RESET_ADVICE);
    }
  }

  private static String padNumber(long number) {
    String digits = Long.toString(number);
    return ZEROS.substring(digits.length()) + digits;
  }
}
