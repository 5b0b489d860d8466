package io.gemlog.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicaRole;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.witness.SegmentCallback;
import io.gemlog.storage.ShardStorage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server of a fenced shard, for one version of the configuration. The servers exchange their
 * inventories, and the one with the highest replica extends it from the witnesses' segments and
 * reopens the shard. Copying never discards a committed record, so it is safe if several servers
 * take themselves for the highest. See journal/fenced-recovery.md.
 */
public final class Recovering implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovering.class);

  /** The first report waits this long for targets that are still starting. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final ShardConfiguration configuration;
  private final InventoryExchange exchange;
  private final SegmentFetcher fetcher;
  private SegmentFetcher.PageReader segmentReader = this::readSegmentPage;

  /** When two tails were last not available, or the start. */
  private long twoBoundsSinceNanos;

  private long nextReportNanos;

  /** The result of this server's merge, which it proposes once that is durable. */
  private @Nullable RecoveryPoint salvage;

  /** True while a merge that has read every segment stores its unconfirmed records. */
  private boolean finishingMerge;

  private @Nullable ReplicaRebuild rebuild;
  private boolean closed;

  public Recovering(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.configuration = replica.getConfiguration();
    this.exchange = new InventoryExchange(context, replica);
    this.fetcher =
        new SegmentFetcher(
            (source, after, callback) -> segmentReader.readPage(source, after, callback));
    this.twoBoundsSinceNanos = context.loop().getNanoTime();
    this.nextReportNanos = twoBoundsSinceNanos + REPORT_INTERVAL_NANOS;
    context.storage().sync(this::onFenceStored);
  }

  private void onFenceStored() {
    if (!closed) {
      exchange.markFenceStored();
      evaluateMembership();
    }
  }

  private void readSegmentPage(
      SegmentFetcher.Source source, long afterSequence, SegmentCallback callback) {
    context
        .transfers()
        .runWhenSpaceIsFree(
            () -> {
              Peer peer = context.peers().findPeer(source.holder());
              if (peer != null) {
                context
                    .transfers()
                    .fetchRecords(
                        peer, replica.getShard(), source.range(), afterSequence, callback);
              } else if (source.holder().equals(context.self())) {
                context
                    .segments()
                    .readRecords(replica.getShard(), source.range(), afterSequence, callback);
              } else {
                callback.onUnavailable(source.holder() + " has stopped");
              }
            });
  }

  /** Returns the id of a running server that keeps failing to supply a segment, or null. */
  public @Nullable Integer findStalledSource() {
    return fetcher.getDamagedServerIds().stream().findFirst().orElse(null);
  }

  @Override
  public boolean hasTickWork() {
    return true;
  }

  @Override
  public void evaluateMembership() {
    exchange.sendIfDue();
    if (fetcher.isFetching()
        || finishingMerge
        || rebuild != null
        || replica.getUndecidedProposal() != null) {
      return;
    }
    if (salvage != null) {
      reopenOnceDurable(salvage, "salvage");
      return;
    }
    CompletenessProof proof =
        new CompletenessProof(configuration, context.view(), exchange.getInventories());
    if (!proof.hasTwoBounds()) {
      twoBoundsSinceNanos = context.loop().getNanoTime();
    }
    if (selectRecoveringServer(proof.inventories()) != context.self().serverId()) {
      return;
    }
    if (!configuration.hasFenceState(Fence.State.SALVAGING)) {
      for (int serverId : fetcher.getDamagedServerIds()) {
        proof = proof.omitSegmentsIfRedundant(serverId);
      }
      recoverShard(proof);
    } else if (hasAllResponses(proof)) {
      salvageShard(proof);
    }
  }

  /** Breaks ties in the order of the members and then the targets, which keeps primaries spread. */
  private int selectRecoveringServer(Map<Integer, Inventory> inventories) {
    List<Integer> preferred =
        Stream.concat(
                configuration.members().stream().map(Member::serverId),
                configuration.targets().stream())
            .toList()
            .reversed();
    return Collections.max(
            inventories.entrySet(),
            Map.Entry.<Integer, Inventory>comparingByValue(
                    Comparator.comparing(Inventory::usable).thenComparing(Inventory::tail))
                .thenComparingInt(entry -> preferred.lastIndexOf(entry.getKey())))
        .getKey();
  }

  private void recoverShard(CompletenessProof proof) {
    long waitedNanos = context.loop().getNanoTime() - twoBoundsSinceNanos;
    // After a forced recovery, a later configuration may have committed without any given member.
    boolean isLatestConfiguration = requireNonNull(configuration.fence()).floorExact();
    if (isLatestConfiguration ? !proof.hasAwaitedResponder() : !hasAllResponses(proof)) {
      return;
    }
    boolean confirmed = configuration.hasFenceState(Fence.State.CONFIRMED);
    boolean proven =
        proof.isCertain()
            || proof.isBestPossible()
            || (proof.hasTwoBounds() && waitedNanos >= context.settings().coldRecoveryWaitNanos())
            || (proof.isPlausible() && confirmed);
    if (!isLatestConfiguration && proof.getRequiredTail().equals(Position.ZERO)) {
      reportIfIncomplete(
          proof, "none of its servers has a replica: it may have moved before the forced recovery");
    } else if (!(proven || proof.isPlausible()) || !replica.isUsable()) {
      reportIfIncomplete(proof, "every disk that could have acknowledged some records is lost");
    } else if (proof.getRequiredTail().isAfter(storage.getLastPosition())) {
      if (!tryExtendReplica(proof)) {
        reportIfIncomplete(proof, "no disk has the record after " + storage.getLastPosition());
      }
    } else if (configuration.mayBeSuperseded() && !confirmed) {
      reportToOperator(
          proof, Proposal.Kind.UNCONFIRMED, "the controllers may lack a later configuration");
    } else if (proof.hasLostFloor() && !confirmed) {
      reportToOperator(
          proof,
          Proposal.Kind.UNCONFIRMED,
          "the only member's disk is lost, and the log of the rebooted controllers may lack its floor");
    } else if (proven) {
      boolean leavesNothingOut =
          (isLatestConfiguration && proof.isCertain())
              || (proof.hasAllDisks() && findStalledSource() == null);
      reopenOnceDurable(
          leavesNothingOut ? null : createPoint(storage.getLastPosition(), null),
          "recovery from serverIds=" + proof.inventories().keySet());
    } else {
      reportToOperator(
          proof,
          Proposal.Kind.UNCONFIRMED,
          "only one disk of some records is left, and its machine has rebooted");
    }
  }

  /** Starts to copy a segment that continues this replica, or returns false if there is none. */
  private boolean tryExtendReplica(CompletenessProof proof) {
    List<SegmentFetcher.Source> sources =
        findHigherSegments(proof)
            .filter(source -> storage.reachesPosition(source.range().start()))
            .toList();
    if (sources.isEmpty()) {
      return false;
    }
    if (sources.stream()
        .allMatch(source -> fetcher.getDamagedServerIds().contains(source.holder().serverId()))) {
      reportIfIncomplete(
          proof, "every copy of the record after " + storage.getLastPosition() + " is corrupt");
    }
    // A random one, so that a damaged segment does not keep an intact one from being tried.
    SegmentFetcher.Source source = sources.get(context.loop().getRandom().nextInt(sources.size()));
    LOGGER.debug("Extending shard={} from {}", replica.getShard(), source);
    storage.commitThrough(source.range().start().sequence());
    fetcher.fetchSegment(
        source,
        storage.getCommitSequence(),
        storage::tryPrepareCommit,
        record -> {
          storage.storeRecord(record);
          storage.commitThrough(Math.min(record.sequence(), source.range().commit().sequence()));
        },
        this::evaluateMembership);
    return true;
  }

  private Stream<SegmentFetcher.Source> findHigherSegments(CompletenessProof proof) {
    return proof.inventories().entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().segments().stream()
                    .map(
                        range ->
                            new SegmentFetcher.Source(
                                context.view().getServer(entry.getKey()).toMember(), range)))
        .filter(source -> source.range().tail().isAfter(storage.getLastPosition()))
        .filter(source -> source.range().tail().sequence() > storage.getCommitSequence());
  }

  /** A target that is no holder may have survivors too, so it is awaited while it runs. */
  private boolean hasAllResponses(CompletenessProof proof) {
    return proof.hasAllHolders()
        && configuration.targets().stream()
            .filter(serverId -> !proof.inventories().containsKey(serverId))
            .map(context.peers()::findLatestPeer)
            .allMatch(peer -> peer == null || peer.getStatus() == PeerStatus.FAILED);
  }

  private void reportIfIncomplete(CompletenessProof proof, String reason) {
    reportToOperator(proof, Proposal.Kind.INCOMPLETE, reason);
  }

  private void reportToOperator(CompletenessProof proof, Proposal.Kind kind, String reason) {
    long nowNanos = context.loop().getNanoTime();
    if (hasAllResponses(proof)
        && requireNonNull(configuration.fence()).state().permitsReportOf(kind.getReportedState())
        && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      context.proposals().sendOnce(Proposal.ofFence(configuration, kind, reason));
    }
  }

  private void salvageShard(CompletenessProof proof) {
    Position tail = getGaplessTail();
    List<SegmentFetcher.Source> sources =
        findHigherSegments(proof)
            .sorted(Comparator.comparing(source -> source.range().start()))
            .toList();
    if (findStalledSource() != null) {
      segmentReader = new SurvivingRecords(this::readSegmentPage, sources);
    }
    Seal seal = selectSeal(sources);
    LOGGER.warn(
        "Salvaging shard={} through {} with segmentCount={}",
        replica.getShard(),
        tail,
        sources.size());
    RecordClassifier classifier = new RecordClassifier(proof, storage);
    SalvageMerge merge = new SalvageMerge(storage, seal.position());
    merge.addSuffix(classifier);
    mergeSegments(
        merge,
        classifier,
        sources,
        () -> {
          finishingMerge = true;
          merge.finish(
              seal,
              this::runMergeStep,
              () -> finishSalvage(createPoint(tail, seal.position()), seal, classifier, proof));
        });
  }

  private void runMergeStep(Runnable step) {
    Runnable stepIfOpen =
        () -> {
          if (!closed) {
            step.run();
          }
        };
    context.loop().execute(() -> context.transfers().runWhenSpaceIsFree(stepIfOpen));
  }

  /**
   * Returns a position through which a salvage by this replica certainly has every commit. Segments
   * may follow a gap, and so may the seal of an interrupted attempt, which has the fence's epoch.
   */
  private Position getGaplessTail() {
    Position tail = storage.getLastPosition();
    return tail.epoch() == configuration.epoch() ? Position.ZERO : tail;
  }

  private void finishSalvage(
      RecoveryPoint point, Seal seal, RecordClassifier classifier, CompletenessProof proof) {
    finishingMerge = false;
    salvage = point;
    // Only its own damage makes a running member advise a salvage. Other salvages give up no block.
    if (configuration.getPrimary().equals(context.self())
        && !storage.getDamagedRanges().isEmpty()) {
      long intactSequence =
          storage.getDamagedRanges().stream()
              .mapToLong(damaged -> damaged.range().afterSequence())
              .reduce(point.tail().sequence(), Math::min);
      RecoveryPoint withoutBlocks =
          createPoint(new Position(point.tail().epoch(), intactSequence), point.seal());
      rebuild =
          new ReplicaRebuild(
              context,
              replica,
              proof.inventories(),
              seal,
              classifier,
              () -> finishRebuild(withoutBlocks));
      rebuild.start();
    }
  }

  private void finishRebuild(RecoveryPoint withoutBlocks) {
    rebuild = null;
    if (storage.getDamagedRanges().isEmpty()) {
      salvage = withoutBlocks;
    }
  }

  private Seal selectSeal(List<SegmentFetcher.Source> sources) {
    ShardStorage.Transfer transfer = storage.getTransfer();
    long sequence =
        Math.max(
            storage.getLastSequence(),
            transfer == null ? 0 : transfer.snapshot().position().sequence());
    for (SegmentFetcher.Source source : sources) {
      sequence = Math.max(sequence, source.range().tail().sequence());
    }
    return Seal.createAfter(
        sequence,
        configuration,
        context.self().serverId(),
        context.view().getShardMap().getMaxShardCount());
  }

  private void mergeSegments(
      SalvageMerge merge,
      RecordClassifier classifier,
      List<SegmentFetcher.Source> sources,
      Runnable onMerged) {
    if (sources.isEmpty()) {
      onMerged.run();
      return;
    }
    SegmentRange range = sources.getFirst().range();
    List<SegmentFetcher.Source> higher =
        sources.stream().filter(source -> source.range().tail().isAfter(range.tail())).toList();
    fetcher.fetchSegment(
        sources.getFirst(),
        Math.max(range.start().sequence(), storage.getCommitSequence()),
        merge.beginSegment(range, classifier),
        () -> mergeSegments(merge, classifier, higher, onMerged));
  }

  private RecoveryPoint createPoint(Position tail, @Nullable Position seal) {
    return new RecoveryPoint(configuration.epoch() + 1, tail, seal, /* accepted= */ false);
  }

  private void reopenOnceDurable(@Nullable RecoveryPoint point, String reason) {
    if (exchange.isFenceStored() && storage.getDurableSequence() == storage.getLastSequence()) {
      replica.proposeReopening(point, reason);
    }
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    if (message instanceof Inventory inventory) {
      exchange.onInventory(sender.getMember(), inventory);
      evaluateMembership();
    }
  }

  @Override
  public void onConnected(Peer peer) {
    exchange.onConnected(peer);
  }

  @Override
  public void onDurable() {
    evaluateMembership();
  }

  @Override
  public void close() {
    closed = true;
    fetcher.close();
    if (rebuild != null) {
      rebuild.close();
    }
  }
}
