package obligo.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.control.ControlAnswer.Refusal;
import obligo.control.ControlAnswer.Terms;
import obligo.formats.Format;
import obligo.language.Amendment;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * Runs at the leader of the control log. It grants epochs to the partitions that report to it, and
 * changes the rules. It has one command on its way at a time, which it makes from committed state,
 * and it keeps nothing that a successor needs.
 *
 * <p>A grant is never taken back, so it stays true in any copy of its partition, and a change
 * starts after all of them. The partitions first get a little time to hear of the change. One whose
 * ledgers have only just begun then asks for epochs in which its owners can learn the new version.
 */
public final class ControlServer {
  /** The control log, as its leader sees it. */
  @FunctionalInterface
  public interface Log {
    /**
     * Appends a command for {@link ControlState#apply}. {@code whenCommitted} gets the state after
     * it, on the server's thread and with a {@link #step} to follow, unless the lead is lost first.
     */
    void append(byte[] command, Consumer<ControlState> whenCommitted);
  }

  /** How long it waits for a partition. A hub's failover takes less. */
  static final int PATIENCE_MS = 3_000;

  /** A caller forgets a call after 30 s. */
  private static final int SLOWEST_COMMITS_MS = 28_000;

  private static final int CONFIRM_EVERY_MS = 1_000;
  private static final int MOST_CALLS_A_PARTITION = 16;

  /** Whoever is refused asks again. So many make a command of about 200 KB. */
  static final int MOST_NOTES = 16_384;

  private static final String BEHIND =
      "the control log lacks records that %s has had from it, so it was"
          + " lost or put back from a copy. It has halted. Put back its own folders, restore"
          + " every process from the same copy, or run './obligo accept-loss'";

  private static final String NO_PAST =
      "this cluster was made by a restore, but its control log has none of the restored data. It has"
          + " halted. Put back its own folders if it had any. Only the first pack for a machine holds restored data, so otherwise restore and pack again."
          + " Or run './obligo accept-loss' to go on without it";

  private static final String TWO_HISTORIES =
      "%s have other rules for the same epochs, so one of them is from a history that was undone,"
          + " and may have logged wrong verdicts. Put back the right folders, or restore. Or empty the"
          + " three folders of the partition that is wrong, and accept the loss of its verdicts";
  private static final Refusal BUSY =
      new Refusal("the control log has yet to commit a record. See that it has a majority", 0);

  /**
   * A call waits only for what had to be confirmed when it came. A hub's later reports raise that,
   * perhaps faster than the log commits.
   *
   * @param reported how many commands its partition was known to have by then
   */
  private record Call(
      PartitionReport report,
      Consumer<ControlAnswer> answer,
      long untilMs,
      long toConfirm,
      long reported) {}

  private record Change(Proposal proposal, Consumer<Proposal.Outcome> done, long untilMs) {}

  /**
   * A record that somebody else has asked for. All that wait go into the next command, beside the
   * grants and confirmations, so that no number of them delays a verdict.
   */
  private record Note(
      ControlRecord record, Predicate<ControlState> isIn, Consumer<Optional<String>> done) {}

  private final Roster roster;
  private final long nonce;
  private final Log log;
  private final LatestReports reports;
  private final Deque<Call> calls = new ArrayDeque<>();

  /**
   * By partition: one call of a starting hub that waits for its commit, however slow that is. The
   * others time out, which tells the hub why it waits.
   */
  private final Map<Integer, Call> patientCalls = new TreeMap<>();

  private final List<Note> notes = new ArrayList<>();
  private final Backoff texts = new Backoff();

  /**
   * By process. Another replica may have shown it a command whose commit this server has yet to
   * hear of.
   */
  private final Map<String, ControlPosition> unverified = new TreeMap<>();

  /** By partition: the commands of a hub that is starting, and waits until they are confirmed. */
  private final long[] toConfirm;

  private ControlState state;

  /** Kept, since every step needs it and a roster of many nodes is slow to compare. */
  private boolean hasItsRoster;

  private boolean isAppending;
  private @Nullable Change change;
  private @Nullable LossAcceptance acceptance;
  private @Nullable String lossFound;
  private long confirmAtMs = Long.MIN_VALUE;

