package io.gemlog.storage.run;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.io.ExtentWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link LogReset} per log from changes in key order. Owned by one worker. */
final class ResetEncoder {
  private final ByteWriter completeRows = new ByteWriter(0);
  private @Nullable LogReset lastRow;

  int getSizeBytes() {
    return completeRows.getSize();
  }

  void addIfReset(EncodedChange change) {
    LogReset reset = LogReset.ofChange(change);
    if (reset != null) {
      if (lastRow != null && !lastRow.name().equals(reset.name())) {
        completeLastRow();
      }
      lastRow = reset.mergeWith(lastRow);
    }
  }

  void completeLastRow() {
    if (lastRow != null) {
      lastRow.writeTo(completeRows);
      lastRow = null;
    }
  }

  void moveCompleteRowsTo(ExtentWriter output) throws IOException {
    output.writeBytes(completeRows.getArray(), 0, completeRows.getSize());
    completeRows.truncate(0);
  }
}
