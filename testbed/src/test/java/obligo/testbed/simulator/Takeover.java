package obligo.testbed.simulator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import obligo.backtest.VirtualCluster;
import obligo.cli.traffic.Sites;
import obligo.control.ControlState;
import obligo.formats.ByteReader;
import obligo.formats.EvidenceTexts;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Verdict;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Reign;
import obligo.testbed.oracle.Trace;
import obligo.testbed.simulator.RecordedRun.LoggedVerdict;
import obligo.testbed.simulator.RecordedRun.SentBatch;
import obligo.testbed.simulator.RecordedRun.Stop;
import obligo.transport.Address;

/** Goes on from what the old core had stored at one moment of a run. */
record Takeover(RecordedRun run, Stop stop) {
  /** Another number gives every stop other faults. */
  private static final long ROUND = Long.getLong("takeover.round", 0);

  /** Local journals take it too, since their monitors draw the same nonces as the recorded ones. */
  private static final long LATER_THAN_ANY_RECORDED_TERM = 1_000;

  /** The versions of the rules. None is added after a stop. */
  Rulebook rulebook() {
    Rulebook first = Rulebook.of(run.firstRules());
    return ControlState.load(first, new ByteReader(stop.control())).rulebook();
  }

  /** Goes on to the end of the trace, with crashes, and says what went wrong first. */
  Optional<String> firstFailure() {
    List<List<Batch>> rest = batchesFrom(node -> stop.journals().get(node).batches());
    return new Run(run.firstRules(), rest, trouble(), run.offset())
        .startingWith(this::resume).run((log, _, _) -> check(log)).violations().stream()
            .findFirst()
            .map(violation -> "%s from %d ms broke %s".formatted(run, stop.atMs(), violation));
  }

  /** Gives a new cluster all that was stored, and starts it. */
  void resume(VirtualCluster cluster) {
    Layout layout = run.layout();
    cluster.runFor(stop.atMs());
    for (int node = 0; node < layout.nodes(); node++) {
      RecordedRun.Journal journal = stop.journals().get(node);
      for (SentBatch batch : run.trace().get(node).subList(0, journal.batches())) {
        cluster.save(node, batch.movedBy(run.offset()));
      }
      if (journal.checkpoint().length > 0) {
        cluster.journal(node).adopt(journal.checkpoint(), journal.firstEpoch());
      } else {
        assertThat(journal.firstEpoch()).isEqualTo(run.firstEpoch());
      }
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      cluster.partitionOf(layout.hub(partition)).restore(stop.partitions().get(partition));
    }
    cluster.control().restore(stop.control());
    for (int participant = 0; participant < layout.participants(); participant++) {
      cluster.lead(new Address(participant, 0), LATER_THAN_ANY_RECORDED_TERM);
    }
  }

  private Trouble trouble() {
    Layout layout = run.layout();
    var dice = new Dice(run.seed() + stop.atMs() + (ROUND << Integer.SIZE));
    List<Fault> faults = new ArrayList<>();
    for (int node : run.nodesAway()) {
      long closedMs = Ledger.endMs(run.trace().get(node).getLast().epoch());
      faults.add(new Fault(stop.atMs(), closedMs + 5_000 - stop.atMs(), new Fault.Crash(node)));
    }
    // A blackout would end the absence.
    for (int left = faults.isEmpty() ? dice.below(3) : 0; left > 0; left--) {
      faults.add(new Fault(stop.atMs() + dice.below(1_500), 100, new Fault.Blackout()));
    }
    for (int left = dice.below(4); left > 0; left--) {
      int node = dice.below(layout.nodes());
      Fault.Kind blow =
          run.replicated() && dice.chance(0.5)
              ? new Fault.OldCheckpoint(node, dice.oneOf(1, 2, 8))
              : new Fault.TornStep(dice.oneOf(node, layout.hubOf(node)));
      if (!run.nodesAway().contains(node)) {
        faults.add(new Fault(stop.atMs() + dice.below(4_000), dice.between(1, 500), blow));
      }
    }
    Trouble drawn = Trouble.of(dice.below(Integer.MAX_VALUE), Mode.FAULTY, layout.nodes(), 1);
    var sites =
        new Sites(IntStream.range(0, layout.participants()).mapToObj(layout::partitionOf).toList());
    Trouble.Setup usual = drawn.setup();
    var setup = new Trouble.Setup(layout, sites, run.replicated(), usual.tuning(), usual.budget());
    // The small steps that come with bad weather are for traces of a few hundred events.
    Weather weather = run.verdicts().size() > 3_000 ? Weather.CALM : drawn.weather();
    return new Trouble(run.seed(), setup, weather, faults);
  }

  private List<Violation> check(List<Audit.Logged> log) {
    Map<Instance, Verdict> awaited =
        run.verdicts().stream()
            .skip(stop.logged())
            .collect(toMap(LoggedVerdict::instance, LoggedVerdict::verdict));
    for (Audit.Logged logged : log) {
      Verdict right = awaited.remove(logged.instance());
      Evidence evidence = logged.evidence();
      if (right == null) {
        return List.of(new Violation(Invariant.EXACTLY_ONE_VERDICT, logged + " was not due"));
      } else if (right != logged.verdict() && !isDecidedOnlyAfterItsRuleEnded(logged)) {
        return List.of(new Violation(Invariant.VERDICTS_ARE_RIGHT, logged + " is " + right));
      } else if (evidence != null
          && evidence.trigger() != null
          && !evidence.trigger().equals(EvidenceTexts.cut(triggerOf(logged.instance())))) {
        return List.of(new Violation(Invariant.EVIDENCE_IS_TRUE, logged.toString()));
      }
    }
    return awaited.keySet().stream()
        .map(lost -> new Violation(Invariant.NOTHING_SAVED_IS_DROPPED, lost + " has no verdict"))
        .toList();
  }

  /** Such an instance may have its verdict or be undecided, as in an {@link Audit}. */
  private boolean isDecidedOnlyAfterItsRuleEnded(Audit.Logged logged) {
    Rulebook book = rulebook();
    Rulebook.Version version = book.inForceAt(logged.instance().epoch());
    long lastChance = new Reign(book, version).lastChance(logged.instance());
    if (lastChance == Epochs.FOREVER) {
      return false;
    }
    var trace = new Trace(batchesFrom(_ -> 0));
    Oracle.Ruling right =
        new Oracle(version.ruleSet(), trace, Knowledge.BY_EPOCH).rule(logged.instance());
    return right.knownAt() > lastChance
        && (logged.verdict() == Verdict.UNDECIDED || logged.verdict() == right.verdict());
  }

  /** Each node's, from the given one on. A ledger that has closed sends its close again. */
  private List<List<Batch>> batchesFrom(IntUnaryOperator firstOfNode) {
    List<List<Batch>> rest = new ArrayList<>();
    for (List<SentBatch> own : run.trace()) {
      int first = Math.min(firstOfNode.applyAsInt(rest.size()), own.size() - 1);
      rest.add(own.stream().skip(first).map(batch -> batch.movedBy(EpochOffset.NONE)).toList());
    }
    return rest;
  }

  Event triggerOf(Instance instance) {
    return run.trace().get(instance.node()).stream()
        .filter(batch -> batch.epoch() == instance.epoch())
        .flatMap(batch -> batch.movedBy(EpochOffset.NONE).events().stream())
        .toList()
        .get(instance.index());
  }
}
