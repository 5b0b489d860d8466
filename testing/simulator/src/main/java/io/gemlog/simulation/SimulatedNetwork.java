package io.gemlog.simulation;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage.Hello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The links between all machines, and the faults on them. Every link has one direction. */
public final class SimulatedNetwork {
  /** Sees every message and datagram as it is sent, whether or not it arrives. */
  @FunctionalInterface
  public interface MessageObserver {
    void onSend(SimulatedMachine source, SimulatedMachine target, Message message);

    /** Also sees each message of a connection whose ends have both sent their {@link Hello}. */
    default void onSessionSend(Hello sender, Hello receiver, Message message) {}
  }

  /** Selects messages and datagrams that are lost, for a scripted fault schedule. */
  @FunctionalInterface
  public interface MessageFilter {
    boolean isDropped(SimulatedMachine source, SimulatedMachine target, Message message);
  }

  private static final Delay RETRANSMISSION_DELAY = Delay.ofMillis(0, 200);

  private static final long RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class Link {
    boolean cut;
    long extraDelayNanos;
    long stalledUntilNanos;
    double lossProbability;
    boolean refusing;
    int maxPacketBytes = Integer.MAX_VALUE;
  }

  /** The bandwidth that all links from one machine, or to one, share. */
  private static final class Uplink {
    final long bytesPerSecond;
    long idleNanos;

    Uplink(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<List<Link>> links = new ArrayList<>();
  private final List<MessageObserver> observers = new ArrayList<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
  private final List<Runnable> blockedDeliveries = new ArrayList<>();
  private final Map<SimulatedMachine, Uplink> uplinks = new HashMap<>();
  private final Map<SimulatedMachine, Uplink> downlinks = new HashMap<>();
  private MessageFilter filter = (_, _, _) -> false;
  private Delay delay = Delay.ofMicros(50, 250);
  private int socketBufferBytes = 256 << 10;
  private double lossProbability;
  private double duplicationProbability;

  SimulatedNetwork(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  public void removeObserver(MessageObserver observer) {
    observers.remove(observer);
  }

  public void addObserver(MessageObserver observer) {
    observers.add(observer);
  }

  /** Replaces the filter. Observers still see the messages that it drops. */
  public void setFilter(MessageFilter newFilter) {
    filter = newFilter;
  }

  /** Sets the one-way delay of all links. Its spread reorders datagrams. */
  public void setDelay(Delay newDelay) {
    delay = newDelay;
  }

  /** Adds {@code extraDelay} to the delay of one link. */
  public void setExtraDelay(SimulatedMachine source, SimulatedMachine target, Duration extraDelay) {
    getLink(source, target).extraDelayNanos = extraDelay.toNanos();
  }

  /**
   * Makes one link lose datagrams, and frames, which then arrive a retransmission timeout later.
   */
  public void setPacketLoss(SimulatedMachine source, SimulatedMachine target, double probability) {
    getLink(source, target).lossProbability = probability;
  }

  /** Makes each larger frame on one link block its connection for good, as a wrong MTU does. */
  public void limitPacketSize(SimulatedMachine source, SimulatedMachine target, int maxBytes) {
    getLink(source, target).maxPacketBytes = maxBytes;
  }

  /** Limits the stream data that {@code source} sends on all links together. */
  public void limitBandwidth(SimulatedMachine source, long bytesPerSecond) {
    uplinks.put(source, new Uplink(bytesPerSecond));
  }

  /** Limits the stream data that {@code target} receives from all sources without a limit. */
  public void limitInboundBandwidth(SimulatedMachine target, long bytesPerSecond) {
    downlinks.put(target, new Uplink(bytesPerSecond));
  }

  /** Returns how much of a frame has passed the inbound limit of {@code target}, if it has one. */
  long estimateArrivedBytes(SimulatedMachine target, int sizeBytes, long arrivalNanos) {
    Uplink downlink = downlinks.get(target);
    double remainingSeconds = (arrivalNanos - simulation.getNowNanos()) / 1e9;
    return downlink == null
        ? 0
        : Math.clamp(sizeBytes - (long) (remainingSeconds * downlink.bytesPerSecond), 0, sizeBytes);
  }

  public void removeBandwidthLimit(SimulatedMachine source) {
    uplinks.remove(source);
  }

  /** Sets how many unread bytes a connection accepts before it reports queued bytes. */
  public void setSocketBufferBytes(int bytes) {
    socketBufferBytes = bytes;
  }

  /** Sets the probabilities that a datagram is lost, and that it is delivered again later. */
  public void setDatagramFaults(double newLossProbability, double newDuplicationProbability) {
    lossProbability = newLossProbability;
    duplicationProbability = newDuplicationProbability;
  }

  /** Silently drops datagrams from {@code source} to {@code target}, and holds stream data. */
  public void cutLink(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).cut = true;
  }

  /** Refuses new connections from {@code source} to {@code target}, as a firewall does. */
  public void refuseConnections(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).refusing = true;
  }

