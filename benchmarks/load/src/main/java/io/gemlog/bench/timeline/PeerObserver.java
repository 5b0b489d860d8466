package io.gemlog.bench.timeline;

import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ConfirmationRequest;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.PeerMessage.Replicate;

/**
 * Measures the two signals on which a fast failure detector could act: the silence of one peer
 * after a request, and the delay of its acknowledgment of one record at a time. Owned by the loop.
 */
final class PeerObserver {
  final int peerId;
  private final OverdueTimer silence;
  private final OverdueTimer acknowledgmentDelay;
  private int timedShard;
  private long timedSequence;

  PeerObserver(TraceFile trace, int peerId) {
    this.peerId = peerId;
    silence = new OverdueTimer(trace, EventType.SILENCE, peerId);
    acknowledgmentDelay = new OverdueTimer(trace, EventType.ACKNOWLEDGMENT_DELAY, peerId);
  }

  void onSent(Message message) {
    if (message instanceof Replicate replicate) {
      silence.tryStart();
      if (acknowledgmentDelay.tryStart()) {
        timedShard = replicate.shard();
        timedSequence = replicate.record().sequence();
      }
    } else if (message instanceof ConfirmationRequest
        || (message instanceof LatencyProbe probe && !probe.reply())) {
      silence.tryStart();
    }
  }

  void onReceived(Message message) {
    silence.stop();
    if (message instanceof Acknowledge acknowledge
        && acknowledge.shard() == timedShard
        && acknowledge.durableSequence() >= timedSequence) {
      acknowledgmentDelay.stop();
    }
  }

  /** The stream of the timed record may have ended. */
  void onReconfigured(int shard) {
    if (shard == timedShard) {
      acknowledgmentDelay.stop();
    }
  }

  void onTick(long nowNanos, long stallNanos) {
    silence.onTick(nowNanos, stallNanos);
    acknowledgmentDelay.onTick(nowNanos, stallNanos);
  }
}
