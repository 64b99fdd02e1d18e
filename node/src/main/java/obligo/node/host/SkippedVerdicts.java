package obligo.node.host;

import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import obligo.formats.VerdictBlock;
import obligo.model.EpochOffset;
import obligo.model.VerdictSink;
import obligo.storage.LogPartition;
import obligo.storage.StoredBlock;

/**
 * The verdicts that a {@link VerdictCounter} has passed over, because they were logged before its
 * process started or under another leader. They are read only once somebody wants them counted.
 */
final class SkippedVerdicts {
  private static final String UNDER_WAY = "it is still being counted";
  private static final Duration TURN = Duration.ofMillis(100);
  private static final Duration REST_WITH_ROOM = Duration.ofMillis(20);
  private static final Duration REST_WITH_NONE = Duration.ofMillis(900);

  private record Range(long from, long end) {}

  private final LogPartition log;
  private final RuleTally tally;

  /** The newest come last, and are counted first. */
  private final Deque<Range> unread = new ConcurrentLinkedDeque<>();

  private final AtomicBoolean isCountingAside = new AtomicBoolean();
  private boolean wereDeleted;

  SkippedVerdicts(LogPartition log, EpochOffset offset) {
    this.log = log;
    tally = new RuleTally(offset);
  }

  /** Takes the verdicts' numbers. It does not wait for a count that is under way. */
  void add(long from, long end) {
    if (from < end) {
      unread.add(new Range(from, end));
    }
  }

  /**
   * Counts the rest on a thread of its own, while it is wanted and can be read. That mostly rests
   * while the process has no processor time to spare.
   */
  void countAside(BooleanSupplier isWanted, BooleanSupplier hasRoom) {
    if (unread.isEmpty() || isCountingAside.getAndSet(true)) {
      return;
    }
    Runnable counting =
        () -> {
          while (isWanted.getAsBoolean() && isSomeLeftAfterATurn()) {
            LockSupport.parkNanos(
                (hasRoom.getAsBoolean() ? REST_WITH_ROOM : REST_WITH_NONE).toNanos());
          }
          isCountingAside.set(false);
        };
    Thread.ofPlatform().name("counts").daemon().start(counting);
  }

  private boolean isSomeLeftAfterATurn() {
    long untilNanos = System.nanoTime() + TURN.toNanos();
    return count(() -> untilNanos - System.nanoTime() > 0).equals(Optional.of(UNDER_WAY));
  }

  /** Goes on counting. Returns why some are left out, if any are. */
  synchronized Optional<String> count(BooleanSupplier mayGoOn) {
    while (!unread.isEmpty()) {
      if (!mayGoOn.getAsBoolean()) {
        return Optional.of(UNDER_WAY);
      }
      Range range = unread.removeLast();
      long from = Math.max(range.from, log.first());
      wereDeleted |= from > range.from;
      try {
        add(from < range.end ? countSome(from, range.end) : from, range.end);
      } catch (IOException | RuntimeException unreadable) {
        unread.addFirst(range);
        return Optional.of("it could not be read: " + unreadable.getMessage());
      }
    }
    return Optional.of("its oldest verdicts are deleted").filter(_ -> wereDeleted);
  }

  /** Returns the number after the last that it has counted. */
  private long countSome(long from, long end) throws IOException {
    List<StoredBlock> blocks = log.peek(from, VerdictCounter.READ_BYTES);
    if (blocks.isEmpty()) {
      throw new IOException("this replica lacks verdict " + from);
    }
    VerdictSink counter = tally.counter(log.rulebook(), (_, _, _) -> {});
    for (StoredBlock block : blocks) {
      var whole = new VerdictBlock(block.bytes());
      wereDeleted |= whole.count() < whole.span();
      VerdictBlock.Reader reader = whole.reader();
      reader.replay(
          (rule, node, epoch, index, verdict, evidence) -> {
            long number = block.first() + reader.covered() - 1;
            if (number >= from && number < end) {
              counter.accept(rule, node, epoch, index, verdict, evidence);
            }
          });
    }
    return blocks.getLast().end();
  }

  synchronized Map<String, long[]> byRule() {
    return tally.byRule();
  }
}
