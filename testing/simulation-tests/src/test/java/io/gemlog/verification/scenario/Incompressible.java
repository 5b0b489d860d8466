package io.gemlog.verification.scenario;

import java.util.Base64;
import java.util.SplittableRandom;

/** Payloads that take their full size on the disk, as long as their seeds differ. */
public final class Incompressible {
  private Incompressible() {}

  public static byte[] createBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  public static String createText(long seed, int length) {
    return Base64.getEncoder().encodeToString(createBytes(seed, length)).substring(0, length);
  }
}
