package obligo.node.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.LogPosition;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.Await;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SubscriptionTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final VerdictFrame FIRST = version(1, "first");
  private static final Tap DOWN =
      _ -> {
        throw new IOException("down");
      };

  private final Subscription subscription = new Subscription(2);
  private final AtomicInteger framesRead = new AtomicInteger();
  private final CompletableFuture<Thread> reader = new CompletableFuture<>();

  @AfterEach
  void close() {
    subscription.close();
  }

  @Test
  void replicasThatKeepFailingNeitherRepeatNorMissAVerdict() throws Exception {
    subscription.add(partition(0), List.of(DOWN, replica(20, 3), replica(20, 2)), LONG);
    subscription.add(partition(1), List.of(replica(5, 99)), LONG);

    assertThat(numbersByPartition()).containsExactly(upTo(20), upTo(5));
  }

  @Test
  void aPartitionThatJoinsWithALossThatWasNotNamedEndsTheRead() throws Exception {
    var joins = new CompletableFuture<Void>();
    subscription.add(partition(0), List.of(lacking(7, replica(1, 99))), LONG);
    Tap late = lacking(9, replica(1, 99));
    subscription.add(
        partition(1), List.of(query -> joins.thenApply(_ -> late).join().open(query)), LONG);
    subscription.awaitAnyOpen(LONG);

    assertThat(subscription.nameLosses(Map.of(1, 5L))).isEqualTo(Map.of(0, 7L, 1, 5L));
    joins.complete(null);
    assertThatThrownBy(this::numbersByPartition).hasMessageContaining("partition 1 has lost");
  }

  private static Tap lacking(long before, Tap replica) {
    return query -> {
      Tap.Frames frames = replica.open(query);
      return new Tap.Frames() {
        @Override
        public VerdictFrame next() throws IOException {
          return frames.next();
        }

        @Override
        public OptionalLong missingBefore() {
          return OptionalLong.of(before);
        }
      };
    };
  }

  @Test
  void aSilentReplicaDoesNotHoldUpTheSearchForItsSuccessor() throws Exception {
    var wakes = new CompletableFuture<Tap.Frames>();
    var hungUp = new CompletableFuture<Void>();
    AtomicInteger refusals = new AtomicInteger();
    Tap successor = query -> (refusals.incrementAndGet() < 3 ? DOWN : replica(4, 99)).open(query);
    subscription.add(partition(0), List.of(_ -> wakes.join(), successor), LONG);

    assertThat(numbersByPartition().getFirst()).isEqualTo(upTo(4));
    wakes.complete(
        new Tap.Frames() {
          @Override
          public VerdictFrame next() {
            throw new AssertionError("its query is out of date");
          }

          @Override
          public void close() {
            hungUp.complete(null);
          }
        });
    hungUp.join();
  }

  @Test
  void withNoCursorItBeginsAtTheOldestThatIsKept() throws Exception {
    Tap trimmed =
        query ->
            replica(9, 1)
                .open(
                    query.after(
                        query.after().orElse(Cursor.of(new LogPosition(7, 1), LogPosition.START))));
    subscription.add(VerdictQuery.ALL.withPartition(0), List.of(trimmed), LONG);

    assertThat(numbersByPartition().getFirst()).containsExactly(7L, 8L);
  }

  @Test
  void aPartitionWithNoLeaderFailsTheReadBeforeItBegins() {
    subscription.add(partition(0), List.of(replica(1, 99)), LONG);
    subscription.add(partition(1), List.of(DOWN, DOWN), Duration.ofMillis(50));

    assertThatThrownBy(() -> subscription.awaitOpen(LONG)).hasMessageContaining("partition 1");
  }

  @Test
  void aPartitionThatIsAwayDoesNotHoldUpTheOthers() throws Exception {
    subscription.add(partition(0), List.of(DOWN), LONG);
    subscription.add(partition(1), List.of(replica(1, 99)), LONG);
    subscription.awaitOpen(Duration.ZERO);

    VerdictFrame frame;
    do {
      frame = subscription.next();
    } while (frame instanceof VerdictFrame.KeepAlive);

    assertThat(frame).isInstanceOf(VerdictFrame.Verdicts.class);
    assertThat(subscription.next()).isInstanceOf(VerdictFrame.KeepAlive.class);
  }

  @Test
  void aReadEndsBeforeItWouldNameAVerdictByAVersionThatARestoreHasUndone() {
    subscription.add(
        partition(0),
        List.of(restored(List.of(FIRST, version(2, "undone")), List.of(FIRST, verdictAt(10)))),
        LONG);

    assertThatThrownBy(this::numbersByPartition).hasMessageContaining("restore");
  }

  @Test
  void aReadEndsWhenAVersionThatItHasSentIsReplaced() {
    subscription.add(
        partition(0),
        List.of(
            restored(List.of(FIRST, version(2, "undone")), List.of(FIRST, version(2, "other")))),
        LONG);

    assertThatThrownBy(this::numbersByPartition).hasMessageContaining("restore");
  }

  @Test
  void aReplicaThatHasYetToSendAVersionDoesNotEndTheRead() throws Exception {
    subscription.add(
        partition(0),
        List.of(restored(List.of(FIRST, version(2, "later")), List.of(FIRST, verdictAt(9)))),
        LONG);

    assertThat(numbersByPartition().getFirst()).containsExactly(0L);
  }

  @Test
  void anAddedNodeIsNamedBeforeTheVerdictsOfAPartitionThatHasNotHeardOfIt() throws Exception {
    List<String> deployed = List.of("a", "", "east");
    subscription.nameNodes(1, () -> deployed);
    subscription.add(
        partition(0), List.of(restored(List.of(FIRST), List.of(FIRST, verdictAt(9)))), LONG);

    assertThat(nodesNamedBeforeAVerdict()).isEqualTo(deployed);
  }

  @Test
  @KnownBug(value = "K63", fails = "the nodes that were named")
  void soIsOneThatTheDeploymentFileLacksToo() throws Exception {
    List<String> later = List.of("a", "", "east");
    var block = new VerdictBlock.Builder();
    var namesEast = new Event(0, new long[] {2}, Event.NO_TEXTS);
    block.accept(0, 0, 9, 0, Verdict.BROKEN, new Evidence(namesEast, "no reply"));
    Schema schema =
        Rules.compile("event ask(of: node)", new Topology(List.of("a"), Map.of())).schema();
    var first = new VerdictFrame.Version(1, 0, List.of("r"), schema);
    List<VerdictFrame> frames =
        List.of(
            first,
            new VerdictFrame.Verdicts(0, 0, 1, block.build()),
            version(2, "r").withNodes(later));
    subscription.nameNodes(1, () -> List.of("a"));
    subscription.add(partition(0), List.of(restored(List.of(first), frames)), LONG);

    assertThat(nodesNamedBeforeAVerdict()).as("the nodes that were named").isEqualTo(later);
  }

  private List<String> nodesNamedBeforeAVerdict() throws IOException, InterruptedException {
    List<String> named = List.of();
    for (VerdictFrame frame = subscription.next();
        !(frame instanceof VerdictFrame.Verdicts);
        frame = subscription.next()) {
      named = frame instanceof VerdictFrame.Version version ? version.nodes() : named;
    }
    return named;
  }

  private static VerdictFrame.Version version(int number, String rule) {
    return new VerdictFrame.Version(
        number, 10L * (number - 1), List.of(rule), new Schema(List.of()));
  }

  private static VerdictFrame verdictAt(long epoch) {
    var block = new VerdictBlock.Builder();
    block.accept(0, 0, epoch, 0, Verdict.MET, null);
    return new VerdictFrame.Verdicts(0, 0, 1, block.build());
  }

  /** A replica that sends some frames and fails, and then sends others and ends. */
  private static Tap restored(List<VerdictFrame> before, List<VerdictFrame> after) {
    var opened = new AtomicInteger();
    return _ -> {
      boolean isRestored = opened.getAndIncrement() > 0;
      var frames = (isRestored ? after : before).iterator();
      return () -> {
        if (!frames.hasNext() && !isRestored) {
          throw new IOException("stopped");
        }
        return frames.hasNext() ? frames.next() : new VerdictFrame.End();
      };
    };
  }

  @Test
  void aLeaderWithNoRoomEndsEvenAReadThatWouldWaitForEver() {
    Tap full =
        _ -> {
          throw new NoRoom("full");
        };
    subscription.add(partition(0).following(), List.of(DOWN, full), Duration.ofDays(1));

    assertThatThrownBy(() -> subscription.awaitOpen(LONG)).isInstanceOf(NoRoom.class);
  }

  @Test
  void aSubscriberThatIsSlowIsToldOnlyOfThePartitionThatIsReallyAway() throws Exception {
    try (var slow = new Subscription(2, Duration.ofMillis(500))) {
      slow.add(partition(0).following(), List.of(replica(1_000_000, 1_000_000)), LONG);
      Await.until("the reader waits", () -> reader.join().getState() == Thread.State.TIMED_WAITING);
      slow.add(partition(1).following(), List.of(DOWN), LONG);

      for (int notices = 0; notices < 2; ) {
        if (slow.next() instanceof VerdictFrame.Missing missing) {
          assertThat(missing.partition()).isOne();
          notices++;
        }
        Thread.sleep(200);
      }
    }
  }

  @Test
  void readsShareOneCopyOfEachVersionAndVersionsShareTheirNames() throws Exception {
    VerdictFrame.Version kept = versionAsRead(1);

    assertThat(versionAsRead(1)).isSameAs(kept);
    assertThat(versionAsRead(2).rules().getFirst()).isSameAs(kept.rules().getFirst());
  }

  /** What a read of its own passes on, of a version that comes from another process. */
  private static VerdictFrame.Version versionAsRead(int number) throws Exception {
    byte[] sent = new VerdictFrame.Version(number, 0, List.of("r"), new Schema(List.of())).encode();
    try (var read = new Subscription(2)) {
      read.add(
          partition(0),
          List.of(_ -> () -> VerdictFrame.read(new ByteArrayInputStream(sent))),
          LONG);
      while (true) {
        if (read.next() instanceof VerdictFrame.Version version) {
          return version;
        }
      }
    }
  }

  @Test
  void aCursorThatIsRefusedAfterTheReadHasBegunEndsItWithTheReason() throws Exception {
    var comesBack = new CompletableFuture<Void>();
    subscription.add(
        partition(0),
        List.of(
            _ -> {
              comesBack.join();
              throw new CursorRefused("undone");
            }),
        LONG);
    subscription.awaitOpen(Duration.ZERO);
    comesBack.complete(null);

    VerdictFrame frame;
    do {
      frame = subscription.next();
    } while (frame instanceof VerdictFrame.KeepAlive);
    assertThat(frame).isEqualTo(new VerdictFrame.Refusal("undone"));
  }

  @Test
  void aSubscriberThatStopsReadingStopsTheReadingOfTheLog() {
    subscription.add(partition(0), List.of(replica(1_000_000, 1_000_000)), LONG);

    Await.until("the reader waits", () -> reader.join().getState() == Thread.State.TIMED_WAITING);
    assertThat(framesRead).hasValueLessThan(16);
    subscription.close();
    Await.until("the reader has ended", () -> !reader.join().isAlive());
  }

  private List<List<Long>> numbersByPartition() throws Exception {
    List<List<Long>> numbers = List.of(new ArrayList<>(), new ArrayList<>());
    for (var frame = subscription.next();
        !(frame instanceof VerdictFrame.End);
        frame = subscription.next()) {
      if (frame instanceof VerdictFrame.Verdicts verdicts) {
        numbers.get(verdicts.partition()).add(verdicts.first());
      }
    }
    return numbers;
  }

  private static VerdictQuery partition(int number) {
    return VerdictQuery.ALL.after(Cursor.start(2)).withPartition(number);
  }

  private static List<Long> upTo(int count) {
    return LongStream.range(0, count).boxed().toList();
  }

  /** Holds that many verdicts, one to a frame, and fails after serving so many at one go. */
  private Tap replica(long verdicts, int failsAfter) {
    return query -> {
      int partition = query.partition().orElseThrow();
      long from = query.after().orElseThrow().count(partition);
      AtomicInteger served = new AtomicInteger();
      return () -> {
        reader.complete(Thread.currentThread());
        long number = from + served.get();
        if (served.getAndIncrement() == failsAfter) {
          throw new IOException("lost the lead");
        }
        framesRead.incrementAndGet();
        VerdictBlock.Builder block = new VerdictBlock.Builder();
        block.accept(0, 0, number, 0, Verdict.MET, null);
        return number == verdicts
            ? new VerdictFrame.End()
            : new VerdictFrame.Verdicts(partition, number, 1, block.build());
      };
    };
  }
}
