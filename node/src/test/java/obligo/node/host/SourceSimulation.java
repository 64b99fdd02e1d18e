package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.node.host.SimulatedCluster.Request;
import obligo.node.host.SimulatedShipper.Habits;
import obligo.sources.LiveSource;

/**
 * One run of a source, with the settings, writers and faults that a seed chooses. Writers that are
 * not exact get only the faults that the manual promises to survive.
 */
final class SourceSimulation {
  /** The kinds of source. */
  enum Kind {
    EXACT,
    NAMED,
    ANY,
    ARRIVAL,
    TOPIC,
    TOPIC_THAT_CUTS
  }

  private enum Fault {
    CUT_OFF_A_WRITER,
    PAUSE_A_WRITER,
    LOSE_ANSWERS,
    SPOIL_A_LINE,
    DROP_POSTS,
    PAUSE_A_WRITERS_PROCESS,
    PAUSE_THE_LEADER,
    KILL_THE_LEADER,
    KILL_A_WRITERS_PROCESS,
    KILL_ALL,
    RESTORE,
    SKIP,
    FILL_THE_DISK,
    SLOW_THE_DISK,
    CRASH_A_WRITER,
    REPEAT_OLD_POSTS,
    MOVE_THE_CLOCKS,
    STOP_THE_BROKERS,
    STOP_THE_CONNECTOR,
    FREEZE_A_BROKER,
    WRITE_FROM_THE_FUTURE
  }

  /** Ways in which a writer loses posts for good, or is locked out, and a process sees it. */
  enum Loss {
    A_HOLE_OF_A_FEW_SECONDS,
    A_HOLE_ACROSS_A_FAILOVER,
    A_HOLE_IN_A_LONG_OUTAGE,
    POSTS_THAT_GOT_503,
    A_BAD_LINE_THAT_SHARES_ITS_TIME,
    A_TOKEN_REVOKED_AFTER_A_FAILOVER
  }

  /** A source must have caught up so long after the last fault. */
  private static final long RECOVERY_MS = 400_000;

  private final VirtualTime time;
  private final Kind kind;
  private final Optional<Loss> loss;
  private final Optional<Upheaval> upheaval;
  private final SimulatedCluster cluster;
  private final Optional<SimulatedTopic> topic;
  private final List<SimulatedWriter> writers = new ArrayList<>();

  /** By then the node knows every writer, and the processes that they use. */
  private long warmUpMs = 12_000;

  private long clusterIsWellMs;
  private long allIsWellMs;
  private long givenUpUntilMs;
  private long mostClockErrorMs;

  /** An upheaval leaves no gap in a topic after this. */
  private long topicIsWholeFromMs = 1000;

  /** With a loss, that takes the place of the faults. */
  SourceSimulation(long seed, Optional<Loss> loss, Optional<Upheaval> upheaval) {
    this.loss = loss;
    this.upheaval = upheaval;
    time = new VirtualTime(new SplittableRandom(seed));
    kind =
        loss.map(this::kindFor)
            .or(() -> upheaval.map(it -> it.kind(time)))
            .orElseGet(() -> time.oneOf(Kind.values()));
    int count = (int) time.between(1, 3);
    String settings = settings(count);
    if (upheaval.isPresent()) {
      // Only an id that is a list may stand beside "events".
      settings = settings.replace("'id': '/n'", "'id': ['/n']") + ", 'states': 'off'";
    }
    if (upheaval.filter(Upheaval::takesOutAWriter).isPresent()) {
      settings = settings.replace("['w0'", "['old', 'w0'");
    }
    time.tell(settings);
    cluster = new SimulatedCluster(time, settings);
    topic =
        cluster.source.isOfATopic()
            ? Optional.of(new SimulatedTopic(time, cluster))
            : Optional.empty();
    for (int rank = 0; rank < count; rank++) {
      writers.add(
          switch (kind) {
            case EXACT -> new SimulatedExactWriter(time, cluster, rank);
            case NAMED, ANY, ARRIVAL -> new SimulatedShipper(time, cluster, rank, habits());
            case TOPIC, TOPIC_THAT_CUTS -> topic.orElseThrow().addPartition();
          });
    }
  }

