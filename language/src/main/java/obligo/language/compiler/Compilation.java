package obligo.language.compiler;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import obligo.language.BadRules;
import obligo.language.Diagnostic;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.language.syntax.OblParser.DeclarationContext;
import obligo.language.syntax.OblParser.RuleDeclarationContext;
import obligo.language.syntax.OblParser.StateDeclarationContext;
import org.antlr.v4.runtime.Token;

/**
 * One run of the compiler. It checks each declaration as soon as it is parsed and drops its tree.
 * One that fails may only have named something that comes later, so it is tried again at the end.
 */
public final class Compilation {
  /** Bounds what a few lines of {@code for each} can ask for, in characters of expanded rules. */
  private static final long MAX_EXPANSION = 50_000_000;

  /** The rules of one declaration. Until it has been checked, there are none. */
  private record Family(Token name, List<Rule> rules) {}

  private record Postponed(RuleDeclarationContext declaration, Family family) {}

  /** One declaration: its characters in one of the files, and the rules that it makes. */
  public record Passage(int file, int from, int to, List<Rule> rules) {}

  private final Declarations declared;
  private final List<Passage> passages = new ArrayList<>();
  private final List<Family> families = new ArrayList<>();
  private final List<StateDeclarationContext> postponedStates = new ArrayList<>();
  private final List<Postponed> postponedRules = new ArrayList<>();
  private final List<Diagnostic> diagnostics = new ArrayList<>();
  private final Map<Object, Object> parts = new HashMap<>();
  private final Set<Formula> measured = Collections.newSetFromMap(new IdentityHashMap<>());
  private long expansion;
  private long size;

  public Compilation(Declarations declared) {
    this.declared = declared;
  }

  public RuleSet compile(List<RuleFile> sources) {
    for (int file = 0; file < sources.size(); file++) {
      read(file, sources.get(file));
    }
    declared.settleEpoch();
    // A stage runs only if the last was clean, or one mistake would show again in all its uses.
    if (diagnostics.isEmpty()) {
      postponedStates.forEach(state -> report(() -> declared.declare(state)));
    }
    if (diagnostics.isEmpty()) {
      postponedRules.forEach(rule -> report(() -> check(rule.declaration(), rule.family())));
    }
    requireDistinctNames();
    if (!diagnostics.isEmpty()) {
      List<String> files = sources.stream().map(RuleFile::name).toList();
      diagnostics.sort(
          Comparator.comparingInt((Diagnostic each) -> files.indexOf(each.file()))
              .thenComparingInt(Diagnostic::line)
              .thenComparingInt(Diagnostic::column));
      throw new BadRules(diagnostics);
    }
    return declared.with(
        families.stream().flatMap(family -> family.rules().stream()).toList(), sources);
  }

  /** Those of the sources that were compiled, in order. */
  public List<Passage> passages() {
    return passages;
  }

  private void read(int file, RuleFile source) {
    // The parser counts code points, and a string counts characters.
    int[] codePoints = {0};
    int[] offset = {0};
    IntUnaryOperator advanceTo =
        codePoint -> {
          offset[0] = source.text().offsetByCodePoints(offset[0], codePoint - codePoints[0]);
          codePoints[0] = codePoint;
          return offset[0];
        };
    diagnostics.addAll(
        DeclarationReader.readRules(
            source,
            declaration -> {
              int from = advanceTo.applyAsInt(declaration.getStart().getStartIndex());
              int to = advanceTo.applyAsInt(declaration.getStop().getStopIndex() + 1);
              passages.add(new Passage(file, from, to, take(declaration)));
            }));
  }

  /** Returns the list that will hold its rules. */
  private List<Rule> take(DeclarationContext declaration) {
    if (declaration.epochDeclaration() != null) {
      report(() -> declared.declare(declaration.epochDeclaration()));
    } else if (declaration.eventDeclaration() != null) {
      report(() -> declared.declare(declaration.eventDeclaration()));
    } else if (declaration.stateDeclaration() != null) {
      StateDeclarationContext state = declaration.stateDeclaration();
      // Once one state waits the later ones wait too, so that they are numbered as written.
      if (!postponedStates.isEmpty() || !succeeds(() -> declared.declare(state))) {
        postponedStates.add(state);
      }
    } else {
      RuleDeclarationContext rule = declaration.ruleDeclaration();
      var family = new Family(rule.name().getStart(), new ArrayList<>(1));
      families.add(family);
      if (!succeeds(() -> check(rule, family))) {
        postponedRules.add(new Postponed(rule, family));
      }
      return family.rules();
    }
    return List.of();
  }

  private void check(RuleDeclarationContext rule, Family family) {
    List<Parameters> choices = Parameters.choices(rule.forEach());
    int length = rule.getStop().getStopIndex() - rule.getStart().getStartIndex();
    long added = (choices.size() - 1L) * length;
    if (expansion + added > MAX_EXPANSION) {
      throw new Mistake(rule, "'for each' makes too many rules in all; narrow its ranges");
    }
    List<Rule> rules = new ArrayList<>();
    for (Parameters parameters : choices) {
      rules.add(sharingParts(new RuleChecker(declared, parameters).rule(rule)));
      measure(rules.getLast().formula(), rule);
    }
    expansion += added;
    family.rules().addAll(rules);
  }

  private void measure(Formula formula, RuleDeclarationContext rule) {
    if (!measured.contains(formula)) {
      long total = size + FormulaSize.of(formula);
      if (total > FormulaSize.MOST_IN_ALL) {
        throw new Mistake(
            rule,
            "with this rule the formulas have a size of over %d in all; remove rules, or narrow the ranges of 'for each'"
                .formatted(FormulaSize.MOST_IN_ALL));
      }
      size = total;
      measured.add(formula);
    }
  }

  /** Every process holds every rule, and most differ from some other only in their trigger. */
  private Rule sharingParts(Rule rule) {
    return new Rule(
        rule.name(),
        shared(rule.description()),
        rule.labels(),
        rule.trigger() instanceof Trigger.OnEvent trigger ? sharingParts(trigger) : rule.trigger(),
        shared(rule.formula()));
  }

  private Trigger sharingParts(Trigger.OnEvent trigger) {
    List<FieldTest> tests = List.copyOf(trigger.tests().stream().map(this::shared).toList());
    return shared(
        new Trigger.OnEvent(
            shared(trigger.variable()), trigger.type(), shared(tests), trigger.place()));
  }

  @SuppressWarnings("unchecked") // What is equal to a part is of its kind.
  private <T> T shared(T part) {
    return (T) parts.computeIfAbsent(part, same -> same);
  }

  private void requireDistinctNames() {
    Map<String, Token> taken = new HashMap<>();
    for (Family family : families) {
      for (Rule rule : family.rules()) {
        Token first = taken.putIfAbsent(rule.name(), family.name());
        if (first != null) {
          String message =
              "the rule at %s is also called '%s'; rename one of them"
                  .formatted(Tokens.where(first), rule.name());
          diagnostics.add(new Mistake(family.name(), message).diagnostic());
          break;
        }
      }
    }
  }

  private static boolean succeeds(Runnable check) {
    try {
      check.run();
      return true;
    } catch (Mistake _) {
      // This is only a trial. The caller reports the mistakes that count.
      return false;
    }
  }

  private void report(Runnable check) {
    try {
      check.run();
    } catch (Mistake mistake) {
      diagnostics.add(mistake.diagnostic());
    }
  }
}
