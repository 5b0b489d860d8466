package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartialInputMeterTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int PAYLOAD_BYTES = 16_000;
  private static final int CONNECTION_COUNT = 200;

  private final HeadBudget budget = new HeadBudget(4L * LIMIT_BYTES);
  private final IncompleteHeads anonymousInput = new IncompleteHeads(budget.anonymousInput);
  private final IncompleteHeads authorizedInput = new IncompleteHeads(budget.authorizedInput);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(budget.anonymousInput.usedBytes()).hasValue(0);
    assertThat(budget.authorizedInput.usedBytes()).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, PAYLOAD_BYTES, PAYLOAD_BYTES + 5})
  void tlsHandshakesAreClosedBeyondTheLimit(int sentBytes) {
    for (int count = 0; count < CONNECTION_COUNT; count++) {
      connect(/* usesTls= */ true, () -> 0).writeInbound(createRecord().slice(0, sentBytes));
    }

    assertThat(countOpenChannels()).isEqualTo(LIMIT_BYTES / (PAYLOAD_BYTES + 5));
    assertThat(channels.getLast().isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 4096, 100_000})
  void scannerFollowsRecordsAcrossReads(int readBytes) {
    var records = new FrameScanner.TlsRecords();
    ByteBuf emptyRecord = Unpooled.buffer().writeMedium(0x170303).writeShort(0);
    ByteBuf input = Unpooled.copiedBuffer(createRecord(), emptyRecord, createRecord().slice(0, 9));

    while (input.isReadable()) {
      records.scanInput(input.readSlice(Math.min(readBytes, input.readableBytes())));
    }

    assertThat(records.getCompleteBytes()).isEqualTo(PAYLOAD_BYTES + 10);
    assertThat(records.getReceivedBytes()).isEqualTo(9);
    assertThat(records.getDeclaredBytes()).isEqualTo(PAYLOAD_BYTES + 5);
  }

  @Test
  void http2InputIsChargedBesideAnOpenStream() {
    for (int count = 0; count < CONNECTION_COUNT; count++) {
      Http2Codec codec = Http2Codec.create(new Http2FrameAdapter());
      connect(/* usesTls= */ false, codec::getPartialInputBytes, codec)
          .writeInbound(
              Http2CodecUtil.connectionPrefaceBuf(),
              createFrame(Http2FrameTypes.SETTINGS, 0, 0, 0),
              createFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 1, 0),
              createFrame(Http2FrameTypes.HEADERS, 0, 3, PAYLOAD_BYTES),
              createFrame(Http2FrameTypes.CONTINUATION, 0, 3, PAYLOAD_BYTES).slice(0, 9000));
      assertThat(codec.connection().numActiveStreams()).isOne();
    }

    assertThat(countOpenChannels()).isBetween(2L, (long) LIMIT_BYTES / (PAYLOAD_BYTES + 9000));
  }

  @Test
  void completeInputIsNotCharged() {
    var decoder = new SocketDecoder();
    EmbeddedChannel socket = connect(/* usesTls= */ false, decoder::getPartialInputBytes, decoder);
    Http2Codec codec = Http2Codec.create(new Http2FrameAdapter());

    socket.writeInbound(createSocketFrame(/* firstByte= */ 0x02));
    assertThat(budget.anonymousInput.usedBytes()).hasValue(PAYLOAD_BYTES);
    socket.writeInbound(createSocketFrame(/* firstByte= */ 0x80));
    connect(/* usesTls= */ false, codec::getPartialInputBytes, codec)
        .writeInbound(
            Http2CodecUtil.connectionPrefaceBuf(),
            createFrame(Http2FrameTypes.SETTINGS, 0, 0, 0),
            createFrame(Http2FrameTypes.HEADERS, 0, 1, 6000),
            createFrame(Http2FrameTypes.CONTINUATION, Http2Flags.END_HEADERS, 1, 3));

    assertThat(budget.anonymousInput.usedBytes()).hasValue(0);
    assertThat(countOpenChannels()).isEqualTo(2);
  }

  @Test
  void anonymousFloodClosesNoAuthorizedConnection() {
    EmbeddedChannel upload = startUpload();

    for (int count = 0; count < CONNECTION_COUNT; count++) {
      connect(/* usesTls= */ true, () -> 0).writeInbound(createRecord());
    }

    assertThat(upload.isOpen()).isTrue();
  }

  @Test
  void uploadThatProgressesOutlastsStalledOnes() {
    EmbeddedChannel upload = startUpload();

    for (int count = 0; count < CONNECTION_COUNT; count++) {
      startUpload();
      upload.writeInbound(Unpooled.wrappedBuffer(new byte[1000]));
    }

    assertThat(upload.isOpen()).isTrue();
    assertThat(countOpenChannels()).isEqualTo(2 * LIMIT_BYTES / PAYLOAD_BYTES);
  }

  private EmbeddedChannel startUpload() {
    EmbeddedChannel channel = connect(/* usesTls= */ false, () -> PAYLOAD_BYTES);
    PartialInputMeter.markAuthorized(channel);
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    return channel;
  }

  private EmbeddedChannel connect(
      boolean usesTls, IntSupplier decoderBytes, ChannelHandler... decoders) {
    var channel =
        new EmbeddedChannel(
            new PartialInputMeter(anonymousInput, authorizedInput, usesTls, decoderBytes));
    channel.pipeline().addLast(decoders);
    channels.add(channel);
    return channel;
  }

  private long countOpenChannels() {
    return channels.stream().filter(EmbeddedChannel::isOpen).count();
  }

  private static ByteBuf createRecord() {
    return Unpooled.buffer()
        .writeMedium(0x160301)
        .writeShort(PAYLOAD_BYTES)
        .writeZero(PAYLOAD_BYTES);
  }

  /** The payload, as a header block, sets the size of the compression table to 0 repeatedly. */
  private static ByteBuf createFrame(byte type, int flags, int streamId, int payloadBytes) {
    ByteBuf frame =
        Unpooled.buffer()
            .writeMedium(payloadBytes)
            .writeByte(type)
            .writeByte(flags)
            .writeInt(streamId);
    return frame.writeBytes(" ".repeat(payloadBytes).getBytes(US_ASCII));
  }

  private static ByteBuf createSocketFrame(int firstByte) {
    ByteBuf header = Unpooled.buffer().writeByte(firstByte).writeByte(0xfe);
    return header.writeShort(PAYLOAD_BYTES).writeInt(/* value= */ 0).writeZero(PAYLOAD_BYTES);
  }
}