  boolean isRefusing(SimulatedMachine source, SimulatedMachine target) {
    return getLink(source, target).refusing;
  }

  public void healLink(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).cut = false;
    retransmitBlockedFrames();
  }

  /** Cuts both directions between {@code side} and every other machine. */
  public void partition(List<SimulatedMachine> side) {
    for (SimulatedMachine outside : simulation.getMachines()) {
      if (!side.contains(outside)) {
        for (SimulatedMachine inside : side) {
          cutLink(inside, outside);
          cutLink(outside, inside);
        }
      }
    }
  }

  /** Ends every cut, refusal, stall, extra delay, packet loss, and limit of size or bandwidth. */
  public void healAllLinks() {
    links.clear();
    uplinks.clear();
    downlinks.clear();
    retransmitBlockedFrames();
  }

  /** Delays the stream data sent on one link until {@code duration} has passed, not datagrams. */
  public void stallStreams(SimulatedMachine source, SimulatedMachine target, Duration duration) {
    getLink(source, target).stalledUntilNanos = simulation.getNowNanos() + duration.toNanos();
  }

  /** Resets every connection between two machines. Each direction may lose a suffix. */
  public void resetConnections(SimulatedMachine first, SimulatedMachine second) {
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.isBetween(first, second) || connection.isBetween(second, first)) {
        connection.reset();
      }
    }
  }

  RandomGenerator getRandom() {
    return random;
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  Set<SimulatedConnection> getOpenConnections() {
    return openConnections;
  }

  boolean isReachable(SimulatedMachine source, SimulatedMachine target) {
    return target.isPowered() && !getLink(source, target).cut;
  }

  boolean isDropped(SimulatedMachine source, SimulatedMachine target, Message message) {
    return filter.isDropped(source, target, message);
  }

  void notifySessionObservers(Hello sender, Hello receiver, Message message) {
    for (MessageObserver observer : observers) {
      observer.onSessionSend(sender, receiver, message);
    }
  }

  void notifyObservers(SimulatedMachine source, SimulatedMachine target, Message message) {
    for (MessageObserver observer : observers) {
      observer.onSend(source, target, message);
    }
  }

  long drawFrameArrivalNanos(SimulatedMachine source, SimulatedMachine target, int sizeBytes) {
    Link link = getLink(source, target);
    long sentNanos = simulation.getNowNanos();
    if (sizeBytes > link.maxPacketBytes) {
      return sentNanos + TimeUnit.DAYS.toNanos(1);
    }
    Uplink uplink = uplinks.getOrDefault(source, downlinks.get(target));
    if (uplink != null) {
      sentNanos =
          Math.max(sentNanos, uplink.idleNanos)
              + TimeUnit.SECONDS.toNanos(sizeBytes) / uplink.bytesPerSecond;
      uplink.idleNanos = sentNanos;
    }
    while (drawLoss(link)) {
      sentNanos += RETRANSMISSION_TIMEOUT_NANOS;
    }
    return Math.max(sentNanos, link.stalledUntilNanos) + drawDelayNanos(link);
  }

  private boolean drawLoss(Link link) {
    return link.lossProbability > 0 && random.nextDouble() < link.lossProbability;
  }

  /** Runs {@code delivery} again after the next link heals or machine starts. */
  void addBlockedDelivery(Runnable delivery) {
    blockedDeliveries.add(delivery);
  }

  void retransmitBlockedFrames() {
    for (Runnable delivery : blockedDeliveries) {
      simulation.schedule(RETRANSMISSION_DELAY.drawNanos(random), delivery);
    }
    blockedDeliveries.clear();
  }

  void sendDatagram(SimulatedMachine source, SimulatedMachine target, int port, byte[] bytes) {
    if (!isReachable(source, target)
        || random.nextDouble() < lossProbability
        || drawLoss(getLink(source, target))) {
      return;
    }
    Runnable delivery =
        () -> {
          if (target.isRunning()) {
            target
                .getProcess()
                .getSockets()
                .receiveDatagram(port, MessageCodec.readMessage(new ByteReader(bytes)));
          }
        };
    long delayNanos = drawDelayNanos(getLink(source, target));
    simulation.schedule(delayNanos, delivery);
    if (random.nextDouble() < duplicationProbability) {
      simulation.schedule(delayNanos + RETRANSMISSION_DELAY.drawNanos(random), delivery);
    }
  }

  private long drawDelayNanos(Link link) {
    return delay.drawNanos(random) + link.extraDelayNanos;
  }

  private Link getLink(SimulatedMachine source, SimulatedMachine target) {
    while (links.size() <= source.getIndex()) {
      links.add(new ArrayList<>());
    }
    List<Link> outgoingLinks = links.get(source.getIndex());
    while (outgoingLinks.size() <= target.getIndex()) {
      outgoingLinks.add(new Link());
    }
    return outgoingLinks.get(target.getIndex());
  }
}
