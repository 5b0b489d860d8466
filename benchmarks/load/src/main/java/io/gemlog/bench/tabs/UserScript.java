package io.gemlog.bench.tabs;

import io.gemlog.bench.workload.EntrySizes;
import io.gemlog.bench.workload.Tabs;
import io.gemlog.bench.workload.Workload;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The actions of one user, in the order of their due times, which depend on the seed alone. Bursts
 * arrive as Poisson processes. One thread at a time uses it.
 */
final class UserScript {
  /** The time from a user's first open to the start of any burst. */
  private static final long FIRST_ACTION_NANOS = Duration.ofSeconds(1).toNanos();

  enum Kind {
    /** Opens the document in a new tab, which replaces the user's previous one. */
    OPEN,
    TYPE,
    DRAG,
    MOVE_CURSOR
  }

  /**
   * One action.
   *
   * @param offsetNanos the due time, from the start of the load
   * @param sizeBytes the size of the entry or the presence state
   */
  record Action(long offsetNanos, Kind kind, int sizeBytes, boolean startsBurst) {}

  private final Tabs shape;
  private final EntrySizes typedSizes;
  private final SplittableRandom random;
  private final long meanEditPeriodNanos;
  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(4, Comparator.comparingLong(Action::offsetNanos));

  /** The user first opens the document within {@code ramp}. A viewer's {@code editRate} is 0. */
  UserScript(Workload workload, double editRate, Duration ramp, long seed) {
    shape = workload.tabs();
    typedSizes = workload.appends().sizes();
    random = new SplittableRandom(seed);
    double meanBurstLength =
        shape.draggingShare() * shape.dragging().meanLength()
            + (1 - shape.draggingShare()) * shape.typing().meanLength();
    meanEditPeriodNanos = (long) Math.min(meanBurstLength / editRate * 1e9, 1e16);
    long openNanos = random.nextLong(ramp.toNanos() + 1);
    addAction(openNanos, Kind.OPEN, true);
    if (editRate > 0) {
      addEditBurst(openNanos + FIRST_ACTION_NANOS);
      addCursorBurst(openNanos + FIRST_ACTION_NANOS);
    }
  }

  /** Returns null if the user does nothing more. */
  @Nullable Action takeAction() {
    Action action = actions.poll();
    if (action != null) {
      long nanos = action.offsetNanos;
      if (action.kind == Kind.OPEN) {
        if (shape.meanLifetime().isPositive()) {
          addAction(nanos + sampleNanos(shape.meanLifetime().toNanos()), Kind.OPEN, true);
        }
      } else {
        continueBurst(action);
        if (action.startsBurst && action.kind == Kind.MOVE_CURSOR) {
          addCursorBurst(nanos);
        } else if (action.startsBurst) {
          addEditBurst(nanos);
        }
      }
    }
    return action;
  }

  private void continueBurst(Action action) {
    Tabs.Burst burst =
        switch (action.kind) {
          case TYPE -> shape.typing();
          case DRAG -> shape.dragging();
          default -> shape.presence().moves();
        };
    if (random.nextDouble(burst.meanLength()) >= 1) {
      addAction(action.offsetNanos + sampleNanos(burst.meanGap().toNanos()), action.kind, false);
    }
  }

  private void addEditBurst(long afterNanos) {
    Kind kind = random.nextDouble() < shape.draggingShare() ? Kind.DRAG : Kind.TYPE;
    addAction(afterNanos + sampleNanos(meanEditPeriodNanos), kind, true);
  }

  private void addCursorBurst(long afterNanos) {
    Duration meanPeriod = shape.presence().meanPeriod();
    if (shape.yjs() && meanPeriod.isPositive()) {
      addAction(afterNanos + sampleNanos(meanPeriod.toNanos()), Kind.MOVE_CURSOR, true);
    }
  }

  private void addAction(long offsetNanos, Kind kind, boolean startsBurst) {
    int sizeBytes =
        switch (kind) {
          case TYPE -> typedSizes.sampleBytes(random);
          case DRAG -> shape.dragBytes();
          case OPEN, MOVE_CURSOR -> shape.presence().bytes();
        };
    actions.add(new Action(offsetNanos, kind, sizeBytes, startsBurst));
  }

  private long sampleNanos(long meanNanos) {
    return (long) (random.nextExponential() * meanNanos);
  }
}
