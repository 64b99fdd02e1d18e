package obligo.node.host;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import obligo.control.AcceptedLoss;
import obligo.control.ControlAnswer;
import obligo.control.ControlPosition;
import obligo.control.ControlServer;
import obligo.control.ControlState;
import obligo.control.JournalEnd;
import obligo.control.LossAcceptance;
import obligo.control.LossSurvey;
import obligo.control.LostProcess;
import obligo.control.PartitionReport;
import obligo.control.Proposal;
import obligo.control.Roster;
import obligo.language.Rulebook;
import obligo.node.report.Diagnosis;
import obligo.node.report.Trouble;
import obligo.storage.ControlLog;
import obligo.storage.Leadership;
import obligo.storage.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica of the control log. While it leads, one thread runs its {@link ControlServer}. */
public final class ControlReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlReplica.class);
  private static final Duration AMENDING = Duration.ofSeconds(8);

  /** How long a command waits for witnesses. Two such waits must fit well in a grant. */
  private static final int ROLL_CALL_MS = 500;

  /** The same for a new leader, which may have no links yet. */
  private static final int FIRST_ROLL_CALL_MS = 1_500;

  private static final Proposal.Outcome LEAD_HAS_MOVED =
      new Proposal.Failed("the control log has another leader, or is too busy");

  private static final long ORIGIN_NANOS = System.nanoTime();

  /** {@code decided} completes once its {@link #amendAfter} has been committed, or never can be. */
  private record PreparedChange(boolean needsAddedEvents, CompletableFuture<Boolean> decided) {}

  private final ControlThread thread = new ControlThread(ControlReplica::nowMs);
  private final Roster roster;
  private final Supplier<RollCall> rollCall;
  private final boolean isRestored;

  /** The store may report a lead before it has returned the log. */
  private final CompletableFuture<ControlLog> log = new CompletableFuture<>();

  // Only the thread uses these.
  private final Map<String, ControlPosition> shownEarly = new HashMap<>();

  private final List<PreparedChange> preparedChanges = new ArrayList<>();

  private OptionalLong termLed = OptionalLong.empty();
  private @Nullable ControlServer server;

  ControlReplica(
      Roster roster, Rulebook first, Store store, Supplier<RollCall> rollCall, boolean isRestored) {
    this.rollCall = rollCall;
    this.isRestored = isRestored;
    this.roster = roster;
    log.complete(store.openControlLog(roster.controlSeats(), first, new Terms()));
  }

  /**
   * The versions of the rules, if this replica leads, may speak for the cluster, and a majority
   * confirms that it has all that was committed before this call. It waits a few seconds at most.
   */
  public Optional<Rulebook> confirmedRules() {
    return this.<Boolean>ask(
            (leading, answer) -> answer.accept(leading.whyUnavailable(nowMs()).isEmpty()))
        .filter(isAvailable -> isAvailable)
        .flatMap(
            _ ->
                log.join()
                    .committedState()
                    .handle((state, _) -> Optional.ofNullable(state).map(ControlState::rulebook))
                    .join());
  }

  /**
   * The same as {@link #confirmedRules}, once each {@link #amendAfter} that has begun is decided.
   * Only by these may a journal end its promise.
   */
  Optional<Rulebook> decidedRules() {
    return rulesAfter(_ -> true);
  }

  /**
   * The same, but it waits only for the changes that need added events of sources. Only by these
   * may a source pass records over.
   */
  public Optional<Rulebook> settledRules() {
    return rulesAfter(PreparedChange::needsAddedEvents);
  }

  private Optional<Rulebook> rulesAfter(Predicate<PreparedChange> isAwaited) {
    return this.<Boolean>ask(
            (_, answer) -> {
              var _ =
                  CompletableFuture.allOf(
                          preparedChanges.stream()
                              .filter(isAwaited)
                              .map(PreparedChange::decided)
                              .toArray(CompletableFuture[]::new))
                      .thenRun(() -> answer.accept(true));
            })
        .flatMap(_ -> confirmedRules());
  }

  /**
   * The same as {@link #amend} with what {@code preparation} gives, unless that throws. From its
   * start on, no replica's {@link #decidedRules} lack the change if that is ever made. So it is
   * made only in this term.
   */
  public Optional<Proposal.Outcome> amendAfter(
      Supplier<Proposal> preparation, boolean needsAddedEvents) {
    var decided = new CompletableFuture<Boolean>();
    var change = new PreparedChange(needsAddedEvents, decided);
    boolean mayBeProposed = false;
    try {
      if (this.<Boolean>ask((_, noted) -> noted.accept(notePrepared(change))).isEmpty()) {
        return Optional.of(LEAD_HAS_MOVED);
      }
      Proposal proposal = preparation.get();
      var outcome = new CompletableFuture<Proposal.Outcome>();
      var _ = outcome.thenRun(() -> decided.complete(true));
      run(
          () -> {
            if (server == null || decided.isDone()) {
              outcome.complete(LEAD_HAS_MOVED);
            } else {
              server.amend(proposal, nowMs(), outcome::complete);
            }
          });
      mayBeProposed = true;
      return await(outcome.copy());
    } finally {
      if (!mayBeProposed) {
        decided.complete(true);
      }
    }
  }

  private boolean notePrepared(PreparedChange change) {
    preparedChanges.removeIf(it -> it.decided.isDone());
    return preparedChanges.add(change);
  }

  /** Puts a proposal to the server, and waits. Empty if it is not known what became of it. */
  public Optional<Proposal.Outcome> amend(Proposal proposal) {
    return ask((leading, done) -> leading.amend(proposal, nowMs(), done));
  }

  /**
   * Lets what has halted go on, if this replica leads, and waits. Returns why that was not done.
   *
   * @param survey it is made only by the leader
   * @param givesUp see {@link LossAcceptance}
   */
  public Optional<String> acceptLoss(Supplier<LossSurvey> survey, boolean givesUp) {
    if (this.<Boolean>ask((_, leads) -> leads.accept(true)).isEmpty()) {
      return leaderSeat().isPresent()
          ? Optional.empty()
          : Optional.of("the control log has no leader");
    }
    LossSurvey found = survey.get();
    long stamp = AcceptedLoss.stampAt(Instant.now().getEpochSecond());
    return this.<Optional<String>>ask(
            (leading, done) -> leading.acceptLoss(new LossAcceptance(stamp, found, givesUp, done)))
        .orElse(Optional.of("the control log waits for a partition, or has lost its leader"));
  }

  /** Completes once it is recorded or refused. Fails unless this replica leads. */
  CompletableFuture<Optional<String>> endJournal(JournalEnd end) {
    return post((leading, done) -> leading.endJournal(end, done));
  }

  /** Completes once it is recorded. Fails if it is refused, or this replica does not lead. */
  CompletableFuture<?> recordLoss(String site, List<LostProcess> processes) {
    return this.<Optional<String>>post((leading, done) -> leading.loseSite(site, processes, done))
        .thenAccept(
            refusal -> {
              if (refusal.isPresent()) {
                throw new IllegalStateException(refusal.get());
              }
            });
  }

  /** Has the loss of a site recorded, if this replica leads, and waits. Returns why it is not. */
  Optional<String> loseSite(String site, List<LostProcess> processes) {
    if (state().lostProcesses().containsAll(processes)) {
      return Optional.empty();
    }
    return this.<Optional<String>>ask((leading, done) -> leading.loseSite(site, processes, done))
        .orElse(Optional.of("the control log has yet to record it"));
  }

  /**
   * Records {@link ControlState#lanes}, if this replica leads, and waits. Returns why it has not.
   */
  public Optional<String> setLanes(int lanes) {
    return this.<Optional<String>>ask((leading, done) -> leading.setLanes(lanes, done))
        .orElse(Optional.of("the control log has yet to record it"));
  }

  /** Why the control log does not serve, if this replica knows of more than a failover. */
  public Optional<String> whyHalted() {
    return state().haltReason().or(() -> log.join().whyHalted());
  }

  OptionalInt leaderSeat() {
    return log.join().status().leaderSeat();
  }

  String phase() {
    return log.join().status().phase().name().toLowerCase(Locale.ROOT);
  }

  /** Never blocks. Fails unless this replica leads, and may never complete if it stops to. */
  CompletableFuture<ControlAnswer> answer(PartitionReport report) {
    return post((leading, answer) -> leading.receive(report, nowMs(), answer));
  }

  /** What this replica has applied. */
  public ControlState state() {
    return log.join().state();
  }

  /** The state once it has all that was committed before this call. Fails without a majority. */
  CompletableFuture<ControlState> committedState() {
    return log.join().committedState();
  }

  /** What is wrong with this replica or its group, if anything is. */
  Optional<Trouble> trouble() {
    return whyHalted()
        .map(why -> Trouble.Cause.STOPPED.of(Diagnosis.CONTROL_LOG, why))
        .or(
            () ->
                Optional.of(Diagnosis.noLeader(Diagnosis.CONTROL_LOG))
                    .filter(_ -> leaderSeat().isEmpty()))
        .or(() -> thread.whyOverdue().map(Diagnosis::controlLogOverdue));
  }

  /** See {@link ControlServer#witnessed}. It does nothing unless this replica leads. */
  void witnessed(String process, ControlPosition position) {
    run(
        () -> {
          if (server != null) {
            server.witnessed(process, position);
          } else if (termLed.isPresent()) {
            shownEarly.put(process, position);
          }
        });
  }

  @Override
  public void close() {
    thread.close();
  }

  private <T> Optional<T> ask(BiConsumer<ControlServer, Consumer<T>> question) {
    return await(post(question));
  }

  private static <T> Optional<T> await(CompletableFuture<T> future) {
    return future
        .orTimeout(AMENDING.toMillis(), TimeUnit.MILLISECONDS)
        .handle((answer, _) -> Optional.ofNullable(answer))
        .join();
  }

  private <T> CompletableFuture<T> post(BiConsumer<ControlServer, Consumer<T>> question) {
    if (thread.isFull()) {
      return CompletableFuture.failedFuture(new IOException("the control log is too busy"));
    }
    var answer = new CompletableFuture<T>();
    run(
        () -> {
          if (server == null) {
            answer.completeExceptionally(new IOException("it does not lead the control log"));
          } else {
            question.accept(server, answer::complete);
          }
        });
    return answer;
  }

  private void run(Runnable task) {
    thread.execute(
        () -> {
          try {
            task.run();
            step();
          } catch (RuntimeException e) {
            LOG.error("The control log's server failed, and goes on from what is committed", e);
          }
        });
  }

  private void step() {
    thread.setAlarm(server == null ? Long.MAX_VALUE : server.step(nowMs()), () -> run(() -> {}));
  }

  private void append(long term, byte[] command, Consumer<ControlState> whenCommitted) {
    thread.beginCommit();
    // A command fails only with its term, of which the store then tells.
    var _ =
        log.join()
            .append(term, command)
            .thenAccept(
                state -> {
                  state.haltReason().ifPresent(why -> LOG.error("This cluster stops: {}", why));
                  onceWitnessed(state, ROLL_CALL_MS, () -> committed(term, state, whenCommitted));
                });
  }

  private void committed(long term, ControlState state, Consumer<ControlState> whenCommitted) {
    if (termLed.equals(OptionalLong.of(term))) {
      thread.endCommit();
    }
    whenCommitted.accept(state);
  }

  private void onceWitnessed(ControlState state, int patienceMs, Runnable task) {
    var _ = rollCall.get().show(state.position(), patienceMs).thenRun(() -> run(task));
  }

  private void serve(long term) {
    if (!termLed.equals(OptionalLong.of(term))) {
      return;
    }
    server =
        new ControlServer(
            state(),
            roster,
            new SecureRandom().nextLong(),
            nowMs(),
            (command, whenCommitted) -> append(term, command, whenCommitted));
    if (isRestored) {
      server.requireAPast();
    }
    shownEarly.forEach(server::witnessed);
    shownEarly.clear();
  }

  private static long nowMs() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  private final class Terms implements Leadership {
    @Override
    public void gained(long term) {
      LOG.info("Leading the control log in term {}", term);
      run(
          () -> {
            termLed = OptionalLong.of(term);
            onceWitnessed(state(), FIRST_ROLL_CALL_MS, () -> serve(term));
          });
    }

    @Override
    public void lost() {
      LOG.info("No longer leading the control log");
      run(
          () -> {
            termLed = OptionalLong.empty();
            server = null;
            preparedChanges.forEach(change -> change.decided.complete(true));
            thread.endCommit();
            shownEarly.clear();
          });
    }
  }
}