  private Kind kindFor(Loss chosen) {
    return chosen == Loss.A_TOKEN_REVOKED_AFTER_A_FAILOVER
        ? Kind.ARRIVAL
        : time.oneOf(Kind.NAMED, Kind.ANY);
  }

  Kind kind() {
    return kind;
  }

  String story() {
    return time.story();
  }

  private String settings(int writerCount) {
    String names =
        IntStream.range(0, writerCount)
            .mapToObj("'w%d'"::formatted)
            .collect(Collectors.joining(", ", "[", "]"));
    String times = "'time': '/ts', 'unit': 'ms'";
    String posted = "'from': 'http', " + times + ", 'writers': ";
    String read = "'from': 'kafka', 'topic': 't', 'properties': 'k.properties', " + times;
    String id = time.oneOf("", ", 'id': '/n'", ", 'id': ['/n']");
    String retry = ", 'retry': '%ds'".formatted(time.oneOf(2, 5, 10));
    String lateness = ", 'lateness': '%ds'".formatted(time.oneOf(1, 3, 10));
    return switch (kind) {
      case EXACT -> posted + names + ", 'exact': true";
      case NAMED -> posted + names + lateness + id + retry;
      case ANY -> posted + "'any'" + lateness + id + retry;
      case ARRIVAL -> "'from': 'http', 'time': 'arrival'" + id + retry;
      case TOPIC -> read + lateness + id + time.oneOf("", ", 'ticks': true");
      case TOPIC_THAT_CUTS -> read + lateness + id + ", 'idle': 'cut'";
    };
  }

  private Habits habits() {
    boolean isSeldom = time.oneIn(5);
    long periodMs = isSeldom ? time.oneOf(3000L, 10_000L) : time.oneOf(200L, 500L, 1000L);
    warmUpMs = Math.max(warmUpMs, Math.max(25_000, 12 * periodMs));
    return new Habits(periodMs, isSeldom, isSeldom || !time.oneIn(3), time.oneIn(2), time.oneIn(2));
  }

  /** Gives the first invariant that is broken, if any, as an {@link AssertionError}. */
  void run() {
    Runnable emptyJournal = cluster.journal.backUp();
    time.runFor(warmUpMs);
    upheaval.ifPresent(it -> undergo(it, emptyJournal));
    loss.ifPresent(this::suffer);
    long faults =
        loss.isPresent() || time.oneIn(8) ? 0 : time.between(1, kind == Kind.EXACT ? 8 : 3);
    for (long left = faults; left > 0; left--) {
      cause(time.oneOf(Stream.of(Fault.values()).filter(this::isSurvivable).toArray(Fault[]::new)));
      time.runFor(time.oneOf(time.between(0, 2000), time.between(0, 20_000)));
    }
    long endMs = Math.max(time.nowMs(), allIsWellMs) + 10_000;
    while (cluster.sealedUntilMs() < endMs && time.nowMs() < endMs + RECOVERY_MS) {
      time.runFor(1000);
    }
    long sealedMs = cluster.sealedUntilMs();
    String status = cluster.status();
    long closedMs = time.nowMs();
    cluster.close();
    // What a topic gets after that stays there.
    topic.ifPresent(_ -> writers.forEach(writer -> writer.forgiveLossesSince(closedMs)));
    var oracle = new SourceOracle(cluster, writers, sealedMs);
    oracle.nothingIsSavedTwice();
    oracle.nothingAcknowledgedIsLost();
    if (kind == Kind.ARRIVAL) {
      oracle.whatWasPutOffIsInAGap();
    } else {
      oracle.eachSealedEpochHasJustItsRecords();
    }
    if (upheaval.isPresent()) {
      checkStatesAndGaps(oracle, faults == 0, sealedMs);
    } else if (kind == Kind.EXACT || (faults == 0 && loss.isEmpty())) {
      oracle.theOnlyGapsAreDeclared(Math.max(givenUpUntilMs, cluster.lostAtRestoreUntilMs()));
    }
    if (sealedMs < endMs) {
      throw new AssertionError("it is stuck: at " + sealedMs + " ms, with " + status);
    }
  }

