package obligo.testbed.simulator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.PlannedRule;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.engine.settler.InquiredStates;
import obligo.formats.VerdictJson;
import obligo.golden.Golden;
import obligo.language.Amendment;
import obligo.language.Rule;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.testbed.conformance.ClosedJournal;
import obligo.testbed.load.Scales;
import obligo.testbed.oracle.Instance;
import obligo.testbed.simulator.RecordedRun.LoggedVerdict;
import obligo.transport.Address;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Goes on from the checkpoints and logs that the old core had in the middle of simulated runs.
 * journal/samples-of-the-old-core.md says how they were recorded.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoredCheckpointsTest {
  private static final Path SAMPLE = Golden.DATA.resolve("clusters/old-core-runs.jsonl.zst");

  private List<RecordedRun> runs = List.of();

  @BeforeAll
  void readTheRuns() throws IOException {
    runs = RecordedRun.readAll(Path.of(System.getProperty("takeover.runs", SAMPLE.toString())));
    assertThat(runs.stream().mapToInt(run -> run.stops().size()).sum()).isGreaterThan(200);
  }

  @Test
  void everyInstanceThatWasLeftGetsItsRightVerdictOnceThroughCrashes() {
    List<Takeover> all =
        runs.stream()
            .flatMap(run -> run.stops().stream().map(stop -> new Takeover(run, stop)))
            .toList();

    assertThat(all.parallelStream().flatMap(each -> each.firstFailure().stream()).toList())
        .isEmpty();
  }

  /** The epochs before would read as a gap, and make verdicts undecided that the events decide. */
  @Test
  void noRuleReadsFurtherBackThanTheOldCoreKept() {
    for (RecordedRun run : runs) {
      for (Rulebook.Version version : atTheLastStopOf(run).rulebook().versions()) {
        long[] kept = run.lookBacks().get(version.number() - 1);
        long[] read = Plans.lookBacksOf(PlanCache.compile(version.ruleSet()));
        assertThat(IntStream.range(0, kept.length).filter(rule -> read[rule] > kept[rule]))
            .as("the rules of %s, version %d", run, version.number())
            .isEmpty();
      }
    }
  }

  /** It counts two matches, and the first is in an epoch that its journal has dropped. */
  @ParameterizedTest
  @ValueSource(strings = {"reason-0", "reason-1"})
  void aReasonDoesNotDenyAnEventThatTheOldCoreHadCounted(String name) {
    List<Audit.Logged> log = new ArrayList<>();
    Takeover takeover = atTheLastStopOf(named(name));
    VirtualCluster cluster = resume(takeover, Budget.DEFAULT, log);

    sendEverything(takeover.run(), cluster);

    assertThat(log)
        .map(StoredCheckpointsTest::reasonOf)
        .singleElement()
        .asString()
        .startsWith("no ack from +");
  }

  /** The other journal has dropped a match that only the lost checkpoint had counted. */
  @Test
  void anInstanceWhoseCheckpointIsLostIsUndecidedThoughItsTriggerIsSentAgain() {
    List<Audit.Logged> log = new ArrayList<>();
    Takeover takeover = atTheLastStopOf(named("reason-0"));
    VirtualCluster cluster = resume(takeover, Budget.DEFAULT, log);

    cluster.loseDisk(0);
    cluster.lead(new Address(0, 1), Integer.MAX_VALUE);
    sendEverything(takeover.run(), cluster);

    assertThat(log)
        .map(StoredCheckpointsTest::reasonOf)
        .singleElement()
        .asString()
        .contains("b has a gap");
  }

  /** The change comes before any of them has been judged or has moved to the store. */
  @ParameterizedTest
  @ValueSource(strings = {"large-0", "turns-0", "turns-1", "postponed-0", "postponed-1", "late-2"})
  void inheritedInstancesCanBeAbandoned(String name) {
    List<Audit.Logged> log = new ArrayList<>();
    Takeover takeover = atTheLastStopOf(named(name));
    RecordedRun run = takeover.run();
    VirtualCluster cluster = resume(takeover, Budget.DEFAULT, log);
    Rulebook.Version base = takeover.rulebook().version(1);
    var withoutRules = new RuleFile("rules.obl", run.rules().replaceAll("(?m)^rule .*", ""));
    List<String> all = base.ruleSet().rules().stream().map(Rule::name).toList();
    var change =
        Amendment.of(base.ruleSet(), List.of(withoutRules), base.ruleSet().topology(), all);

    for (int left = 100; cluster.control().rulebook().version() == 1 && left > 0; left--) {
      cluster.amend(cluster.proposal(base, change), _ -> {});
      cluster.runFor(100);
    }
    for (int node = 0; node < run.trace().size(); node++) {
      long next = cluster.journal(node).position().epoch();
      cluster.save(node, new Batch(next, 0, List.of(), Batch.End.SEAL, next + 99, false, false));
    }
    cluster.runFor(10_000);

    assertThat(log.stream().map(Audit.Logged::instance).distinct().count())
        .isEqualTo(log.size())
        .isEqualTo(run.verdicts().size() - takeover.stop().logged());
    // Some had their matches before the stop, but had yet to get their turn.
    assertThat(log)
        .filteredOn(each -> each.verdict() != Verdict.MET)
        .isNotEmpty()
        .allMatch(each -> reasonOf(each).contains("an operator abandoned"));
  }

  /** Twice as many instances would not have fitted in the checkpoint of such a heap. */
  @Test
  void aLargeCheckpointKeepsToTheHeap() {
    long heap = 4 << 20;
    VirtualCluster cluster =
        resume(atTheLastStopOf(named("large-0")), Budget.forHeap(heap), new ArrayList<>());

    for (int ms = 1; ms < 30; ms++) {
      cluster.runFor(ms);
      assertThat(Scales.bytesReachedFrom(cluster.leader(0).orElseThrow().monitor()))
          .isLessThan(heap / 2);
    }
    assertThat(cluster.leader(0).orElseThrow().monitor().status().openInstances()).isEqualTo(2_000);
  }

  /** Only the old checkpoints have the states that trimmed events set. */
  @Test
  void aStoryThatIsToldFromAnOldCheckpointIsNeverWrong() {
    List<String> outcomes = new ArrayList<>();
    for (RecordedRun run : runs) {
      Takeover takeover = atTheLastStopOf(run);
      if (run.firstEpoch() == 0 && run.nodesAway().isEmpty() && run.lookBacks().size() == 1) {
        RuleSet rules = run.firstRules();
        for (LoggedVerdict right : run.verdicts().reversed().stream().limit(20).toList()) {
          outcomes.add(explain(takeover, rules, right));
          assertThat(outcomes.getLast())
              .as("%s of %s", right, run)
              .isIn("unknown", VerdictJson.word(right.verdict()));
        }
      }
    }
    assertThat(outcomes).filteredOn("unknown"::equals).hasSizeLessThan(outcomes.size() / 2);
  }

  private static String explain(Takeover takeover, RuleSet rules, LoggedVerdict of) {
    RecordedRun run = takeover.run();
    var subject =
        new ExplainedInstance(
            new PlannedRule(rules, rules.rules().get(of.rule())),
            of.node(),
            of.epoch(),
            of.index(),
            of.instance().triggered() ? takeover.triggerOf(of.instance()) : Event.UNDECLARED,
            run.offset());
    InstanceExplainer.Nodes nodes =
        (asked, lookups, epochs) ->
            asked.stream()
                .collect(
                    toMap(
                        node -> node,
                        node ->
                            new JournalQuery(
                                    rules,
                                    node,
                                    lookups.apply(node),
                                    closedJournal(takeover, node),
                                    run.offset(),
                                    InquiredStates.opener(run.seed()),
                                    () -> true)
                                .ask(epochs)));
    return new InstanceExplainer(subject, nodes, Epochs.FOREVER).tell(1).outcome();
  }

  private static ClosedJournal closedJournal(Takeover takeover, int node) {
    RecordedRun run = takeover.run();
    RecordedRun.Journal stored = takeover.stop().journals().get(node);
    return new ClosedJournal(
        run.trace().get(node).stream().map(batch -> batch.movedBy(run.offset())).toList(),
        stored.firstEpoch(),
        Optional.of(stored.checkpoint()).filter(bytes -> bytes.length > 0));
  }

  private static VirtualCluster resume(Takeover takeover, Budget given, List<Audit.Logged> log) {
    RecordedRun run = takeover.run();
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                run.firstRules(), run.layout(), Tuning.DEFAULT, run.seed(), false),
            new VirtualTime(),
            new Conditions() {
              @Override
              public Budget budget() {
                return given;
              }
            },
            (rule, node, epoch, index, verdict, evidence) ->
                log.add(
                    new Audit.Logged(
                        new Instance(rule, node, epoch, index), verdict, evidence, 0)));
    if (!run.replicated()) {
      cluster.useLocalJournals();
    }
    takeover.resume(cluster);
    return cluster;
  }

  private static void sendEverything(RecordedRun run, VirtualCluster cluster) {
    for (int node = 0; node < run.trace().size(); node++) {
      for (var batch : run.trace().get(node)) {
        cluster.save(node, batch.movedBy(run.offset()));
      }
    }
    cluster.runFor(5_000);
  }

  private static String reasonOf(Audit.Logged logged) {
    return Optional.ofNullable(logged.evidence()).map(Evidence::reason).orElse("");
  }

  private RecordedRun named(String name) {
    return runs.stream().filter(run -> run.name().equals(name)).findAny().orElseThrow();
  }

  private static Takeover atTheLastStopOf(RecordedRun run) {
    return new Takeover(run, run.stops().getLast());
  }
}
