package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Verdict;

/**
 * Rulings that some evaluator worked out earlier. Each line of its file is {@code rule node epoch
 * index verdict decidable}, with {@code -} for what is absent.
 */
public final class ListedRulings implements Rulings {
  private final Map<String, Integer> ruleNumbers = new HashMap<>();
  private final Map<Instance, Oracle.Ruling> rulings = new HashMap<>();
  private final RuleSet rules;

  private ListedRulings(RuleSet rules) {
    this.rules = rules;
    rules.rules().forEach(rule -> ruleNumbers.put(rule.name(), ruleNumbers.size()));
  }

  public static ListedRulings read(Path file, RuleSet rules) {
    var listed = new ListedRulings(rules);
    try (var lines = Files.lines(file)) {
      lines.forEach(listed::add);
    } catch (IOException e) {
      throw new BadInput("cannot read " + file + ": " + e.getMessage(), e);
    }
    return listed;
  }

  /** The file does not say, so a verdict that rests on a batch with {@code through} seems early. */
  @Override
  public boolean endsEpochsAhead() {
    return false;
  }

  @Override
  public Function<Instance, Optional<Oracle.Ruling>> judgeOf(int rule) {
    return instance -> Optional.ofNullable(rulings.get(instance));
  }

  private void add(String line) {
    String[] words = line.split(" ", -1);
    if (words.length != 6 || !ruleNumbers.containsKey(words[0])) {
      throw new BadInput("this is no ruling on the folder's rules: " + line);
    }
    try {
      rulings.put(
          new Instance(
              ruleNumbers.get(words[0]),
              words[1].equals("-")
                  ? NONE
                  : rules
                      .topology()
                      .number(words[1])
                      .orElseThrow(() -> new BadInput("no node is called " + words[1])),
              Long.parseLong(words[2]),
              words[3].equals("-") ? NONE : Integer.parseInt(words[3])),
          new Oracle.Ruling(
              Verdict.valueOf(words[4].toUpperCase(Locale.ROOT)), Long.parseLong(words[5])));
    } catch (IllegalArgumentException e) {
      throw new BadInput("this ruling is malformed: " + line, e);
    }
  }
}