  private void checkStatesAndGaps(SourceOracle oracle, boolean hadNoOtherFault, long sealedMs) {
    boolean areKnown = oracle.noStateIsFalselyOff();
    if (hadNoOtherFault && topic.isPresent()) {
      oracle.noGapLiesBetween(Math.min(topicIsWholeFromMs, sealedMs), sealedMs);
    }
    boolean hasLostNothing =
        upheaval.orElseThrow() == Upheaval.A_FIRST_START
            || (topic.isPresent() && upheaval.get() == Upheaval.A_RESTORE_OF_AN_EMPTY_JOURNAL);
    if (hadNoOtherFault && hasLostNothing && !areKnown) {
      throw new AssertionError("states are needlessly unknown");
    }
  }

  private void undergo(Upheaval chosen, Runnable emptyJournal) {
    time.tell(chosen.toString());
    switch (chosen) {
      case A_FIRST_START -> {}
      case A_DEPLOY -> deploy();
      case A_RESTORE_FROM_BEFORE_A_DEPLOY -> {
        postAsTheOldWriter(1, 200);
        long backupMs = time.nowMs();
        Runnable backup = cluster.journal.backUp();
        deploy();
        restore(backup, backupMs);
      }
      case A_RESTORE_OF_AN_EMPTY_JOURNAL -> restore(emptyJournal, 0);
      case EMPTY_DISKS_THAT_ARE_PUT_BACK -> {
        cluster.killAll(5000);
        emptyJournal.run();
        cluster.lostUntilMs = VirtualTime.START_MS + time.nowMs();
        time.runFor(5000);
        writers.forEach(writer -> writer.forgiveLossesSince(0));
      }
      case A_CHANGE_OF_SETTINGS -> {
        changeTheSettings();
        topicIsWholeFromMs = time.nowMs();
      }
      case A_CHANGE_WHILE_THE_TOPIC_IS_NOT_READ -> {
        long ms = time.between(5000, 60_000);
        topicIsWholeFromMs = time.nowMs() + 1000;
        topic.orElseThrow().stopConnectorFor(ms + 5000);
        time.runFor(ms);
        changeTheSettings();
      }
      case A_LOST_SITE_AROUND_A_CHANGE -> {
        long ms = time.between(10_000, 40_000);
        cluster.loseTheSite(ms);
        time.runFor(ms - 5000);
        changeTheSettings();
        time.runFor(5000);
        // Its late events change states, so the epochs that save them are gaps.
        topicIsWholeFromMs = Long.MAX_VALUE;
      }
      case A_RESTORE_FROM_BEFORE_A_CHANGE -> {
        long backupMs = time.nowMs();
        topicIsWholeFromMs = backupMs + 1000;
        Runnable backup = cluster.journal.backUp();
        time.runFor(time.between(5000, 60_000));
        changeTheSettings();
        restore(backup, backupMs);
      }
    }
    time.runFor(time.between(0, 20_000));
  }

  /** The old writer has promised so far ahead that it may or may not leave a gap. */
  private void deploy() {
    writers.forEach(writer -> writer.grainMs = 1000);
    postAsTheOldWriter(1, 200);
    postAsTheOldWriter(2, time.nowMs() + 50_000);
    time.runFor(time.between(5000, 70_000));
    time.tell("the old writer is taken out");
    cluster.takeOut("old");
  }

  private void postAsTheOldWriter(long seq, long untilMs) {
    cluster.send(cluster.leadersNumber(), new Request("old", "", seq, untilMs, false, ""), _ -> {});
    time.runFor(1000);
  }

  /** A topic's producers go over to another form as the manual says. */
  private void changeTheSettings() {
    String sale = "\"type\": \"sale\"";
    topic.ifPresent(it -> it.form = line -> line.replace(sale, sale + ", \"is\": \"sale\""));
    time.runFor(time.between(100, 2000));
    time.tell("the settings change");
    cluster.findSalesBy(topic.isPresent() ? "/is" : "/type");
    time.runFor(time.between(SimulatedCluster.ELECTION_MS, 2000));
    topic.ifPresent(it -> it.form = line -> line.replace(sale, "\"is\": \"sale\""));
  }

