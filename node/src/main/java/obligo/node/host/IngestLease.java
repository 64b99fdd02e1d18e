package obligo.node.host;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The right of a process with a local journal to answer its ledger. Its machine may be replaced at
 * any time, and a local journal has no other replica that would then refuse it.
 *
 * <p>The witnesses are the seats of the node's partition. The lease runs for a {@link #TERM} from
 * when a majority of them was asked and then answered. A witness that has answered one generation
 * of a process never again answers an earlier one. So a successor waits until the witnesses have
 * answered it, and then for a term. After that no predecessor has a lease, or can get one.
 *
 * <p>That rests on its clock, which may stand still. So they are asked again for each answer.
 *
 * <p>A majority of them will do, unless some of those have been replaced themselves. The old
 * process of such a seat could make a majority with any seat that has not heard the successor.
 */
final class IngestLease {
  /** Longer than a failover or a restart of the log, so that ledgers notice neither. */
  static final Duration TERM = Duration.ofSeconds(30);

  /** A tenth longer, since the predecessor's clock may be slow. */
  static final Duration SUCCESSOR_WAITS = TERM.plus(TERM.dividedBy(10));

  static final Duration RENEW_AFTER = Duration.ofSeconds(3);

  /** Several times the period of {@link #refusal}'s calls. */
  static final Duration LONGEST_UNNOTICED_PAUSE = Duration.ofSeconds(5);

  private static final long PATIENCE_MS = 2000;
  private static final long NEVER = Long.MIN_VALUE;
  private static final String NO_MAJORITY =
      "this process waits to hear from a majority of the verdict log that its machine has not"
          + " been replaced. If it has, send to the new one, from the position that it gives";

  /** Remembers across restarts that a successor has waited. */
  interface Predecessors {
    boolean mayStillAnswer();

    void noteOutlasted();

    boolean hasBeenReplaced(String witness);
  }

  /**
   * Milliseconds. The term is measured on the monotonic clock. That stands still while its machine
   * is suspended, so a jump in the time of day ends the lease too.
   */
  record Clocks(LongSupplier monotonic, LongSupplier timeOfDay) {}

  private final List<Witness> witnesses;
  private final Function<String, CompletableFuture<?>> ping;
  private final Predecessors predecessors;
  private final Clocks clocks;
  private CompletableFuture<Void> regained = new CompletableFuture<>();
  private long awakeAt;
  private boolean isWaitingOut;

  /** With no witnesses it is always held. */
  IngestLease(
      List<String> witnesses,
      Function<String, CompletableFuture<?>> ping,
      Predecessors predecessors,
      Clocks clocks) {
    this.witnesses = witnesses.stream().map(Witness::new).toList();
    this.ping = ping;
    this.predecessors = predecessors;
    this.clocks = clocks;
    awakeAt = clocks.timeOfDay.getAsLong();
    isWaitingOut = predecessors.mayStillAnswer();
  }

  /**
   * Why the process may not answer its ledger now, if that is so. It also renews the lease, and
   * must be called about once a second, since a longer silence is taken for a pause.
   */
  Optional<String> refusal() {
    return witnesses.isEmpty() ? Optional.empty() : review();
  }

