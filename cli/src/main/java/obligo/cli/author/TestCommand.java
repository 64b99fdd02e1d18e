package obligo.cli.author;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;
import static obligo.cli.Words.counted;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.backtest.Backtest;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.formats.VerdictJson;
import obligo.language.RuleSet;
import obligo.language.Scenario;
import obligo.language.Scenario.Expectation;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ./obligo test}. */
@Command(
    name = "test",
    description = "Run the scenarios beside a folder's rules. Exits with 1 if one fails.",
    footer = {"", "Example:", "  ./obligo test examples/*/"})
public final class TestCommand implements Subcommand {
  private static final int INSTANCES_TO_SHOW = 12;

  private record Instance(int rule, int node, long epoch, int index, Verdict verdict) {}

  @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "Holds rules and rules.test.")
  List<Path> folders = new ArrayList<>();

  @Override
  public Integer call() {
    int run = 0;
    int failed = 0;
    for (Path folder : folders) {
      RuleSet rules = UsersFolder.load(folder).ruleSet();
      for (Scenario scenario : scenarios(folder, rules)) {
        List<String> failures = failures(scenario, rules);
        System.out.println((failures.isEmpty() ? "ok    " : "FAIL  ") + scenario.title());
        failures.forEach(System.out::println);
        run++;
        failed += failures.isEmpty() ? 0 : 1;
      }
    }
    System.out.println(counted(run, "scenario") + ", " + failed + " failed");
    return failed == 0 ? 0 : 1;
  }

  private static List<Scenario> scenarios(Path folder, RuleSet rules) {
    List<Scenario> scenarios =
        WorkloadFolder.scenarioFiles(folder).stream()
            .flatMap(file -> Scenario.compile(WorkloadFolder.read(file), rules).stream())
            .toList();
    if (scenarios.isEmpty()) {
      throw new BadInput(
          folder + " has no scenarios; write them in rules.test, or in rules/*.test");
    }
    return scenarios;
  }

  private List<String> failures(Scenario scenario, RuleSet rules) {
    List<Instance> instances = judge(scenario, rules);
    List<String> failures = new ArrayList<>();
    for (Expectation expected : scenario.expectations()) {
      List<Instance> found =
          instances.stream()
              .filter(it -> expected.covers(it.rule(), it.node(), it.epoch()))
              .toList();
      if (!expected.isMetBy(found.stream().map(Instance::verdict).toList())) {
        String wanted = expected.verdicts().stream().map(VerdictJson::word).collect(joining(", "));
        failures.add(
            "%s: expected %s, but found %s"
                .formatted(
                    expected.where(),
                    wanted.isEmpty() ? "no instance" : wanted,
                    describe(surprises(expected, found), rules)));
      }
    }
    return failures;
  }

  /** The instances that some expectation is about, in the order of epochs, nodes and indexes. */
  private List<Instance> judge(Scenario scenario, RuleSet rules) {
    List<Instance> instances = new ArrayList<>();
    Backtest.run(
        rules,
        EpochOffset.NONE,
        scenario.batches().stream().map(List::iterator).toList(),
        (rule, node, epoch, index, verdict, _) -> {
          if (scenario.expectations().stream().anyMatch(it -> it.covers(rule, node, epoch))) {
            instances.add(new Instance(rule, node, epoch, index, verdict));
          }
        });
    instances.sort(
        comparingLong(Instance::epoch)
            .thenComparingInt(Instance::node)
            .thenComparingInt(Instance::index));
    return instances;
  }

  /** Where one verdict stands for all, those that have it are not worth showing. */
  private static List<Instance> surprises(Expectation expected, List<Instance> found) {
    return found.stream().filter(it -> !expected.verdicts().equals(List.of(it.verdict()))).toList();
  }

  private static String describe(List<Instance> found, RuleSet rules) {
    if (found.isEmpty()) {
      return "no instance";
    }
    List<String> nodes = rules.topology().nodes();
    return found.stream()
        .limit(INSTANCES_TO_SHOW)
        .map(
            it ->
                VerdictJson.word(it.verdict())
                    + (it.node() == VerdictSink.NONE ? "" : " at " + nodes.get(it.node()))
                    + " in "
                    + it.epoch())
        .collect(joining(", ", "", found.size() > INSTANCES_TO_SHOW ? ", and more" : ""));
  }
}
