package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import obligo.engine.Throttle;
import obligo.model.Epochs;

/**
 * Holds an owner back while the ledger that it follows is far ahead of the other ledgers.
 *
 * <p>An owner may always go at the pace of the clock, with a burst to spare, and then it asks
 * nobody. To go faster it polls a few other journals, and goes as far as their median. Only those
 * count that have come as far as it has, or whose ledgers are still sending: a silent or closed
 * ledger says nothing about the time. If none counts, only the time of day holds it back, and that
 * only where epochs count from 1970. Elsewhere a leap looks just like a history that is fed alone.
 *
 * <p>Where epochs are times, a ledger that lags and is not catching up counts as the time of day.
 * It may be a source that seals late by design.
 */
final class ClockThrottle implements Throttle {
  /** How far an owner may be ahead of the clock, or of the other ledgers. */
  static final long BURST_EPOCHS = 100;

  private static final int NODES_TO_POLL = 6;
  private static final int POLL_MS = 200;

  /** A ledger is silent once it has paused for as long as it was seen sending, within these. */
  private static final int MIN_SILENCE_MS = 1_000;

  private static final int MAX_SILENCE_MS = 60_000;

  /** How far a journal reaches: its first epoch that has not ended, as monitors count epochs. */
  record Reach(long next, boolean closed) {}

  /** Asks other processes about their journals. */
  @FunctionalInterface
  interface Journals {
    /**
     * Asks one of a node's replicas, and another for each further failure. It never blocks, and
     * fails if no answer comes soon.
     */
    CompletableFuture<Reach> ask(int node, int failures);
  }

  private final int self;
  private final int nodes;
  private final int epochMs;
  private final LongSupplier clockMs;
  private final LongSupplier epochOfTheDay;
  private final Journals journals;
  private final List<Poll> polls = new ArrayList<>();
  private long allowed = -1;
  private long refilledMs;
  private volatile boolean holding;

  /**
   * For one monitor of a participant, which is a hub if its number is not below {@code nodes}.
   * {@code epochOfTheDay} gives {@code FOREVER} if epochs are not times.
   */
  ClockThrottle(
      int self,
      int nodes,
      int epochMs,
      LongSupplier clockMs,
      LongSupplier epochOfTheDay,
      Journals journals) {
    this.epochOfTheDay = epochOfTheDay;
    this.self = self;
    this.nodes = nodes;
    this.epochMs = epochMs;
    this.clockMs = clockMs;
    this.journals = journals;
  }

  /** Whether it last allowed less than was available. Any thread may ask. */
  boolean isHolding() {
    return holding;
  }

  @Override
  public long allow(long started, long available) {
    long nowMs = clockMs.getAsLong();
    if (allowed < 0) {
      allowed = started + BURST_EPOCHS;
      refilledMs = nowMs;
    }
    long elapsed = (nowMs - refilledMs) / epochMs;
    refilledMs += elapsed * epochMs;
    allowed = Math.min(allowed + elapsed, available + BURST_EPOCHS);
    // It asks before the burst is used up, so that ledgers which all run fast are never held.
    if (available + BURST_EPOCHS / 2 > allowed) {
      allowed = Math.max(allowed, Math.min(median(available, nowMs), available) + BURST_EPOCHS);
    }
    if (available + BURST_EPOCHS / 2 <= allowed) {
      polls.clear();
    }
    holding = allowed < available;
    return Math.min(allowed, available);
  }

  private long median(long available, long nowMs) {
    if (polls.isEmpty()) {
      int others = self < nodes ? nodes - 1 : nodes;
      int count = Math.min(others, NODES_TO_POLL);
      IntStream.range(0, count)
          .forEach(i -> polls.add(new Poll((self + 1 + i * others / count) % nodes, nowMs)));
    }
    long today = epochOfTheDay.getAsLong();
    List<Long> counted = new ArrayList<>(self < nodes ? List.of(available) : List.of());
    for (Poll poll : polls) {
      poll.step(nowMs);
      if (poll.reach.next + BURST_EPOCHS / 2 >= available || poll.isSending()) {
        boolean lagsForGood = today != Epochs.FOREVER && poll.onlyKeepsPace();
        counted.add(lagsForGood ? Math.max(poll.reach.next, today) : poll.reach.next);
      }
    }
    counted.sort(null);
    long median = counted.isEmpty() ? available : counted.get((counted.size() - 1) / 2);
    // A hub polls the ledger that it follows too.
    long othersOpen =
        polls.stream().filter(poll -> !poll.reach.closed).count() - (self < nodes ? 0 : 1);
    return counted.size() <= 1 && othersOpen > 0 ? Math.min(median, today) : median;
  }

  /** What has been seen of one node since the owner began to go too fast. */
  private final class Poll {
    private final int node;
    private final long beganMs;
    private CompletableFuture<Reach> answer;
    private boolean answerTaken;
    private long askedMs;
    private int failures;
    private Reach reach = new Reach(-BURST_EPOCHS, false);
    private long checkedMs;
    private long advancedMs;
    private long firstNext;
    private long firstMs;

    Poll(int node, long nowMs) {
      this.node = node;
      beganMs = nowMs;
      askedMs = nowMs;
      checkedMs = nowMs;
      advancedMs = nowMs;
      answer = journals.ask(node, 0);
    }

    void step(long nowMs) {
      if (answer.isDone() && !answerTaken) {
        answerTaken = true;
        checkedMs = askedMs;
        if (answer.isCompletedExceptionally()) {
          failures++;
        } else if (answer.resultNow().next > reach.next || answer.resultNow().closed) {
          if (reach.next < 0) {
            firstNext = answer.resultNow().next;
            firstMs = askedMs;
          }
          reach = answer.resultNow();
          advancedMs = askedMs;
        }
      }
      if (answerTaken && nowMs - askedMs >= POLL_MS) {
        answerTaken = false;
        askedMs = nowMs;
        answer = journals.ask(node, failures);
      }
    }

    boolean onlyKeepsPace() {
      long seenMs = checkedMs - firstMs;
      return reach.next >= 0
          && seenMs >= MIN_SILENCE_MS
          && reach.next - firstNext <= 2 * seenMs / epochMs;
    }

    /** Only answers show silence, so a pause of this process is not taken for the ledger's. */
    boolean isSending() {
      return !reach.closed
          && checkedMs - advancedMs
              < Math.clamp(advancedMs - beganMs, MIN_SILENCE_MS, MAX_SILENCE_MS);
    }
  }
}