  /**
   * Begins a term of leadership.
   *
   * @param state has all that earlier leaders committed
   * @param roster what this process was started with
   * @param nonce a fresh random number
   */
  public ControlServer(ControlState state, Roster roster, long nonce, long nowMs, Log log) {
    this.state = state;
    this.roster = roster;
    this.nonce = nonce;
    this.log = log;
    hasItsRoster = state.admits(roster);
    reports = new LatestReports(roster.partitions(), nowMs);
    toConfirm = new long[roster.partitions()];
  }

  /**
   * Takes a hub's report. Call {@link #step} afterwards.
   *
   * @throws BadInput if there is no such partition
   */
  public void receive(PartitionReport report, long nowMs, Consumer<ControlAnswer> answer) {
    reports.add(report, nowMs);
    int partition = report.partition();
    if (report.isFirst()) {
      toConfirm[partition] = Math.max(toConfirm[partition], report.standing().commands());
    }
    if (hasItsRoster && isAhead(report)) {
      // It may only have been deposed, so it halts by a record, which then cannot commit.
      lossFound = BEHIND.formatted("partition " + report.partition());
    }
    if (calls.size() == MOST_CALLS_A_PARTITION * roster.partitions()) {
      calls.removeFirst();
    }
    boolean awaitsACommit =
        report.isFirst()
            && awaitsConfirmation(partition)
            && lossFound == null
            && refusal().isEmpty();
    if (awaitsACommit && !patientCalls.containsKey(partition)) {
      patientCalls.put(partition, callUntil(nowMs + SLOWEST_COMMITS_MS, report, answer));
    } else {
      long untilMs = nowMs + (awaitsACommit ? PATIENCE_MS : PartitionReport.EVERY_MS);
      calls.add(callUntil(untilMs, report, answer));
    }
  }

  private Call callUntil(long untilMs, PartitionReport report, Consumer<ControlAnswer> answer) {
    int partition = report.partition();
    return new Call(report, answer, untilMs, toConfirm[partition], reportedBy(partition));
  }

  private long reportedBy(int partition) {
    return reports.of(partition).orElseThrow().standing().commands();
  }

  /**
   * Halts the log if it lacks a position that this process has seen. Call {@link #step} afterwards.
   */
  public void witnessed(String process, ControlPosition position) {
    unverified.put(process, position);
  }

  /**
   * For a cluster that was restored, and so cannot be new: halts a log that was never founded. Call
   * {@link #step} afterwards.
   */
  public void requireAPast() {
    if (state.roster().isEmpty() && state.reopening().isEmpty() && state.haltReason().isEmpty()) {
      lossFound = NO_PAST;
    }
  }

  /**
   * Tries to change the rules. Call {@link #step} afterwards. If the lead is lost first, {@code
   * done} may never be called. Making the same proposal again then tells what became of it.
   */
  public void amend(Proposal proposal, long nowMs, Consumer<Proposal.Outcome> done) {
    Optional<Refusal> refusal = refusal();
    if (refusal.isPresent()) {
      done.accept(new Proposal.Failed(refusal.get().reason()));
    } else if (proposal.base() != state.rulebook().version()) {
      done.accept(outcomeOf(proposal));
    } else if (change != null) {
      done.accept(new Proposal.Failed("another change is under way"));
    } else {
      change = new Change(proposal, done, nowMs + PATIENCE_MS);
    }
  }

  /**
   * Call {@link #step} afterwards. If the lead is lost first, or another request comes, there is no
   * answer.
   */
  public void acceptLoss(LossAcceptance request) {
    if (state.haltReason().isPresent() && request.survey().present().isEmpty()) {
      request
          .done()
          .accept(
              Optional.of(
                  "the control log has lost its grants, so every node must say how far it is"));
    } else {
      acceptance = request;
    }
  }

  /**
   * Records that a site is gone for good. {@code done} gets the reason if that is refused, and is
   * never called if the lead is lost first. Call {@link #step} afterwards.
   */
  public void loseSite(String site, List<LostProcess> processes, Consumer<Optional<String>> done) {
    var record = new ControlRecord.SiteLost(site, processes);
    take(new Note(record, it -> it.lostProcesses().containsAll(processes), done));
  }

