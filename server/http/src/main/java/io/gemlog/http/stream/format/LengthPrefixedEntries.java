package io.gemlog.http.stream.format;

import io.gemlog.http.transport.HttpError;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The body of an append with {@code format=length-prefixed}: each entry follows its length. */
public final class LengthPrefixedEntries {
  private static final int MAX_ENTRY_COUNT = 10_000;

  private LengthPrefixedEntries() {}

  /** Returns the entries, or throws {@link HttpError}. */
  public static List<byte[]> splitBody(byte[] body) {
    List<byte[]> entries = new ArrayList<>();
    ByteBuffer input = ByteBuffer.wrap(body);
    while (input.hasRemaining()) {
      if (entries.size() == MAX_ENTRY_COUNT) {
        throw HttpError.ofTooLarge("entries", MAX_ENTRY_COUNT + 1, MAX_ENTRY_COUNT);
      }
      int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
      if (length < 0 || length > input.remaining()) {
        throw HttpError.ofInvalid("the body ends within the entry at index=" + entries.size());
      }
      byte[] entry = new byte[length];
      input.get(entry);
      entries.add(entry);
    }
    return entries;
  }
}
