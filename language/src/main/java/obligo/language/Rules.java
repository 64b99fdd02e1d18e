package obligo.language;

import java.util.List;
import obligo.language.compiler.Compilation;
import obligo.language.compiler.Declarations;
import obligo.language.compiler.Formatter;
import obligo.model.Topology;

/** Compiles and formats rules. */
public final class Rules {
  private Rules() {}

  /**
   * Compiles several files as one. Events, states and rules are numbered in the order in which they
   * are written, so the same sources give every process the same numbers.
   *
   * @throws BadRules with the first mistake of each declaration that has one
   */
  public static RuleSet compile(List<RuleFile> sources, Topology topology) {
    return new Compilation(new Declarations(topology)).compile(sources);
  }

  public static RuleSet compile(String text, Topology topology) {
    return compile(List.of(new RuleFile("rules.obl", text)), topology);
  }

  /**
   * The same rules or scenarios in the standard layout, with their comments.
   *
   * @throws BadRules if they do not parse
   */
  public static String format(RuleFile source) {
    return Formatter.format(source);
  }
}
