package io.gemlog.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates datagrams with keys derived from the token keys. A datagram ends with one tag for
 * each key of its sender and their count, so two nodes hear each other as long as they share any
 * key, at every step of a rotation. A tag covers the recipient's address, so a copy is invalid at
 * any other node. Owned by the loop.
 */
public final class DatagramAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 16;

  /** The most that {@link #appendTags} adds. */
  public static final int MAX_TRAILER_BYTES = TokenKeys.MAX_KEY_COUNT * TAG_BYTES + 1;

  private final Supplier<TokenKeys> keySource;
  private final Address ownAddress;
  private @Nullable TokenKeys keys;
  private List<Mac> macs = List.of();

  public DatagramAuthenticator(Supplier<TokenKeys> keySource, Address ownAddress) {
    this.keySource = keySource;
    this.ownAddress = ownAddress;
  }

  public void appendTags(ByteBuf datagram, Address recipient) {
    byte[] content = ByteBufUtil.getBytes(datagram);
    List<Mac> currentMacs = getMacs();
    for (Mac mac : currentMacs) {
      datagram.writeBytes(computeTag(mac, recipient, content));
    }
    datagram.writeByte(currentMacs.size());
  }

  /** Returns whether {@code datagram} has a valid tag, and if so removes the trailer. */
  public boolean verifyAndRemoveTags(ByteBuf datagram) {
    byte[] bytes = ByteBufUtil.getBytes(datagram);
    int tagCount = bytes.length == 0 ? 0 : Byte.toUnsignedInt(bytes[bytes.length - 1]);
    int contentBytes = bytes.length - 1 - tagCount * TAG_BYTES;
    if (contentBytes < 0 || tagCount > TokenKeys.MAX_KEY_COUNT) {
      return false;
    }
    byte[] content = Arrays.copyOf(bytes, contentBytes);
    for (Mac mac : getMacs()) {
      byte[] expectedTag = computeTag(mac, ownAddress, content);
      for (int offset = contentBytes; offset < bytes.length - 1; offset += TAG_BYTES) {
        byte[] tag = Arrays.copyOfRange(bytes, offset, offset + TAG_BYTES);
        if (MessageDigest.isEqual(expectedTag, tag)) {
          datagram.writerIndex(datagram.readerIndex() + contentBytes);
          return true;
        }
      }
    }
    return false;
  }

  private static byte[] computeTag(Mac mac, Address recipient, byte[] content) {
    mac.update((recipient + "\n").getBytes(UTF_8));
    return Arrays.copyOf(mac.doFinal(content), TAG_BYTES);
  }

  private List<Mac> getMacs() {
    TokenKeys currentKeys = keySource.get();
    if (!currentKeys.equals(keys)) {
      keys = currentKeys;
      macs = currentKeys.getSecrets().stream().map(DatagramAuthenticator::deriveMac).toList();
    }
    return macs;
  }

  private static Mac deriveMac(byte[] secret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      mac.init(new SecretKeySpec(mac.doFinal("gemlog datagram".getBytes(UTF_8)), ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
