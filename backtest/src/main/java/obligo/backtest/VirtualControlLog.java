package obligo.backtest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import obligo.control.AcceptedLoss;
import obligo.control.ControlAnswer;
import obligo.control.ControlPosition;
import obligo.control.ControlServer;
import obligo.control.ControlState;
import obligo.control.JournalEnd;
import obligo.control.LossAcceptance;
import obligo.control.LossSurvey;
import obligo.control.PartitionReport;
import obligo.control.Proposal;
import obligo.control.Roster;
import obligo.formats.ByteReader;
import obligo.language.Rulebook;
import obligo.model.Layout;
import obligo.transport.Address;
import org.jspecify.annotations.Nullable;

/** The control log of a {@link VirtualCluster}: its committed state, and its leaders' servers. */
public final class VirtualControlLog {
  private static final long UNIX_SECONDS_AT_THE_START = 1_800_000_000;
  private static final int ASK_AGAIN_MS = 1_000;

  private final VirtualTime time;
  private final Conditions conditions;
  private final Rulebook first;
  private final Roster roster;

  /** Those that have been deposed still answer, until they are stopped. */
  private final List<Leader> running = new ArrayList<>();

  private ControlState state;
  private @Nullable Leader leader;
  private long terms;

  VirtualControlLog(VirtualTime time, Conditions conditions, Rulebook first, Layout layout) {
    this.time = time;
    this.conditions = conditions;
    this.first = first;
    state = new ControlState(first);
    roster =
        new Roster(
            first.version(1).ruleSet().topology().nodes(),
            Collections.nCopies(layout.participants(), List.of()),
            List.of());
  }

  /** The versions that it has committed. */
  public Rulebook rulebook() {
    return state.rulebook();
  }

  public boolean hasLeader() {
    return leader != null;
  }

  /** Starts a new leader, from a snapshot. The one before runs on for so long, unaware. */
  public void lead(long deposedRunsMs) {
    Leader deposed = leader;
    if (deposed != null) {
      time.after(deposedRunsMs, () -> running.remove(deposed));
    }
    state = ControlState.load(first, new ByteReader(copy()));
    leader = new Leader();
    running.add(leader);
  }

  /** Stops every leader. The command that is on its way commits, unanswered, or else is lost. */
  public void stop(boolean lastCommandCommits) {
    if (leader != null && leader.inFlight != null && lastCommandCommits) {
      state = state.apply(leader.inFlight);
    }
    leader = null;
    running.clear();
  }

  /** What is committed, for {@link #restore}. */
  public byte[] copy() {
    return state.snapshot();
  }

  /** Goes back to a copy, with a new leader. */
  public void restore(byte[] copy) {
    stop(false);
    state = ControlState.load(first, new ByteReader(copy));
    lead(0);
  }

  /** The same, while some process remembers how far the log had come. */
  public void restoreBeforeAWitness(byte[] copy) {
    ControlPosition seen = state.position();
    restore(copy);
    Leader restored = Objects.requireNonNull(leader);
    restored.run(() -> restored.server.witnessed("witness", seen));
  }

  /**
   * Does what an operator would, if there is a leader. No node has ended the epoch {@code present}.
   */
  public void acceptLoss(long present) {
    acceptLoss(new LossSurvey(present, Map.of()));
  }

  public void acceptLoss(LossSurvey survey) {
    Leader asked = leader;
    var request =
        new LossAcceptance(
            AcceptedLoss.stampAt(UNIX_SECONDS_AT_THE_START + time.nowMs() / 1_000),
            survey,
            /* givesUp= */ false,
            _ -> {});
    if (asked != null) {
      time.after(0, () -> asked.run(() -> asked.server.acceptLoss(request)));
    }
  }

  /** Asks for the end of a journal to be recorded, as its node does: each second until it is. */
  public void endJournal(JournalEnd end) {
    if (!hasRecorded(end)) {
      running.forEach(each -> each.run(() -> each.server.endJournal(end, _ -> {})));
      time.after(ASK_AGAIN_MS, () -> endJournal(end));
    }
  }

  public boolean hasRecorded(JournalEnd end) {
    return state.endsOf(end.node()).contains(end);
  }

  void amend(Proposal proposal, Consumer<Proposal.Outcome> done) {
    Leader asked = leader;
    if (asked != null) {
      time.after(0, () -> asked.run(() -> asked.server.amend(proposal, time.nowMs(), done)));
    }
  }

  /** Carries a hub's report to whoever takes itself for the leader, and the answers back. */
  void call(Address hub, PartitionReport report, Consumer<ControlAnswer> onAnswer) {
    PartitionReport sent = PartitionReport.parse(report.toBytes());
    Consumer<ControlAnswer> back =
        answer -> carry(hub, false, () -> onAnswer.accept(ControlAnswer.parse(answer.toBytes())));
    carry(
        hub,
        true,
        () ->
            running.forEach(each -> each.run(() -> each.server.receive(sent, time.nowMs(), back))));
  }

  private void carry(Address hub, boolean isReport, Runnable arrival) {
    conditions.carryControl(hub, isReport, delayMs -> time.after(delayMs, arrival));
  }

  private final class Leader {
    private final ControlServer server =
        new ControlServer(state, roster, ++terms, time.nowMs(), this::append);
    private byte @Nullable [] inFlight;
    private long alarmMs = Long.MAX_VALUE;

    void run(Runnable task) {
      if (!running.contains(this)) {
        return;
      }
      task.run();
      long dueMs = server.step(time.nowMs());
      if (dueMs < alarmMs) {
        alarmMs = dueMs;
        time.at(dueMs, () -> ring(dueMs));
      }
    }

    private void ring(long setForMs) {
      if (setForMs == alarmMs) {
        run(() -> alarmMs = Long.MAX_VALUE);
      }
    }

    private void append(byte[] command, Consumer<ControlState> whenCommitted) {
      inFlight = command;
      time.after(
          conditions.controlCommitMs(),
          () -> {
            if (equals(leader)) {
              inFlight = null;
              state = state.apply(command);
              run(() -> whenCommitted.accept(state));
            }
          });
    }
  }
}
