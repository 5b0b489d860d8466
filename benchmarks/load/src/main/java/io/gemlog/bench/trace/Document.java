package io.gemlog.bench.trace;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * A text that transactions edit: a gap buffer of code points, so that an edit near the previous one
 * moves little memory. Not thread-safe.
 */
public final class Document {
  private int[] codePoints;
  private int gapStart;
  private int gapEnd;

  public Document(String content) {
    codePoints = content.codePoints().toArray();
  }

  /** Returns the log entry for one transaction. */
  static byte[] encodeTransaction(List<Patch> patches) {
    return ByteWriter.encode(writer -> writer.writeList(patches, Patch::writeTo));
  }

  /**
   * Applies one of {@link EditingTrace#transactions}.
   *
   * @throws IllegalArgumentException if a patch lies outside the text
   */
  public void applyTransaction(byte[] transaction) {
    ByteReader reader = new ByteReader(transaction);
    reader.readList(Patch::readFrom).forEach(this::applyPatch);
    reader.checkEnd();
  }

  void applyPatch(Patch patch) {
    int position = patch.position();
    if (position < 0 || patch.deleteCount() < 0 || patch.deleteCount() > getLength() - position) {
      throw new IllegalArgumentException(
          "position=%d and deleteCount=%d lie outside a text of length=%d"
              .formatted(position, patch.deleteCount(), getLength()));
    }
    moveGap(position);
    gapEnd += patch.deleteCount();
    String text = patch.insertedText();
    ensureGap(text.length());
    for (int offset = 0; offset < text.length(); ) {
      int codePoint = text.codePointAt(offset);
      codePoints[gapStart++] = codePoint;
      offset += Character.charCount(codePoint);
    }
  }

  /** Returns the length in code points. */
  public int getLength() {
    return codePoints.length - (gapEnd - gapStart);
  }

  public String getContent() {
    moveGap(getLength());
    return new String(codePoints, 0, gapStart);
  }

  private void moveGap(int position) {
    int distance = position - gapStart;
    if (distance < 0) {
      System.arraycopy(codePoints, position, codePoints, gapEnd + distance, -distance);
    } else {
      System.arraycopy(codePoints, gapEnd, codePoints, gapStart, distance);
    }
    gapStart += distance;
    gapEnd += distance;
  }

  private void ensureGap(int size) {
    if (gapEnd - gapStart < size) {
      int suffixLength = codePoints.length - gapEnd;
      int[] grown = new int[2 * (getLength() + size)];
      System.arraycopy(codePoints, 0, grown, 0, gapStart);
      System.arraycopy(codePoints, gapEnd, grown, grown.length - suffixLength, suffixLength);
      codePoints = grown;
      gapEnd = grown.length - suffixLength;
    }
  }
}
