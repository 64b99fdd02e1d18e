package obligo.testbed.conformance;

import static java.util.stream.Collectors.toMap;
import static obligo.model.VerdictSink.NONE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import obligo.cli.author.BacktestCommand;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.InstanceExplainer;
import obligo.engine.explain.InstanceHistory;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.PlannedRule;
import obligo.engine.settler.InquiredStates;
import obligo.formats.Json;
import obligo.formats.VerdictJson;
import obligo.formats.Vocabulary;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;
import obligo.testbed.simulator.ListedRun;

/** A workload folder with an {@code expected.jsonl}, which may also give {@code decidable}. */
final class Conformance {
  private record Line(Instance instance, Verdict verdict, Optional<Long> decidable) {}

  private static final int STORIES = 150;
  private static final int STORIES_RETOLD = 10;

  private final Path path;
  private final WorkloadFolder folder;
  private final RuleSet rules;
  private final List<String> ruleNames;
  private final List<Line> expected;

  Conformance(Path path) throws IOException {
    this.path = path;
    folder = WorkloadFolder.load(path);
    rules = folder.ruleSet();
    ruleNames = rules.rules().stream().map(Rule::name).toList();
    expected = parse(Files.readString(path.resolve("expected.jsonl")));
  }

  int instances() {
    return expected.size();
  }

  /** Where the oracle differs from what is expected. */
  List<String> checkOracle() throws IOException {
    var oracle = new Oracle(rules, new Trace(batches()), Knowledge.BY_EPOCH);
    List<Line> found = new ArrayList<>();
    for (Instance instance : oracle.instances()) {
      Oracle.Ruling ruling = oracle.rule(instance);
      found.add(new Line(instance, ruling.verdict(), Optional.of(ruling.knownAt())));
    }
    return differences("the oracle", found);
  }

  /** Where what {@code backtest} prints differs from what is expected. */
  List<String> checkBacktest() throws IOException {
    var printed = new ByteArrayOutputStream();
    BacktestCommand.print(folder, EpochOffset.NONE, /* allowUndeclared= */ true, printed);
    return differences("backtest", parse(printed.toString(StandardCharsets.UTF_8)));
  }

  /** What goes wrong in a simulated cluster that has the faults of a seed. */
  List<String> checkUnderFaults(long seed) throws IOException {
    List<List<Batch>> batches = closedBatches();
    Map<Instance, Verdict> verdicts = new LinkedHashMap<>();
    expected.forEach(line -> verdicts.put(line.instance(), line.verdict()));
    return ListedRun.underFaults(seed, rules, batches, verdicts).stream()
        .map(violation -> "seed " + seed + " broke " + violation)
        .toList();
  }

  /**
   * Where the stories of some instances differ from what is expected. What some of them say is left
   * to prove is compiled as a rule, and must have the same verdict.
   */
  List<String> checkStories() throws IOException {
    List<ClosedJournal> journals =
        closedBatches().stream().map(own -> new ClosedJournal(own, 0, Optional.empty())).toList();
    List<Line> sample = new ArrayList<>(expected);
    Collections.shuffle(sample, new Random(1));
    String source = Files.readString(path.resolve("rules.obl"));
    List<String> differences = new ArrayList<>();
    for (int i = 0; i < Math.min(sample.size(), Integer.getInteger("stories", STORIES)); i++) {
      Line right = sample.get(i);
      var rule = new PlannedRule(rules, rules.rules().get(right.instance().rule()));
      InstanceHistory story = storyOf(rule, right.instance(), journals);
      boolean isTimely =
          right.verdict() == Verdict.UNDECIDED
              || right.decidable().stream().allMatch(epoch -> epoch.equals(story.decidedAt()));
      if (!isTimely || !story.outcome().equals(VerdictJson.word(right.verdict()))) {
        differences.add(
            "%s is %s, but %s".formatted(right.instance().describe(rules), told(right), story));
      }
      for (var step : story.steps().stream().limit(i < STORIES_RETOLD ? 3 : 0).toList()) {
        if (!step.residual().contains("unknown")) {
          String text =
              "%s\nrule zz on %s expect %s".formatted(source, rule.triggerText(), step.residual());
          RuleSet more = Rules.compile(text, rules.topology());
          var rest = new PlannedRule(more, more.rules().getLast());
          if (!storyOf(rest, right.instance(), journals).outcome().equals(story.outcome())) {
            differences.add(step + " is not what is left of " + right.instance().describe(rules));
          }
        }
      }
    }
    return differences;
  }

  private InstanceHistory storyOf(
      PlannedRule rule, Instance instance, List<ClosedJournal> journals) {
    Event trigger =
        instance.node() == NONE
            ? Event.UNDECLARED
            : journals.get(instance.node()).read(instance.epoch()).events().get(instance.index());
    var subject =
        new ExplainedInstance(
            rule, instance.node(), instance.epoch(), instance.index(), trigger, EpochOffset.NONE);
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
                                    journals.get(node),
                                    EpochOffset.NONE,
                                    InquiredStates.opener(0),
                                    () -> true)
                                .ask(epochs)));
    return new InstanceExplainer(subject, nodes, Epochs.FOREVER).tell(4);
  }

  private List<List<Batch>> closedBatches() throws IOException {
    List<List<Batch>> batches = batches();
    for (List<Batch> own : batches) {
      if (own.isEmpty() || !own.getLast().close()) {
        own.add(Batch.closing(own.isEmpty() ? Position.START : own.getLast().next()));
      }
    }
    return batches;
  }

  private List<List<Batch>> batches() throws IOException {
    List<List<Batch>> batches = new ArrayList<>();
    try (var files =
        new TraceFiles(folder, new Vocabulary(rules.schema(), rules.topology(), true))) {
      for (Iterator<Batch> ledger : files.ledgers()) {
        batches.add(new ArrayList<>());
        ledger.forEachRemaining(batches.getLast()::add);
      }
    }
    return batches;
  }

  private List<String> differences(String who, List<Line> found) {
    Map<Instance, Line> awaited = new LinkedHashMap<>();
    expected.forEach(line -> awaited.put(line.instance(), line));
    List<String> differences = new ArrayList<>();
    for (Line line : found) {
      Line right = awaited.remove(line.instance());
      if (right == null) {
        differences.add(who + " has an extra verdict for " + line.instance().describe(rules));
      } else if (!agree(line, right)) {
        differences.add(
            "%s has %s for %s, but expected is %s"
                .formatted(who, told(line), line.instance().describe(rules), told(right)));
      }
    }
    awaited.keySet().forEach(lost -> differences.add(who + " misses " + lost.describe(rules)));
    return differences;
  }

  private static boolean agree(Line one, Line other) {
    return one.verdict() == other.verdict()
        && Stream.concat(one.decidable().stream(), other.decidable().stream()).distinct().count()
            <= 1;
  }

  private static String told(Line line) {
    return line.verdict() + line.decidable().map(epoch -> " at epoch " + epoch).orElse("");
  }

  private List<Line> parse(String lines) {
    return lines.lines().map(Json::parse).map(this::parse).toList();
  }

  private Line parse(Json line) {
    var instance =
        new Instance(
            ruleNames.indexOf(line.get("rule").text()),
            line.find("node")
                .map(node -> rules.topology().nodes().indexOf(node.text()))
                .orElse(NONE),
            line.get("epoch").integer(),
            line.find("index").map(index -> (int) index.integer()).orElse(NONE));
    return new Line(
        instance,
        Verdict.valueOf(line.get("verdict").text().toUpperCase(Locale.ROOT)),
        line.find("decidable").map(Json::integer));
  }
}
