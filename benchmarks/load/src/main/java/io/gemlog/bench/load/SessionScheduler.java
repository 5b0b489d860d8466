package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.load.EditingSession.Role;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Sessions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The open loop of the editing sessions: no due time depends on an answer. Each user has a fixed
 * client, and runs one session after another. The thread that runs it owns it meanwhile.
 */
final class SessionScheduler implements Runnable {
  private static final long MAX_PARK_NANOS = 5_000_000;
  private static final Duration CLEANUP_PERIOD = Duration.ofSeconds(1);

  private record Event(long dueNanos, LongConsumer action) {}

  private final LoadContext context;
  private final Sessions shape;
  private final DocumentPopulation documents;
  private final RandomGenerator random;
  private final int editorCount;
  private final EditingSession[] sessionsByUser;
  private final List<EditingSession> unfinishedSessions = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));
  private volatile boolean stopped;

  SessionScheduler(LoadContext context, DocumentPopulation documents, RandomGenerator random) {
    this.context = context;
    this.documents = documents;
    this.random = random;
    shape = context.workload().sessions();
    editorCount = (int) Math.round(shape.editors() * documents.getShare());
    int viewerCount = (int) Math.round(shape.viewers() * documents.getShare());
    sessionsByUser = new EditingSession[editorCount + viewerCount];
  }

  /** Prepares the next {@link #run}, in which the users arrive during {@code ramp}. */
  void scheduleArrivals(Duration ramp) {
    stopped = false;
    events.clear();
    unfinishedSessions.forEach(EditingSession::leaveDocument);
    long startNanos = System.nanoTime();
    for (int index = 0; index < sessionsByUser.length; index++) {
      int userIndex = index;
      scheduleEvent(
          startNanos + random.nextLong(ramp.toNanos() + 1),
          dueNanos -> replaceSession(userIndex, dueNanos));
    }
    long rampEndNanos = startNanos + ramp.toNanos();
    scheduleRepeatedly(rampEndNanos, shape.flashPeriod(), this::startFlashJoin);
    scheduleRepeatedly(rampEndNanos, shape.flushPeriod(), this::flushOfflineEdits);
    scheduleRepeatedly(rampEndNanos, shape.restartPeriod(), this::restartClient);
    scheduleRepeatedly(
        startNanos, CLEANUP_PERIOD, _ -> unfinishedSessions.removeIf(EditingSession::isFinished));
  }

  @Override
  public void run() {
    while (!stopped) {
      long remainingNanos = events.element().dueNanos - System.nanoTime();
      if (remainingNanos > 0) {
        LockSupport.parkNanos(Math.min(remainingNanos, MAX_PARK_NANOS));
      } else {
        Event event = events.remove();
        context.metrics().recordLatency(Latency.PACER_LAG, event.dueNanos);
        event.action.accept(event.dueNanos);
      }
    }
  }

  void stop() {
    stopped = true;
  }

  long countOutstanding() {
    return unfinishedSessions.stream().mapToLong(EditingSession::countOutstanding).sum();
  }

  Stream<LiveSubscriber> streamSubscribers() {
    return unfinishedSessions.stream().flatMap(EditingSession::streamSubscriber);
  }

  @SuppressWarnings("ReferenceEquality") // A restart may have replaced the session already.
  private void replaceSession(int userIndex, long dueNanos) {
    EditingSession session =
        startSession(documents.selectDocument(random), userIndex, selectRole(userIndex), dueNanos);
    sessionsByUser[userIndex] = session;
    if (userIndex < editorCount) {
      scheduleEdit(session, dueNanos + sampleNanos(shape.meanPause()));
    }
    scheduleEvent(
        dueNanos + sampleNanos(shape.meanDuration()),
        endNanos -> {
          if (sessionsByUser[userIndex] == session) {
            session.leaveDocument();
            replaceSession(userIndex, endNanos);
          }
        });
  }

  private Role selectRole(int userIndex) {
    if (userIndex < editorCount) {
      return random.nextDouble() < shape.conditionalShare() ? Role.CONDITIONAL_EDITOR : Role.EDITOR;
    }
    return random.nextDouble() < shape.stalledShare() ? Role.STALLED_VIEWER : Role.VIEWER;
  }

  private EditingSession startSession(
      CheckedLog document, int userIndex, Role role, long dueNanos) {
    EditingSession session = new EditingSession(context, document, getClientIndex(userIndex), role);
    unfinishedSessions.add(session);
    session.openDocument(dueNanos);
    return session;
  }

  /** The clients of the sessions follow those of the workload's other traffic. */
  private int getClientIndex(int userIndex) {
    return context.getClientCount() + userIndex % shape.clients();
  }

  private void scheduleEdit(EditingSession session, long dueNanos) {
    scheduleEvent(
        dueNanos,
        _ -> {
          if (!session.hasLeft()) {
            addEdit(session, dueNanos);
            boolean inBurst = random.nextDouble(shape.burstLength()) >= 1;
            Duration meanGap = inBurst ? shape.meanBurstGap() : shape.meanPause();
            scheduleEdit(session, dueNanos + sampleNanos(meanGap));
          }
        });
  }

  private void addEdit(EditingSession session, long dueNanos) {
    session.addEdit(dueNanos, context.workload().appends().sizes().sampleBytes(random));
  }

  /** Additional viewers open one document at the same instant, and stay for half a period. */
  private void startFlashJoin(long dueNanos) {
    CheckedLog document = documents.selectDocument(random);
    for (int number = 1; number <= shape.flashViewers(); number++) {
      int userIndex = sessionsByUser.length + number;
      EditingSession session = startSession(document, userIndex, selectRole(userIndex), dueNanos);
      scheduleEvent(dueNanos + shape.flashPeriod().toNanos() / 2, _ -> session.leaveDocument());
    }
  }

  private void flushOfflineEdits(long dueNanos) {
    EditingSession session =
        startSession(
            documents.selectDocument(random), sessionsByUser.length, Role.OFFLINE_EDITOR, dueNanos);
    for (int index = 0; index < shape.flushEdits(); index++) {
      addEdit(session, dueNanos);
    }
    session.leaveDocument();
  }

  /** Aborts the sessions of a random client, whose users all start new ones at once. */
  private void restartClient(long dueNanos) {
    int firstUserIndex = random.nextInt(shape.clients());
    int clientIndex = getClientIndex(firstUserIndex);
    unfinishedSessions.stream()
        .filter(session -> session.getClientIndex() == clientIndex)
        .forEach(EditingSession::abortRequests);
    context.getFullDriver().restartClient(clientIndex);
    for (int index = firstUserIndex; index < sessionsByUser.length; index += shape.clients()) {
      replaceSession(index, dueNanos);
    }
  }

  /** Runs {@code action} after each {@code period}, or never if that is zero. */
  private void scheduleRepeatedly(long startNanos, Duration period, LongConsumer action) {
    if (period.isPositive()) {
      scheduleEvent(
          startNanos + period.toNanos(),
          action.andThen(dueNanos -> scheduleRepeatedly(dueNanos, period, action)));
    }
  }

  private void scheduleEvent(long dueNanos, LongConsumer action) {
    events.add(new Event(dueNanos, action));
  }

  private long sampleNanos(Duration mean) {
    return (long) (random.nextExponential() * mean.toNanos());
  }
}
