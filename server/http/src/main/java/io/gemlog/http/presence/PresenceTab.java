package io.gemlog.http.presence;

import static java.util.Objects.requireNonNullElse;

import io.gemlog.client.Presence;
import io.gemlog.http.presence.PresenceChunks.EncodedFrame;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.PresenceBroadcast;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One open presence request. The tab acknowledges the frames that it has processed, so that a slow
 * one gets later values instead of a backlog, which would also delay its edits. Owned by the loop.
 */
final class PresenceTab
    implements PresenceBroadcast.Watcher<EncodedFrame>, Presence.DelegateListener {
  private static final int WINDOW_BYTES = 48 << 10;

  private final SharedRoom room;
  private final Exchange exchange;
  private final Presence.Delegate delegate;
  private final Runnable sentHandler = this::handleSent;
  private int creditBytes = WINDOW_BYTES;
  private boolean sending;
  private @Nullable String unsentRefusal;
  private boolean ended;

  /** The response of {@code exchange} must have started. */
  PresenceTab(
      SharedRoom room, Exchange exchange, long secret, long epoch, byte @Nullable [] value) {
    this.room = room;
    this.exchange = exchange;
    String subject = requireNonNullElse(exchange.getAuthorization().findSubject(), "");
    this.delegate = room.presence.addDelegate(subject, secret, epoch, value, this);
  }

  /** Returns the value in {@code chunk}, which sets or clears it, or throws {@link HttpError}. */
  static byte @Nullable [] parseValue(byte[] chunk) {
    if (chunk.length == 1 && chunk[0] == PresenceChunks.CLEAR_VALUE) {
      return null;
    }
    if (chunk.length == 0 || chunk[0] != PresenceChunks.SET_VALUE) {
      throw HttpError.ofInvalid(
          "a chunk of bytes=" + chunk.length + " neither sets nor clears a presence value");
    }
    if (chunk.length - 1 > PresenceState.MAX_VALUE_BYTES) {
      throw HttpError.ofTooLarge(
          "presence value bytes", chunk.length - 1, PresenceState.MAX_VALUE_BYTES);
    }
    return Arrays.copyOfRange(chunk, 1, chunk.length);
  }

  void start() {
    exchange.setDisconnectHandler(this::leaveRoom);
    exchange.setDrainHandler(this::endResponse);
    exchange.setChunkHandler(this::handleChunk);
    sendChunk(PresenceChunks.encodeJoined(delegate.getConnectionId()));
  }

  private void handleChunk(byte[] chunk) {
    if (hasInvalidToken()) {
      endResponse();
      return;
    }
    if (chunk.length == 1 + Integer.BYTES && chunk[0] == PresenceChunks.ACKNOWLEDGE) {
      long bytes = Integer.toUnsignedLong(ByteBuffer.wrap(chunk).getInt(1));
      creditBytes = (int) Math.min(WINDOW_BYTES, creditBytes + bytes);
      room.broadcast.resumeWatcher(this);
      return;
    }
    try {
      delegate.setValue(parseValue(chunk));
    } catch (HttpError error) {
      onRefusal(String.valueOf(error.getMessage()));
    }
  }

  @Override
  public boolean acceptsFrame() {
    return creditBytes > 0 && !sending;
  }

  @Override
  public void sendFrame(EncodedFrame frame) {
    if (hasInvalidToken()) {
      endResponse();
    } else if (!frame.isEchoOf(delegate.getConnectionId())) {
      creditBytes -= frame.sizeBytes();
      sendChunk(frame.content());
    }
  }

  private void sendChunk(Content content) {
    sending = true;
    exchange.runGuarded(() -> exchange.sendChunk(content, sentHandler));
  }

  private void handleSent() {
    sending = false;
    String refusal = unsentRefusal;
    unsentRefusal = null;
    if (refusal != null) {
      onRefusal(refusal);
    }
    room.broadcast.resumeWatcher(this);
  }

  @Override
  public void onRefusal(String message) {
    if (sending) {
      unsentRefusal = message;
    } else if (!ended) {
      sendChunk(PresenceChunks.encodeRefusal(message));
    }
  }

  @Override
  public void onSuperseded() {
    endResponse();
  }

  boolean hasInvalidToken() {
    return exchange.getAuthorization().mustEndLiveRead();
  }

  /** The tab repeats its request, and its state lingers meanwhile. */
  void endResponse() {
    if (!ended) {
      leaveRoom();
      exchange.endStreaming();
    }
  }

  private void leaveRoom() {
    if (!ended) {
      ended = true;
      delegate.detach();
      room.removeTab(this);
    }
  }
}
