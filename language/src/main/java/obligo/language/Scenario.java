package obligo.language;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import obligo.language.compiler.DeclarationReader;
import obligo.language.compiler.ScenarioChecker;
import obligo.model.Batch;
import obligo.model.Verdict;

/**
 * A small trace, and the verdicts that its author expects.
 *
 * @param batches for each node, all that its ledger sends before it closes
 */
public record Scenario(String title, List<List<Batch>> batches, List<Expectation> expectations) {
  /** How the name of a file of scenarios ends. */
  public static final String EXTENSION = ".test";

  /**
   * What is expected of one rule's instances in some epochs, perhaps only at one node.
   *
   * @param where the file, line and column that it is written at
   * @param verdicts in the order of epochs, nodes and indexes; a single one stands for all
   */
  public record Expectation(
      String where, int rule, OptionalInt node, long first, long last, List<Verdict> verdicts) {
    public boolean covers(int rule, int node, long epoch) {
      return rule == this.rule && node == this.node.orElse(node) && first <= epoch && epoch <= last;
    }

    /** Whether these verdicts, of the instances that it covers and in their order, are right. */
    public boolean isMetBy(List<Verdict> found) {
      return verdicts.size() == 1
          ? found.stream().distinct().toList().equals(verdicts)
          : found.equals(verdicts);
    }
  }

  /**
   * Compiles a file of scenarios.
   *
   * @throws BadRules with the first mistake of each scenario that has one
   */
  public static List<Scenario> compile(RuleFile source, RuleSet rules) {
    List<Scenario> scenarios = new ArrayList<>();
    List<Diagnostic> diagnostics =
        DeclarationReader.readScenarios(
            source, scenario -> scenarios.add(new ScenarioChecker(rules, scenario).scenario()));
    if (!diagnostics.isEmpty()) {
      throw new BadRules(diagnostics);
    }
    return List.copyOf(scenarios);
  }
}
