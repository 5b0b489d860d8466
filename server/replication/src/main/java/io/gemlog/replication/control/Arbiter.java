package io.gemlog.replication.control;

import static java.util.Objects.requireNonNullElse;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RequestVote;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's vote in the configuration log, for which a bare majority of the controllers asks.
 * It stores a term and a log end, but no entries. Owned by the event loop.
 *
 * <p>A state is durable before it is sent.
 */
public final class Arbiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Arbiter.class);
  public static final String FILE_NAME = "arbiter";
  private static final int MAX_APPENDED_BYTES = 16 << 10;

  /** Beyond this, as in a disk stall, requests are ignored. The other arbiters then decide. */
  private static final int MAX_PENDING_RESPONSES = 1024;

  private final FrameFile file;
  private ArbiterState state;

  /** Loads the file, blocking. A missing, corrupt or unreadable file results in a new identity. */
  public Arbiter(NodeContext node) {
    ArbiterId newId =
        new ArbiterId(
            NodeSettings.getPartitionId(node.settings()), node.loop().getRandom().nextLong());
    state =
        requireNonNullElse(
            readLastState(node.disk()), new ArbiterState(newId, 0, LogEnd.NONE, false));
    file = new FrameFile(node.loop(), node.disk(), FILE_NAME);
    file.replaceContents(state::writeTo);
  }

  public void sendState(Consumer<ArbiterState> controller) {
    sendWhenDurable(state, controller);
  }

  public void handleVoteRequest(RequestVote request, Consumer<ArbiterState> candidate) {
    boolean granted =
        request.term() > state.term() && request.logEnd().compareTo(state.logEnd()) >= 0;
    if (granted) {
      writeState(request.term(), state.logEnd());
    }
    sendWhenDurable(
        new ArbiterState(state.sender(), state.term(), state.logEnd(), granted), candidate);
  }

  public void recordLogEnd(LogEnd logEnd, Consumer<ArbiterState> leader) {
    if (logEnd.getGlobalTerm() >= state.term() && logEnd.compareTo(state.logEnd()) > 0) {
      writeState(logEnd.getGlobalTerm(), logEnd);
    }
    sendState(leader);
  }

  private void writeState(long term, LogEnd logEnd) {
    state = new ArbiterState(state.sender(), term, logEnd, false);
    if (file.getAppendedBytes() < MAX_APPENDED_BYTES) {
      file.appendRecord(state::writeTo);
    } else {
      file.replaceContents(state::writeTo);
    }
  }

  private void sendWhenDurable(ArbiterState response, Consumer<ArbiterState> controller) {
    if (file.getWaiterCount() < MAX_PENDING_RESPONSES) {
      file.runWhenDurable(() -> controller.accept(response));
    }
  }

  private static @Nullable ArbiterState readLastState(Disk disk) {
    try {
      ArbiterState last = null;
      for (ByteReader frame : FrameFile.readFrames(disk, FILE_NAME)) {
        while (frame.hasRemaining()) {
          last = ArbiterState.readFrom(frame);
        }
      }
      return last;
    } catch (MalformedDataException | IOException e) {
      LOGGER.error(
          "Cannot read file={}, and continuing as a new arbiter: {}", FILE_NAME, e.getMessage());
      return null;
    }
  }
}
