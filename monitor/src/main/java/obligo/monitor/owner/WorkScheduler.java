package obligo.monitor.owner;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import obligo.monitor.plan.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Shares the work of progression among rules. While there is credit, an instance is progressed as
 * soon as it has news. Beyond that it joins its rule's queue, and the queues are served fairly, by
 * the work that each has had. So a costly rule waits for itself, and a cheap one hardly at all.
 */
final class WorkScheduler {
  /** A rule counts as costly once it has been behind for so many steps in a row. */
  static final int COSTLY_AFTER_STEPS = 50;

  /**
   * So that an operator who sees the rule named has time to remove it, though it comes and goes.
   */
  private static final int STAYS_COSTLY_MS = 30_000;

  /** More than an ordinary instance needs, so that mere volume never makes a rule wait. */
  private static final int CREDIT_A_CASE = 512;

  /** For waking an instance at all. It keeps steps short, and is not counted against the epoch. */
  private static final int WORK_A_TURN = 128;

  /** With no credit left, a rule that is not behind still gets this part of an epoch's work. */
  private static final int GUARANTEED_PART = 256;

  /** An instance that waits for its turn. */
  record Waiting(Case open, int slot, long newsEpoch) {}

  /** One rule, in one version. */
  static final class Account {
    final Plan plan;
    final int rule;
    private final Queue<Waiting> queue = new ArrayDeque<>(0);
    private long served;
    private double guaranteeUsedUntilMs = Double.NEGATIVE_INFINITY;
    private int stepsBehind;
    private boolean abandoned;

    private Account(Plan plan, int rule) {
      this.plan = plan;
      this.rule = rule;
    }

    int waiting() {
      return queue.size();
    }

    /** Whether it was changed or removed while it was costly, so that no more work goes into it. */
    boolean isAbandoned() {
      return abandoned;
    }

    void abandon() {
      abandoned = true;
    }
  }

  private final long workAStep;
  private final long workAnEpoch;
  private final int epochMs;
  private final IdentityHashMap<Plan, @Nullable Account[]> accounts = new IdentityHashMap<>();
  private final Queue<Account> behind =
      new PriorityQueue<>(Comparator.comparingLong(account -> account.served));
  private final Map<Account, Long> costlyUntilMs = new LinkedHashMap<>();
  private long nowMs;
  private boolean begun;
  private long stepCredit;
  private double epochCredit;
  private long lastServed;
  private boolean anyQueued;

  WorkScheduler(long workAStep, long workAnEpoch, int epochMs) {
    this.workAStep = workAStep;
    this.workAnEpoch = workAnEpoch;
    this.epochMs = epochMs;
    this.stepCredit = workAStep;
    this.epochCredit = workAnEpoch;
  }

  /**
   * Renews the credit.
   *
   * @param isClosed whether the node has closed, so that waiting would gather little more news
   */
  void beginStep(long newNowMs, boolean isClosed) {
    double earned = begun ? (double) workAnEpoch * (newNowMs - nowMs) / epochMs : 0;
    epochCredit =
        Math.max(
            epochCredit,
            isClosed ? (double) workAStep : Math.min((double) workAnEpoch, epochCredit + earned));
    stepCredit = workAStep;
    nowMs = newNowMs;
    begun = true;
  }

  void grantForNewCase() {
    stepCredit += CREDIT_A_CASE;
    epochCredit += CREDIT_A_CASE;
  }

  Account account(Plan plan, int rule) {
    @Nullable Account[] all =
        accounts.computeIfAbsent(plan, each -> new Account[each.rules().size()]);
    Account account = all[rule];
    if (account == null) {
      account = new Account(plan, rule);
      all[rule] = account;
    }
    return account;
  }

  boolean mayRunNow(Account account) {
    return account.queue.isEmpty() && (hasCredit() || account.guaranteeUsedUntilMs <= nowMs);
  }

  /** Charges for an instance that did not wait. */
  void charge(Account account, long work) {
    if (hasCredit()) {
      spend(work);
    } else {
      account.guaranteeUsedUntilMs =
          Math.max(account.guaranteeUsedUntilMs, (double) (nowMs - epochMs))
              + (double) work * GUARANTEED_PART * epochMs / workAnEpoch;
    }
  }

  void enqueue(Account account, Waiting instance) {
    if (account.queue.isEmpty()) {
      account.served = Math.max(account.served, lastServed);
      behind.add(account);
    }
    account.queue.add(instance);
    anyQueued = true;
  }

  /**
   * Gives a step's work to the queues. {@code turn} progresses one instance and returns its work.
   */
  void serve(ToLongFunction<Waiting> turn) {
    if (behind.isEmpty() || epochCredit <= 0) {
      return;
    }
    stepCredit = workAStep;
    while (hasCredit() && !behind.isEmpty()) {
      Account account = behind.remove();
      long work = turn.applyAsLong(account.queue.remove());
      spend(work);
      lastServed = account.served;
      account.served += WORK_A_TURN + work;
      if (account.queue.isEmpty()) {
        account.stepsBehind = 0;
      } else {
        behind.add(account);
      }
    }
    for (Account account : behind) {
      if (++account.stepsBehind >= COSTLY_AFTER_STEPS) {
        noteCostly(account);
      }
    }
  }

  /** When there is credit for an instance that waits, or {@code Long.MAX_VALUE} if none does. */
  long dueMs() {
    if (behind.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return epochCredit > 0 ? nowMs : nowMs + 1 + (long) (-epochCredit * epochMs / workAnEpoch);
  }

  /** Whether any instance has had to wait since the last call. */
  boolean takeAnyQueued() {
    boolean any = anyQueued;
    anyQueued = !behind.isEmpty();
    return any;
  }

  Stream<Account> costly() {
    costlyUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
    return List.copyOf(costlyUntilMs.keySet()).stream();
  }

  void noteCostly(Account account) {
    costlyUntilMs.put(account, nowMs + STAYS_COSTLY_MS);
  }

  private boolean hasCredit() {
    return stepCredit > 0 && epochCredit > 0;
  }

  private void spend(long work) {
    stepCredit -= WORK_A_TURN + work;
    epochCredit -= (double) work;
  }
}