  private void cause(Fault fault) {
    SimulatedWriter writer = writers.get((int) time.between(0, writers.size() - 1));
    long ms = time.between(100, time.oneOf(1500L, 5000L, 15_000L, 45_000L, 150_000L));
    if (isOfTheCluster(fault)) {
      // A majority of the replicas runs, unless all are down.
      time.runFor(Math.max(0, clusterIsWellMs + 1 - time.nowMs()));
      clusterIsWellMs = time.nowMs() + ms;
    }
    allIsWellMs = Math.max(allIsWellMs, time.nowMs() + ms);
    time.tell(
        "%s (%s, at process %d) for %d ms".formatted(fault, writer.name, writer.process(), ms));
    switch (fault) {
      case CUT_OFF_A_WRITER -> writer.cutOffFor(ms);
      case PAUSE_A_WRITER -> writer.pauseFor(ms);
      case LOSE_ANSWERS -> {
        writer.loseAnswersFor(ms);
        time.after(Math.min(ms, 1200), () -> writer.cutOffFor(time.oneIn(2) ? 0 : ms - 1200));
      }
      case DROP_POSTS -> {
        ((SimulatedShipper) writer).dropAllFor(ms, /* wasSteady= */ time.nowMs() == warmUpMs);
        // A hole that meets another fault is a Loss.
        time.runFor(ms + 2000);
      }
      case SPOIL_A_LINE -> writer.hasABadLine = true;
      case PAUSE_A_WRITERS_PROCESS -> cluster.pause(writer.process(), ms);
      case PAUSE_THE_LEADER -> cluster.pause(cluster.leadersNumber(), ms);
      case KILL_THE_LEADER -> cluster.kill(cluster.leadersNumber(), ms);
      case KILL_A_WRITERS_PROCESS -> cluster.kill(writer.process(), ms);
      case KILL_ALL -> cluster.killAll(ms);
      case RESTORE -> restoreAfter(ms);
      case SKIP -> skip();
      case FILL_THE_DISK -> {
        cluster.journal.isFull = true;
        time.after(ms, () -> cluster.journal.isFull = false);
      }
      case SLOW_THE_DISK -> cluster.journal.stallFor(Math.min(ms, 10_000));
      case CRASH_A_WRITER -> ((SimulatedExactWriter) writer).crash();
      case REPEAT_OLD_POSTS -> {
        Runnable echo =
            writer instanceof SimulatedExactWriter exact ? exact::echo : topic.orElseThrow()::echo;
        IntStream.range(0, 20).forEach(_ -> time.after(time.between(0, ms), echo));
      }
      case STOP_THE_BROKERS -> topic.orElseThrow().stopBrokersFor(ms);
      case STOP_THE_CONNECTOR -> topic.orElseThrow().stopConnectorFor(ms);
      case FREEZE_A_BROKER -> topic.orElseThrow().freezeTheLeaderFor(Math.clamp(ms, 2000, 20_000));
      case WRITE_FROM_THE_FUTURE -> {
        topic.orElseThrow().writeStrays(writer.rank, 60_000 + ms);
        allIsWellMs = Math.max(allIsWellMs, time.nowMs() + 60_000 + ms);
      }
      case MOVE_THE_CLOCKS -> {
        long errorMs = time.between(-200_000, 200_000);
        mostClockErrorMs = Math.max(mostClockErrorMs, errorMs);
        cluster.setClocks(errorMs);
        time.after(ms, () -> cluster.setClocks(0));
      }
    }
  }

