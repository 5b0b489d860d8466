package io.gemlog.protocol;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EntryBatchTest {
  @ParameterizedTest
  @CsvSource({"1048576, 0", "1, 10485760", "10, 1048576", "2, 128"})
  void acceptsABatchWithinTheLimits(int entryCount, int entryBytes) {
    EntryBatch batch = EntryBatch.of(nCopies(entryCount, new byte[entryBytes]));
    batch.validate();
    List<Entry> entries = batch.toEntries(5, 0);
    assertThat(entries).hasSize(entryCount).allMatch(entry -> entry.data().length == entryBytes);
    assertThat(entries.getLast().number()).isEqualTo(4 + entryCount);
  }

  @ParameterizedTest
  @CsvSource({
    "1048577, 0, batch entries=1048577 exceeds the limit of 1048576",
    "1, 10485761, entry bytes=10485761 exceeds the limit of 10485760",
    "11, 953251, batch bytes=10485761 exceeds the limit of 10485760"
  })
  void senderAndReceiverNameTheExceededLimit(int entryCount, int entryBytes, String expected) {
    List<byte[]> payloads = nCopies(entryCount, new byte[entryBytes]);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EntryBatch.of(payloads))
        .withMessage(expected);
    byte[] encoded = ByteWriter.encode(writer -> payloads.forEach(writer::writeBytes));
    assertThatIllegalArgumentException()
        .isThrownBy(new EntryBatch(entryCount, encoded)::validate)
        .withMessage(expected);
  }

  @Test
  void rejectsACountThatDoesNotMatchTheBytes() {
    byte[] encoded = EntryBatch.of(nCopies(2, new byte[3])).encoded();
    assertThatThrownBy(new EntryBatch(1, encoded)::validate)
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(new EntryBatch(3, encoded)::validate)
        .isInstanceOf(MalformedDataException.class);
  }
}