  /** The same, but it waits a moment for a majority. */
  Optional<String> awaitRefusal() {
    if (refusal().isEmpty()) {
      return Optional.empty();
    }
    majority().completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS).join();
    return refusal();
  }

  /** The same by no clock: a majority must answer a question that is asked now. */
  Optional<String> awaitFreshRefusal() {
    var missing = new AtomicInteger(witnesses.size() / 2 + 1);
    var refusal = new CompletableFuture<Optional<String>>();
    for (Witness witness : witnesses) {
      var _ =
          ping.apply(witness.name)
              .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
              .thenRun(
                  () -> {
                    if (missing.decrementAndGet() == 0) {
                      refusal.complete(Optional.empty());
                    }
                  });
    }
    return witnesses.isEmpty()
        ? Optional.empty()
        : refusal
            .completeOnTimeout(Optional.of(NO_MAJORITY), PATIENCE_MS, TimeUnit.MILLISECONDS)
            .join();
  }

  private synchronized CompletableFuture<Void> majority() {
    return hasMajority() ? CompletableFuture.completedFuture(null) : regained.copy();
  }

  private synchronized Optional<String> review() {
    long timeOfDay = clocks.timeOfDay.getAsLong();
    if (Math.abs(timeOfDay - awakeAt) > LONGEST_UNNOTICED_PAUSE.toMillis()) {
      witnesses.forEach(Witness::forget);
    }
    awakeAt = timeOfDay;
    boolean urgent = isWaitingOut || !hasMajority();
    witnesses.forEach(witness -> witness.askIfDue(urgent));
    if (isWaitingOut && areEnoughToFence(Witness::hasOutlastedPredecessors)) {
      predecessors.noteOutlasted();
      isWaitingOut = false;
    }
    if (isWaitingOut) {
      return Optional.of(whatASuccessorAwaits());
    }
    return hasMajority() ? Optional.empty() : Optional.of(NO_MAJORITY);
  }

  private String whatASuccessorAwaits() {
    List<String> unheard =
        witnesses.stream().filter(it -> it.firstAnsweredAt == NEVER).map(it -> it.name).toList();
    String awaited =
        "the machine that this one replaces may still be answering its ledger, until %d s after"
            .formatted(SUCCESSOR_WAITS.toSeconds());
    return areEnoughToFence(it -> it.firstAnsweredAt != NEVER)
        ? awaited + " the verdict log first heard this one"
        : "%s this one has reached %s. They must be running, with the new deployment file"
            .formatted(awaited, String.join(" and ", unheard));
  }

  private boolean areEnoughToFence(Predicate<Witness> those) {
    return witnesses.stream().allMatch(those)
        || areMajority(those.and(it -> !predecessors.hasBeenReplaced(it.name)));
  }

  private boolean hasMajority() {
    return areMajority(Witness::vouches);
  }

  private boolean areMajority(Predicate<Witness> those) {
    return 2 * witnesses.stream().filter(those).count() > witnesses.size();
  }

  private boolean isWithin(Duration span, long since) {
    return since != NEVER && clocks.monotonic.getAsLong() - since < span.toMillis();
  }

  private final class Witness {
    final String name;
    long firstAnsweredAt = NEVER;

    /** When the last question was asked that it has answered. The answer may have been slow. */
    private long vouchedAt = NEVER;

    private long askedAt = NEVER;
    private long questions;
    private boolean isAsked;

    Witness(String name) {
      this.name = name;
    }

    boolean vouches() {
      return isWithin(TERM, vouchedAt);
    }

    boolean hasOutlastedPredecessors() {
      return firstAnsweredAt != NEVER && !isWithin(SUCCESSOR_WAITS, firstAnsweredAt);
    }

    /** After a pause, an answer to an earlier question proves nothing. */
    void forget() {
      questions++;
      isAsked = false;
      vouchedAt = NEVER;
      askedAt = NEVER;
    }

    void askIfDue(boolean urgent) {
      if (!isAsked && (!isWithin(RENEW_AFTER, askedAt) || (urgent && !vouches()))) {
        askedAt = clocks.monotonic.getAsLong();
        isAsked = true;
        long question = ++questions;
        var _ = ping.apply(name).whenComplete((_, failure) -> ended(question, failure == null));
      }
    }

    private void ended(long question, boolean answered) {
      synchronized (IngestLease.this) {
        if (question != questions) {
          return;
        }
        isAsked = false;
        if (answered) {
          vouchedAt = askedAt;
          if (firstAnsweredAt == NEVER) {
            firstAnsweredAt = clocks.monotonic.getAsLong();
          }
          if (hasMajority()) {
            regained.complete(null);
            regained = new CompletableFuture<>();
          }
        }
      }
    }
  }
}