  private void suffer(Loss chosen) {
    var writer = (SimulatedShipper) writers.getFirst();
    long ms =
        chosen == Loss.A_HOLE_OF_A_FEW_SECONDS
            ? time.between(2000, 9000)
            : time.between(15_000, 90_000);
    time.tell("%s (at process %d) for %d ms".formatted(chosen, writer.process(), ms));
    allIsWellMs = time.nowMs() + ms;
    switch (chosen) {
      case A_HOLE_OF_A_FEW_SECONDS -> writer.dropAllFor(ms, /* wasSteady= */ true);
      case A_HOLE_ACROSS_A_FAILOVER -> {
        writer.dropAllFor(ms, /* wasSteady= */ true);
        time.runFor(time.between(100, ms));
        cluster.kill(cluster.leadersNumber(), 1000);
      }
      case A_HOLE_IN_A_LONG_OUTAGE -> {
        writer.dropAllFor(ms, /* wasSteady= */ true);
        time.runFor(time.between(100, 2000));
        cluster.killAll(ms - time.between(0, 10_000));
      }
      case POSTS_THAT_GOT_503 -> {
        writers.forEach(it -> ((SimulatedShipper) it).dropsRefusedPosts = true);
        cause(
            time.oneOf(Fault.KILL_THE_LEADER, Fault.PAUSE_A_WRITERS_PROCESS, Fault.FILL_THE_DISK));
      }
      case A_BAD_LINE_THAT_SHARES_ITS_TIME -> writer.hasABadTwin = true;
      case A_TOKEN_REVOKED_AFTER_A_FAILOVER -> {
        cluster.kill(cluster.leadersNumber(), 1000);
        cluster.revokeTokenOf(writer.name, ms);
      }
    }
  }

  private void restoreAfter(long ms) {
    long backupMs = time.nowMs();
    Runnable backup = cluster.journal.backUp();
    time.runFor(ms);
    restore(backup, backupMs);
  }

  private void restore(Runnable backup, long backupMs) {
    long downMs = time.between(1000, 20_000);
    cluster.restore(backup, downMs);
    time.runFor(downMs);
    if (topic.isEmpty()) {
      writers.forEach(writer -> writer.forgiveLossesSince(backupMs));
    }
    clusterIsWellMs = time.nowMs();
    allIsWellMs = Math.max(allIsWellMs, time.nowMs() + cluster.source.timing().maxAheadMs());
  }

  private void skip() {
    var skip = new Request(LiveSource.NO_WRITER, "", 0, 0, true, "");
    cluster.send(cluster.leadersNumber(), skip, _ -> giveUpUntil(time.nowMs() + 200));
  }

  private void giveUpUntil(long timeMs) {
    givenUpUntilMs = Math.max(givenUpUntilMs, timeMs + mostClockErrorMs);
    allIsWellMs = Math.max(allIsWellMs, givenUpUntilMs);
  }

  private static boolean isOfTheCluster(Fault fault) {
    return switch (fault) {
      case PAUSE_A_WRITERS_PROCESS,
          PAUSE_THE_LEADER,
          KILL_THE_LEADER,
          KILL_A_WRITERS_PROCESS,
          KILL_ALL,
          RESTORE,
          FILL_THE_DISK,
          SLOW_THE_DISK,
          MOVE_THE_CLOCKS ->
          true;
      default -> false;
    };
  }

  private boolean isSurvivable(Fault fault) {
    return switch (fault) {
      case CRASH_A_WRITER, MOVE_THE_CLOCKS -> kind == Kind.EXACT;
      case REPEAT_OLD_POSTS -> kind == Kind.EXACT || topic.isPresent();
      case RESTORE -> kind == Kind.EXACT || kind == Kind.NAMED || kind == Kind.TOPIC;
      case SKIP -> kind == Kind.EXACT || kind == Kind.NAMED;
      case STOP_THE_BROKERS, STOP_THE_CONNECTOR, FREEZE_A_BROKER, WRITE_FROM_THE_FUTURE ->
          topic.isPresent();
      case DROP_POSTS -> kind == Kind.NAMED || kind == Kind.ANY;
      case SPOIL_A_LINE -> topic.isEmpty();
      // These two take a writer's own delays for idleness.
      case CUT_OFF_A_WRITER, PAUSE_A_WRITER -> kind != Kind.ARRIVAL && kind != Kind.TOPIC_THAT_CUTS;
      case LOSE_ANSWERS -> kind != Kind.ARRIVAL && topic.isEmpty();
      default -> true;
    };
  }
}