  /** The same for the end of a journal. */
  public void endJournal(JournalEnd end, Consumer<Optional<String>> done) {
    var record = new ControlRecord.JournalEnded(end);
    take(new Note(record, it -> it.endsOf(end.node()).contains(end), done));
  }

  /**
   * The same for {@link ControlState#lanes}.
   *
   * @throws BadInput if no hub can have so many
   */
  public void setLanes(int lanes, Consumer<Optional<String>> done) {
    if (!ControlState.isLaneSetting(lanes)) {
      throw new BadInput("a hub has 0, 1, 2, 4 or 8 lanes");
    }
    take(new Note(new ControlRecord.LanesSet(lanes), it -> it.lanes() == lanes, done));
  }

  private void take(Note note) {
    if (answerIfSettled(note)) {
      return;
    }
    if (notes.size() < MOST_NOTES) {
      notes.add(note);
    } else {
      note.done.accept(Optional.of(BUSY.reason()));
    }
  }

  private boolean answerIfSettled(Note note) {
    Optional<String> refusal = refusal().map(Refusal::reason);
    boolean isSettled = refusal.isPresent() || note.isIn.test(state);
    if (isSettled) {
      note.done.accept(refusal);
    }
    return isSettled;
  }

  /**
   * Why its state may not be shown as the cluster's. A new leader first gives the partitions time
   * to show that they are ahead of it.
   */
  public Optional<String> whyUnavailable(long nowMs) {
    boolean isUnchecked = lossFound != null || reports.awaitsFirstWord(nowMs);
    return refusal()
        .map(Refusal::reason)
        .or(
            () ->
                Optional.of("the control log has only just got a leader").filter(_ -> isUnchecked));
  }

  /** Returns when to call again, or Long.MAX_VALUE. */
  public long step(long nowMs) {
    if (!isAppending) {
      unverified.forEach(this::verify);
      unverified.clear();
      List<ControlRecord> records = dueRecords(nowMs);
      if (!records.isEmpty()) {
        isAppending = true;
        log.append(state.command(records), this::committed);
      }
    }
    patientCalls.values().removeIf(call -> answerIfDue(call, nowMs));
    calls.removeIf(call -> answerIfDue(call, nowMs));
    long callMs =
        Stream.concat(patientCalls.values().stream(), calls.stream())
            .mapToLong(Call::untilMs)
            .min()
            .orElse(Long.MAX_VALUE);
    return change == null || isAppending ? callMs : Math.min(callMs, change.untilMs);
  }

  private void verify(String process, ControlPosition position) {
    if (!state.contains(position)) {
      lossFound = BEHIND.formatted("the process " + process);
    }
  }

  private void committed(ControlState next) {
    lossFound = state.haltReason().isPresent() ? null : lossFound;
    if (state.roster().isPresent() != next.roster().isPresent()) {
      hasItsRoster = next.admits(roster);
    }
    state = next;
    isAppending = false;
    if (change != null && change.proposal.base() != next.rulebook().version()) {
      endChange(outcomeOf(change.proposal));
    }
    notes.removeIf(this::answerIfSettled);
    next.haltReason().ifPresent(reason -> endChange(new Proposal.Failed(reason)));
  }

  private List<ControlRecord> dueRecords(long nowMs) {
    List<ControlRecord> records = new ArrayList<>();
    if (!hasItsRoster) {
      return records;
    } else if (state.haltReason().isPresent()) {
      if (acceptance != null && acceptance.survey().present().isPresent()) {
        reopen(acceptance, records);
      }
    } else if (lossFound != null) {
      acceptance = null; // The operator cannot have meant this loss.
      records.add(new ControlRecord.Halted(lossFound));
    } else if (state.roster().isEmpty()) {
      found(records);
    } else {
      govern(nowMs, records);
      notes.stream().map(Note::record).distinct().forEach(records::add);
    }
    return records;
  }

  /** What a log that is founded and sound does for the partitions. */
  private void govern(long nowMs, List<ControlRecord> records) {
    if (acceptance != null) {
      accept(acceptance, records);
    } else if (change != null && !isAwaitedByAHub()) {
      enactIfDue(change, nowMs, records);
    } else {
      if (change == null) {
        grant(records);
      }
      confirmIfDue(nowMs, records);
    }
  }

