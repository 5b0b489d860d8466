package io.gemlog.controller.raft;

import static io.gemlog.controller.raft.LogCodec.MODELS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftMessageCodecTest {
  @ParameterizedTest
  @CsvSource({"1000, 20", "1048576, 4", "6000000, 1"})
  void appendCarriesThePrefixOfItsEntriesThatFitsAFrame(int entryBytes, int expectedCount) {
    byte[] operation = new byte[entryBytes];
    List<LogEntry> entries =
        LongStream.rangeClosed(1, 20)
            .mapToObj(
                index ->
                    MODELS
                        .createLogEntryBuilder()
                        .setIndex(index)
                        .setTerm(1)
                        .setOperation(operation)
                        .build())
            .toList();
    AppendEntriesRequest request =
        MODELS
            .createAppendEntriesRequestBuilder()
            .setGroupId(0L)
            .setSender(new Endpoint(new ControllerId(1, 1)))
            .setTerm(1)
            .setLogEntries(entries)
            .build();

    byte[] encoded = ByteWriter.encode(writer -> RaftMessageCodec.writeMessage(request, writer));

    assertThat(encoded.length).isLessThan(Limits.MAX_FRAME_BYTES);
    var decoded = (AppendEntriesRequest) RaftMessageCodec.readMessage(0L, new ByteReader(encoded));
    assertThat(decoded.getLogEntries())
        .map(LogEntry::getIndex)
        .isEqualTo(LongStream.rangeClosed(1, expectedCount).boxed().toList());
  }
}
