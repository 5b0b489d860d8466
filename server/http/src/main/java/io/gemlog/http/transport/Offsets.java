package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.cluster.ClusterMetadata;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The protocol's offsets: a tag of the cluster, then the number of the last entry before a
 * position. Both are padded, so that offsets sort as text. A recreated or restored cluster gives
 * some numbers to other entries, and the tag lets it refuse its predecessor's offsets. Owned by the
 * loop.
 */
public final class Offsets {
  private static final String ZEROS = "0000000000000000";
  private static final Pattern OFFSET =
      Pattern.compile("(?:([0-9]{16})_)?([0-9]{1,16})(?:_(0d|(?:[89a-f][0-9a-f]){1,3}))?");

  private static final long TAG_MODULUS = 1_000_000_000_000_000L;

  private String clusterTag;
  private long bootstrapId;
  private int featureLevel;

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

  public void setFeatureLevel(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  /**
   * At feature level 1, the next request may reach a server that refuses an offset with a carry.
   */
  public boolean includesCarry() {
    return featureLevel >= 2;
  }

  public String getClusterTag() {
    return clusterTag;
  }

  public String formatOffset(long entryNumber) {
    return clusterTag + "_" + padNumber(entryNumber);
  }

  /** Returns the offset of a reader that has not received the bytes {@code carry} as such. */
  public String formatOffset(long entryNumber, byte[] carry) {
    return formatOffset(entryNumber)
        + (carry.length == 0 || !includesCarry() ? "" : "_" + HexFormat.of().formatHex(carry));
  }

  /** Returns the carry with which {@code offset} was formatted. */
  public static byte[] parseCarry(String offset) {
    Matcher matcher = OFFSET.matcher(offset);
    String digits = matcher.matches() ? matcher.group(3) : null;
    return HexFormat.of().parseHex(digits == null ? "" : digits);
  }

  /** Accepts an offset of this cluster, or an entry number that is plain or follows zeros. */
  public long parseOffset(String parameter, String text) {
    Matcher matcher = OFFSET.matcher(text);
    if (!matcher.matches()) {
      throw HttpError.ofInvalid(
          parameter + "=\"" + text + "\" is neither an offset nor an entry number");
    }
    String tag = matcher.group(1);
    if (tag != null && !tag.equals(clusterTag) && !tag.equals(ZEROS)) {
      throw new HttpError(
          HttpResponseStatus.GONE,
          "other-cluster",
          parameter + "=" + text + " was issued by another cluster: read again from offset=-1");
    }
    return Long.parseLong(matcher.group(2));
  }

  private static String padNumber(long number) {
    String digits = Long.toString(number);
    return ZEROS.substring(digits.length()) + digits;
  }
}
