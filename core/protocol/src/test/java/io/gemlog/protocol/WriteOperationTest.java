package io.gemlog.protocol;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteOperationTest {
  @Test
  void importBeyondTheLargestFirstEntryNumberIsInvalid() {
    EntryBatch entries = EntryBatch.of(List.of(new byte[1]));
    new WriteOperation.Import(1L << 52, 0, entries).validate();
    assertThatIllegalArgumentException()
        .isThrownBy(new WriteOperation.Import((1L << 52) + 1, 0, entries)::validate)
        .withMessage("firstEntryNumber=4503599627370497 exceeds the limit of 4503599627370496");
  }
}
