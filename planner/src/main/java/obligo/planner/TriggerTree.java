package obligo.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Conditions;
import obligo.language.FieldTest;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Field;

/**
 * The triggers of one event type, in a tree with 64 children to a branch. One search for each
 * tested field picks out the children in which an event may trigger something. Like triggers lie
 * side by side, so an event visits few branches, and the tables grow only as the rules do.
 */
final class TriggerTree {
  private static final long[] EVERY_CODE = {Long.MIN_VALUE};

  /**
   * A rule, or a branch of them.
   *
   * @param id the number of the rule or of the branch
   * @param edges for each tested field, the codes that may pass
   */
  private record Child(int id, List<long[]> edges) {}

  /** {@code general} has a bit for each rule with a test that no column can do. */
  private record Branch(
      boolean holdsRules, int[] children, TriggerColumn[] columns, long general) {}

  private final RuleSet ruleSet;
  private final List<Field> fields;
  private final FieldCodes[] codes;

  /** Each comes after its children, so the last is the root. */
  private final List<Branch> branches = new ArrayList<>();

  static List<TriggerTree> forEachType(RuleSet ruleSet) {
    List<List<Integer>> rules = new ArrayList<>();
    ruleSet.schema().types().forEach(_ -> rules.add(new ArrayList<>()));
    for (int rule = 0; rule < ruleSet.rules().size(); rule++) {
      if (ruleSet.rules().get(rule).trigger() instanceof Trigger.OnEvent trigger) {
        rules.get(trigger.type().id()).add(rule);
      }
    }
    return rules.stream().map(ofType -> new TriggerTree(ruleSet, ofType)).toList();
  }

  private TriggerTree(RuleSet ruleSet, List<Integer> rules) {
    this.ruleSet = ruleSet;
    fields =
        rules.stream()
            .flatMap(rule -> trigger(rule).tests().stream())
            .filter(FieldTest.Simple.class::isInstance)
            .map(test -> ((FieldTest.Simple) test).field())
            .distinct()
            .toList();
    codes = fields.stream().map(FieldCodes::new).toArray(FieldCodes[]::new);
    List<Child> level = sorted(rules.stream().map(this::childOf).toList());
    for (boolean holdsRules = true; holdsRules || level.size() > 1; holdsRules = false) {
      List<Child> above = new ArrayList<>();
      for (int from = 0; from < level.size(); from += Long.SIZE) {
        above.add(
            branch(level.subList(from, Math.min(level.size(), from + Long.SIZE)), holdsRules));
      }
      level = above;
    }
  }

  private Trigger.OnEvent trigger(int rule) {
    return (Trigger.OnEvent) ruleSet.rules().get(rule).trigger();
  }

  private Child childOf(int rule) {
    List<long[]> edges = new ArrayList<>();
    for (Field field : fields) {
      List<FieldTest> tests = new ArrayList<>(trigger(rule).tests());
      tests.removeIf(
          test -> !(test instanceof FieldTest.Simple simple && simple.field().equals(field)));
      edges.add(tests.isEmpty() ? EVERY_CODE : codes[edges.size()].passing(tests));
    }
    return new Child(rule, edges);
  }

  /** By which fields they test, and then by what they let through. */
  private List<Child> sorted(List<Child> rules) {
    Comparator<Child> order = (_, _) -> 0;
    for (int field : IntStream.range(0, codes.length).toArray()) {
      order = order.thenComparing(child -> Arrays.equals(child.edges().get(field), EVERY_CODE));
    }
    for (int field : IntStream.range(0, codes.length).toArray()) {
      order = order.thenComparing(child -> child.edges().get(field), Arrays::compare);
    }
    return rules.stream().sorted(order).toList();
  }

  private Child branch(List<Child> children, boolean holdsRules) {
    List<TriggerColumn> columns = new ArrayList<>();
    while (columns.size() < codes.length) {
      int field = columns.size();
      columns.add(
          TriggerColumn.of(field, children.stream().map(each -> each.edges().get(field)).toList()));
    }
    var branch = new Child(branches.size(), columns.stream().map(TriggerColumn::union).toList());
    columns.removeIf(column -> !column.excludesAnyOf(children.size()));
    int[] ids = children.stream().mapToInt(Child::id).toArray();
    long general = 0;
    for (int bit = 0; bit < ids.length && holdsRules; bit++) {
      general |=
          trigger(ids[bit]).tests().stream().anyMatch(FieldTest.General.class::isInstance)
              ? 1L << bit
              : 0;
    }
    branches.add(new Branch(holdsRules, ids, columns.toArray(TriggerColumn[]::new), general));
    return branch;
  }

  int testedFields() {
    return codes.length;
  }

  /** For each branch, the children that hold a rule whose trigger's place has this node. */
  long[] allowedAt(int node) {
    long[] allowed = new long[branches.size()];
    for (int id = 0; id < allowed.length; id++) {
      int[] children = branches.get(id).children();
      for (int bit = 0; bit < children.length; bit++) {
        boolean here =
            branches.get(id).holdsRules()
                ? Collections.binarySearch(trigger(children[bit]).place().members(), node) >= 0
                : allowed[children[bit]] != 0;
        allowed[id] |= here ? 1L << bit : 0;
      }
    }
    return allowed;
  }

  int match(Event event, long[] allowed, long[] scratch, int[] rules) {
    int root = allowed.length - 1;
    if (root < 0 || allowed[root] == 0) {
      return 0;
    }
    for (int field = 0; field < codes.length; field++) {
      scratch[field] = codes[field].codeIn(event);
    }
    return search(root, allowed, scratch, event, rules, 0);
  }

  private int search(
      int id, long[] allowed, long[] eventCodes, Event event, int[] rules, int found) {
    Branch branch = branches.get(id);
    long passing = allowed[id];
    for (TriggerColumn column : branch.columns()) {
      passing &= column.passing(eventCodes[column.field()]);
    }
    for (; passing != 0; passing &= passing - 1) {
      int child = branch.children()[Long.numberOfTrailingZeros(passing)];
      if (!branch.holdsRules()) {
        found = search(child, allowed, eventCodes, event, rules, found);
      } else if ((Long.lowestOneBit(passing) & branch.general()) == 0
          || passesGeneralTests(child, event)) {
        rules[found++] = child;
      }
    }
    return found;
  }

  private boolean passesGeneralTests(int rule, Event event) {
    for (FieldTest test : trigger(rule).tests()) {
      if (test instanceof FieldTest.General(var condition)
          && !Conditions.passes(condition, event)) {
        return false;
      }
    }
    return true;
  }
}
