package obligo.node.host;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import obligo.storage.ChangePromise;
import obligo.storage.ChangePromise.Holds;
import obligo.storage.Journal;

/**
 * Gives a journal's {@link ChangePromise}s, and ends them. Whichever replica leads asks the control
 * log for the outcome by itself, so a promise needs nothing more of the request that it was given
 * to. Any thread may call it.
 */
final class PromiseKeeper {
  private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(1);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

  /** The node's source is that of this version, once the change of that promise is decided. */
  private record Outcome(long promiseId, int sourceVersion) {}

  private final Journal journal;
  private final OutcomeCalls control;
  private final BooleanSupplier leads;
  private final IntPredicate goesBy;
  private final AtomicBoolean isSettling = new AtomicBoolean();
  private volatile Outcome outcome = new Outcome(0, 0);

  /** {@code goesBy} says whether the journal binds later leaders to the source of that version. */
  PromiseKeeper(Journal journal, OutcomeCalls control, BooleanSupplier leads, IntPredicate goesBy) {
    this.journal = journal;
    this.control = control;
    this.leads = leads;
    this.goesBy = goesBy;
  }

  /** Returns whether the promise is saved. */
  boolean give(Holds holds) {
    boolean isSaved = journal.save(new ChangePromise(new SecureRandom().nextLong(), holds)).join();
    tend();
    return isSaved;
  }

  boolean holdsRestatements() {
    return journal.promise().stands();
  }

  /** Whether a change may have replaced the source of that version. */
  boolean holdsTheSourceOf(int version) {
    ChangePromise promise = journal.promise();
    Outcome known = outcome;
    return promise.holds() == Holds.THE_SOURCE
        && (known.promiseId != promise.id() || known.sourceVersion > version);
  }

  void tend() {
    if (hasAPromiseToEnd() && isSettling.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::settle);
    }
  }

  private boolean hasAPromiseToEnd() {
    return journal.promise().stands() && leads.getAsBoolean();
  }

  private void settle() {
    try {
      for (; hasAPromiseToEnd(); LockSupport.parkNanos(BETWEEN_LOOKS.toNanos())) {
        ChangePromise promise = journal.promise();
        Outcome known = outcome;
        if (known.promiseId != promise.id()) {
          askAbout(promise);
        } else if (promise.holds() != Holds.THE_SOURCE || goesBy.test(known.sourceVersion)) {
          var _ = journal.save(promise.ended()).join();
        }
      }
    } finally {
      isSettling.set(false);
    }
  }

  /** The question follows the promise, so its answer covers that change and all earlier ones. */
  private void askAbout(ChangePromise promise) {
    var answered = new CompletableFuture<Boolean>();
    control.ask(
        version -> {
          note(new Outcome(promise.id(), version));
          answered.complete(true);
        });
    answered.completeOnTimeout(false, BETWEEN_QUESTIONS.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** A late answer about an earlier promise must not displace that about the present one. */
  private synchronized void note(Outcome heard) {
    if (heard.promiseId == journal.promise().id()) {
      outcome = heard;
    }
  }
}
