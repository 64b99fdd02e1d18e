package obligo.node.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import obligo.formats.Cursor;
import obligo.formats.VerdictBlock;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;
import obligo.node.Await;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SubscriptionTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Source DOWN =
      _ -> {
        throw new IOException("down");
      };

  private final Subscription subscription = new Subscription();
  private final AtomicInteger framesRead = new AtomicInteger();
  private final AtomicReference<Thread> reader = new AtomicReference<>();

  @AfterEach
  void close() {
    subscription.close();
  }

  @Test
  void replicasThatKeepFailingNeitherRepeatNorMissAVerdict() throws Exception {
    subscription.add(partition(0), List.of(DOWN, replica(20, 3), replica(20, 2)), LONG);
    subscription.add(partition(1), List.of(replica(5, 99)), LONG);

    List<List<Long>> numbers = List.of(new ArrayList<>(), new ArrayList<>());
    for (var frame = subscription.next();
        !(frame instanceof VerdictFrame.End);
        frame = subscription.next()) {
      if (frame instanceof VerdictFrame.Verdicts verdicts) {
        numbers.get(verdicts.partition()).add(verdicts.first());
      }
    }

    assertThat(numbers).containsExactly(upTo(20), upTo(5));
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
  void aSubscriberThatStopsReadingStopsTheReadingOfTheLog() {
    subscription.add(partition(0), List.of(replica(1_000_000, 1_000_000)), LONG);

    Await.until(
        "the reader waits",
        () ->
            reader.get() instanceof Thread thread
                && thread.getState() == Thread.State.TIMED_WAITING);
    assertThat(framesRead).hasValueLessThan(16);
    subscription.close();
    Await.until(
        "the reader has ended", () -> reader.get() instanceof Thread thread && !thread.isAlive());
  }

  private static VerdictQuery partition(int number) {
    return VerdictQuery.ALL.after(Cursor.start(2)).withPartition(number);
  }

  private static List<Long> upTo(int count) {
    return LongStream.range(0, count).boxed().toList();
  }

  /** Holds that many verdicts, one to a frame, and fails after serving so many at one go. */
  private Source replica(long verdicts, int failsAfter) {
    return query -> {
      reader.set(Thread.currentThread());
      int partition = query.partition().orElseThrow();
      long from = query.after().orElseThrow().count(partition);
      AtomicInteger served = new AtomicInteger();
      return () -> {
        long number = from + served.get();
        if (served.getAndIncrement() == failsAfter) {
          throw new IOException("lost the lead");
        }
        framesRead.incrementAndGet();
        VerdictBlock.Builder block = new VerdictBlock.Builder();
        block.accept(0, 0, number, 0, Verdict.MET, null);
        return number == verdicts
            ? new VerdictFrame.End()
            : new VerdictFrame.Verdicts(partition, number, block.build());
      };
    };
  }
}