  private boolean isAwaitedByAHub() {
    return IntStream.range(0, toConfirm.length).anyMatch(this::awaitsConfirmation);
  }

  private boolean awaitsConfirmation(int partition) {
    return toConfirm[partition] > state.accountOf(partition).confirmed();
  }

  private void reopen(LossAcceptance request, List<ControlRecord> records) {
    if (!reports.haveAllToldTheirLineage()) {
      return;
    }
    Optional<String> conflict = reports.whoDisagree(Lineage.of(state.rulebook()));
    if (conflict.isPresent()) {
      acceptance = null;
      request.done().accept(conflict.map(TWO_HISTORIES::formatted));
      return;
    }
    reports.keepOnlyTheLast();
    Arrays.fill(toConfirm, 0);
    records.add(new ControlRecord.Reopened(request.stamp(), request.survey().reached()));
  }

  /**
   * Partitions of format level 1 agreed on their versions among themselves. One that reports has
   * stopped doing so. So once all have reported and their versions are here, none can be missing.
   */
  private void found(List<ControlRecord> records) {
    int version = state.rulebook().version();
    for (PartitionReport report : reports.all()) {
      RuleVersion offered = report.offered();
      if (offered != null && offered.number() == version + 1) {
        records.add(new ControlRecord.RulesChanged(offered));
        return;
      }
    }
    if (reports.unheard().isEmpty()
        && reports.all().stream().allMatch(report -> report.standing().version() <= version)) {
      Optional<ControlRecord.Reopened> again = state.reopening();
      long incarnation = again.map(ControlRecord.Reopened::stamp).orElse(nonce);
      records.add(new ControlRecord.Founded(incarnation, Format.LEVEL, roster));
      if (again.isEmpty()) {
        grant(records);
        return;
      }
      for (PartitionReport report : reports.all()) {
        records.add(LossAcceptance.after(again.get(), acceptance, report, reports, state));
      }
    }
  }

  private void accept(LossAcceptance request, List<ControlRecord> records) {
    for (int partition = 0; partition < roster.partitions(); partition++) {
      long lastStamp = state.accountOf(partition).loss().map(AcceptedLoss::stamp).orElse(0L);
      if (reports.hasHalted(partition) && lastStamp < request.stamp()) {
        records.add(request.of(partition, state));
      }
    }
    Optional<String> whyToWait = request.whyToWait().filter(_ -> !records.isEmpty());
    if (records.isEmpty() || whyToWait.isPresent()) {
      records.clear();
      acceptance = null;
      request.done().accept(whyToWait);
    }
  }

  private void grant(List<ControlRecord> records) {
    for (PartitionReport report : reports.all()) {
      PartitionStanding standing = report.standing();
      EpochGrant last = state.grantOf(report.partition());
      if (standing.grant().equals(last.mark())
          && (last.equals(EpochGrant.NONE)
              || standing.expectsChange()
              || report.wanted() > last.limit())) {
        long limit = Math.max(report.wanted(), last.limit());
        records.add(new ControlRecord.Granted(report.partition(), limit));
      }
    }
  }

  private void confirmIfDue(long nowMs, List<ControlRecord> records) {
    if ((nowMs >= confirmAtMs || isAwaitedByAHub()) && confirm(reports.all(), records)) {
      confirmAtMs = nowMs + CONFIRM_EVERY_MS;
    }
  }

  /** Returns whether any of them has come further than is logged. */
  private boolean confirm(List<PartitionReport> heard, List<ControlRecord> records) {
    int before = records.size();
    for (PartitionReport report : heard) {
      if (report.standing().commands() > state.accountOf(report.partition()).confirmed()) {
        records.add(new ControlRecord.Confirmed(report.partition(), report.standing().commands()));
      }
    }
    return records.size() > before;
  }

