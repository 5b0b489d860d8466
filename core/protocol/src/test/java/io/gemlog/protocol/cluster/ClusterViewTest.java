package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClusterViewTest {
  private static final int SHARD_COUNT = 300;
  private static final Address ADDRESS = new Address("localhost", 7400);

  /** Returns the delta to {@code index} that changes {@code shards} and one server. */
  private static ClusterDelta createDelta(int index, IntStream shards) {
    ServerInfo server =
        new ServerInfo(1 + index % 3, new ServerLocation(ADDRESS, "", ""), index, 0, true, 1);
    List<Member> members = List.of(server.toMember());
    return new ClusterDelta(
        index - 1,
        index,
        ClusterMetadata.NONE,
        SHARD_COUNT,
        List.of(ADDRESS),
        List.of(server),
        shards
            .mapToObj(
                shard ->
                    new ShardConfiguration(
                        shard, index, 1, members, List.of(), RecoveryHistory.EMPTY))
            .toList());
  }

  private static ClusterView createBootstrappedView() {
    ClusterView view = new ClusterView();
    view.applyDelta(createDelta(1, IntStream.range(0, SHARD_COUNT)));
    return view;
  }

  @Test
  void ignoresAStaleDeltaAndOneThatLeavesAGap() {
    ClusterView view = createBootstrappedView();
    assertThat(view.applyDelta(createDelta(3, IntStream.of(0)))).isFalse();
    assertThat(view.applyDelta(createDelta(2, IntStream.of(5)))).isTrue();
    assertThat(view.applyDelta(createDelta(1, IntStream.of(5)))).isFalse();
    assertThat(view.getIndex()).isEqualTo(2);
    assertThat(view.getDeltaAfter(1)).isEqualTo(createDelta(2, IntStream.of(5)));
  }

  @Test
  void aViewThatLearnsFromAnyOtherEqualsTheSourceAtItsIndex() {
    Random random = new Random(1);
    ClusterView source = createBootstrappedView();
    ClusterDelta[] snapshots = new ClusterDelta[200];
    snapshots[0] = new ClusterView().getDeltaAfter(0);
    snapshots[1] = source.getDeltaAfter(0);
    List<ClusterView> views =
        Stream.concat(Stream.of(source), Stream.generate(ClusterView::new).limit(4)).toList();
    for (int index = 2; index < snapshots.length; index++) {
      source.applyDelta(createDelta(index, IntStream.of(random.nextInt(SHARD_COUNT))));
      snapshots[index] = source.getDeltaAfter(0);
      ClusterView sender = views.get(random.nextInt(views.size()));
      ClusterView receiver = views.get(random.nextInt(views.size()));
      receiver.applyDelta(sender.getDeltaAfter(receiver.getIndex()));
      assertThat(receiver.getIndex()).isGreaterThanOrEqualTo(sender.getIndex());
      assertThat(receiver.getDeltaAfter(0)).isEqualTo(snapshots[(int) receiver.getIndex()]);
    }
  }

  @Test
  void splitsReachAViewThroughAnyOther() {
    Random random = new Random(1);
    ClusterView source = createBootstrappedView();
    ClusterDelta[] snapshots = new ClusterDelta[200];
    snapshots[0] = new ClusterView().getDeltaAfter(0);
    snapshots[1] = source.getDeltaAfter(0);
    List<ClusterView> views =
        Stream.concat(Stream.of(source), Stream.generate(ClusterView::new).limit(4)).toList();
    for (int index = 2; index < snapshots.length; index++) {
      int child = source.getShardCount();
      int parent = random.nextInt(child);
      ClusterDelta change = createDelta(index, IntStream.of(parent, child));
      source.applyDelta(
          new ClusterDelta(
              index - 1,
              index,
              change.metadata(),
              child + 1,
              change.controllers(),
              change.servers(),
              change.shards(),
              List.of(parent),
              List.of()));
      snapshots[index] = source.getDeltaAfter(0);
      ClusterView receiver = views.get(random.nextInt(views.size()));
      ClusterView sender = views.get(random.nextInt(views.size()));
      receiver.applyDelta(sender.getDeltaAfter(random.nextLong(receiver.getIndex() + 1)));

      assertThat(receiver.getDeltaAfter(0)).isEqualTo(snapshots[(int) receiver.getIndex()]);
      assertThat(source.getDeltaAfter(index - 1).splitParents()).containsExactly(parent);
    }
  }
}