  private void enactIfDue(Change pending, long nowMs, List<ControlRecord> records) {
    long notice = state.earliestNotice();
    List<PartitionReport> ready = new ArrayList<>();
    boolean expectsMore = false;
    for (int partition = 0; partition < roster.partitions(); partition++) {
      EpochGrant grant = state.grantOf(partition);
      Optional<PartitionReport> report =
          reports
              .of(partition)
              .filter(it -> it.standing().expectsChange())
              .filter(it -> it.standing().grant().equals(grant.mark()));
      report.ifPresent(ready::add);
      expectsMore |= report.isEmpty() && !reports.isAbsent(partition, nowMs);
      notice = Math.max(notice, report.map(PartitionReport::wanted).orElse(0L));
    }
    if (nowMs < pending.untilMs && (expectsMore || ready.isEmpty())) {
      return;
    }
    if (ready.isEmpty()) {
      endChange(new Proposal.Failed("no partition of the verdict log answers the control log"));
      return;
    }
    RuleVersion version = pending.proposal.after(state.rulebook(), notice);
    Optional<Proposal.TooLate> tooLate = pending.proposal.tooLateAs(version);
    if (tooLate.isPresent()) {
      endChange(tooLate.get());
    } else {
      confirm(ready, records);
      records.add(new ControlRecord.RulesChanged(version));
    }
    grant(records);
  }

  private void endChange(Proposal.Outcome outcome) {
    Change ended = change;
    change = null;
    if (ended != null) {
      ended.done.accept(outcome);
    }
  }

  /** A proposal that is made again, because its answer was lost, gets the same answer. */
  private Proposal.Outcome outcomeOf(Proposal proposal) {
    return state
        .versionAfter(proposal.base())
        .filter(version -> Amendment.askForTheSame(version.text(), proposal.text()))
        .<Proposal.Outcome>map(version -> new Proposal.Enacted(version.number(), version.start()))
        .orElseGet(() -> new Proposal.Stale(state.rulebook().version()));
  }

  private boolean answerIfDue(Call call, long nowMs) {
    PartitionReport report = call.report;
    PartitionStanding standing = report.standing();
    ControlAnswer answer =
        refusal()
            .or(
                () ->
                    Optional.of(BUSY)
                        .filter(
                            _ ->
                                lossFound != null
                                    || call.toConfirm
                                        > state.accountOf(report.partition()).confirmed()))
            .<ControlAnswer>map(refusal -> refusal)
            .orElseGet(() -> termsFor(call, nowMs));
    boolean isNews =
        switch (answer) {
          case Terms terms ->
              report.isFirst()
                  || terms.affect(standing)
                  || (terms.announcesChange() && !standing.expectsChange());
          case Refusal(_, int wanted) ->
              wanted > 0
                  && wanted <= standing.version()
                  && (report.offered() == null || report.offered().number() != wanted);
        };
    if (!isNews && nowMs < call.untilMs) {
      return false;
    }
    call.answer.accept(answer);
    return true;
  }

  private Terms termsFor(Call call, long nowMs) {
    PartitionReport report = call.report;
    int partition = report.partition();
    long reported = awaitsConfirmation(partition) ? call.reported : reportedBy(partition);
    PartitionAccount account = state.accountOf(partition);
    long confirmed = Math.max(reported, account.confirmed());
    RuleVersion next =
        state
            .versionAfter(report.standing().version())
            // A deposed hub must not use up the turns of the one that leads.
            .filter(
                _ ->
                    report.standing().commands() >= confirmed
                        || account.predatesLoss(report.standing()))
            .filter(it -> texts.allows(partition, it.number(), it.text().length, nowMs))
            .orElse(null);
    return new Terms(
        state.rulebook().version(),
        next,
        account.grant(),
        confirmed,
        change != null,
        account.loss());
  }

  private Optional<Refusal> refusal() {
    if (!hasItsRoster) {
      return Optional.of(
          new Refusal(
              "the control log was founded with other seats than the deployment file now gives."
                  + " Its own are "
                  + state.roster().orElseThrow().controlSeats()
                  + ". Give the processes the sites that they had",
              0));
    } else if (state.roster().isEmpty() && state.haltReason().isEmpty()) {
      return Optional.of(
          new Refusal(
              "at its first start the control log needs every partition of the verdict log, and has"
                  + " yet to hear from "
                  + reports.unheard(),
              state.rulebook().version() + 1));
    }
    return state.haltReason().map(reason -> new Refusal(reason, 0));
  }

  private boolean isAhead(PartitionReport report) {
    PartitionStanding standing = report.standing();
    return (state.reopening().isEmpty() && state.accountOf(report.partition()).isBehind(standing))
        || (state.roster().isPresent() && standing.version() > state.rulebook().version());
  }
}
