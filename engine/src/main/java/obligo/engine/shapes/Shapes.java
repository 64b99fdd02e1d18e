package obligo.engine.shapes;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.protocol.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * A <b>shape</b> is what the rules that differ only in their triggers have in common. There are
 * thousands, so most are not in the processor's cache, and each is a few consecutive ints. Shapes
 * and their lookups are known by where they begin.
 *
 * <pre>
 * shape  | slots | form | reach back | reads its trigger | its lookups ... |
 * lookup | ask | first | last | slot 24, tabling 4, is due at end 1, need 3 | matches wanted |
 * </pre>
 */
public final class Shapes {
  public static final int NONE = -1;

  private static final int SLOTS = 0;
  private static final int FORM = 1;
  private static final int REACH_BACK = 2;
  private static final int READS_TRIGGER = 3;
  private static final int HEAD_WIDTH = 4;

  private static final int ASK = 0;
  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int TRAITS = 3;
  private static final int WANTED = 4;
  private static final int LOOKUP_WIDTH = 5;

  private static final int DUE_AT_END = 1 << 3;
  private static final int TABLING_SHIFT = 4;
  private static final int SLOT_SHIFT = 8;
  private static final Need[] NEEDS = Need.values();
  private static final Tabling[] TABLINGS = Tabling.values();

  /** Stands for an epoch with no end. A rule that names a further one is left to catch-up. */
  private static final int FAR = 1 << 30;

  public final Plan plan;
  public final Vocabulary vocabulary;
  public final Outlooks outlooks;
  private final int[] byRule;
  private final @Nullable Balance[] balances;
  private final int[] code;
  private final Ask[] asks;

  public Shapes(Plan plan, Vocabulary vocabulary) {
    this.plan = plan;
    this.vocabulary = vocabulary;
    List<RulePlan> live = plan.rules().stream().filter(Shapes::mayBeLive).toList();
    var numbered = new Asks(live.stream().flatMap(rule -> rule.lookups().stream()).toList());
    var ints = new IntArrayList();
    Map<Outlooks.Form, Integer> forms = new LinkedHashMap<>();
    var byLookups = new IdentityHashMap<List<Lookup>, Integer>();
    byRule = new int[plan.rules().size()];
    Arrays.fill(byRule, NONE);
    balances = new Balance[byRule.length];
    for (RulePlan rule : live) {
      balances[rule.number()] = Balance.of(rule);
      // Rules with equal formulas share their list, but so do all those that read nothing.
      byRule[rule.number()] =
          rule.lookups().isEmpty()
              ? append(rule, ints, numbered, forms)
              : byLookups.computeIfAbsent(rule.lookups(), _ -> append(rule, ints, numbered, forms));
    }
    code = ints.toIntArray();
    asks = numbered.all();
    outlooks = new Outlooks(List.copyOf(forms.keySet()));
  }

  /** {@link #NONE} for a rule that the live path leaves to catch-up. */
  public int of(int rule) {
    return byRule[rule];
  }

  public @Nullable Balance balanceOf(int rule) {
    return balances[rule];
  }

  public int slots(int shape) {
    return code[shape + SLOTS];
  }

  /** Its number in the {@link Outlooks}, or {@link #NONE}. */
  public int form(int shape) {
    return code[shape + FORM];
  }

  /** No outlook holds for an instance that looks back past epoch 0. */
  public boolean hasOutlooksAt(int shape, long epoch) {
    return form(shape) != NONE && epoch >= code[shape + REACH_BACK];
  }

  public boolean readsTrigger(int shape) {
    return code[shape + READS_TRIGGER] != 0;
  }

  public static int lookup(int shape, int slot) {
    return shape + HEAD_WIDTH + slot * LOOKUP_WIDTH;
  }

  public int slot(int lookup) {
    return code[lookup + TRAITS] >>> SLOT_SHIFT;
  }

  /** Those of one target are consecutive, and so are those of one key. */
  public int askNumber(int lookup) {
    return code[lookup + ASK];
  }

  public Ask ask(int number) {
    return asks[number];
  }

  /** As {@link Lookup#first}. */
  public long first(int lookup) {
    return widen(code[lookup + FIRST]);
  }

  public long last(int lookup) {
    return widen(code[lookup + LAST]);
  }

  /**
   * The first epoch that an instance of this epoch reads. It is after the last if it reads none.
   */
  public long firstRead(int lookup, long epoch) {
    return Math.max(0, epoch + first(lookup));
  }

  public long lastRead(int lookup, long epoch) {
    return Epochs.plus(epoch, last(lookup));
  }

  public Need need(int lookup) {
    return NEEDS[code[lookup + TRAITS] & (DUE_AT_END - 1)];
  }

  public boolean isDueAtEnd(int lookup) {
    return (code[lookup + TRAITS] & DUE_AT_END) != 0;
  }

  public Tabling tabling(int lookup) {
    return TABLINGS[(code[lookup + TRAITS] & ((1 << SLOT_SHIFT) - 1)) >>> TABLING_SHIFT];
  }

  /** For {@link Tabling#TOTAL}, the number that the formula counts to. */
  public int matchesWanted(int lookup) {
    return code[lookup + WANTED];
  }

  /** Reads what opening an instance will: see {@link obligo.model.Prefetch}. */
  public long prefetch(int shape) {
    long sum = form(shape) == NONE ? 0 : outlooks.ofSilence(form(shape));
    for (int slot = 0; slot < slots(shape); slot++) {
      int lookup = lookup(shape, slot);
      sum += vocabulary.question(ask(askNumber(lookup)).query(), need(lookup)).isFeed() ? 1 : 0;
    }
    return sum;
  }

  private static long widen(int epochs) {
    return epochs == FAR ? Epochs.FOREVER : epochs;
  }

  private static boolean mayBeLive(RulePlan rule) {
    return rule.steps().isEmpty()
        && rule.lookups().stream()
            .allMatch(
                each ->
                    each.first() > each.last()
                        || (Math.abs(each.first()) < FAR
                            && (Math.abs(each.last()) < FAR || each.last() == Epochs.FOREVER)));
  }

  private static int append(
      RulePlan rule, IntList ints, Asks asks, Map<Outlooks.Form, Integer> forms) {
    int shape = ints.size();
    List<Outlooks.Slot> slots = slotsOf(rule);
    long reach = reachBack(rule.formula());
    int form =
        rule.readsTrigger() || reach >= FAR || slots.size() > Outlook.MOST_SLOTS
            ? NONE
            : forms.computeIfAbsent(new Outlooks.Form(rule.formula(), slots), _ -> forms.size());
    ints.addAll(
        IntList.of(slots.size(), form, (int) Math.min(reach, FAR), rule.readsTrigger() ? 1 : 0));
    for (Lookup lookup : rule.lookups()) {
      Outlooks.Slot slot = slots.get(lookup.slot());
      ints.add(asks.numberOf(lookup));
      ints.add(Math.clamp(lookup.first(), -FAR, FAR));
      ints.add(Math.clamp(lookup.last(), -FAR, FAR));
      ints.add(
          lookup.slot() << SLOT_SHIFT
              | slot.tabling().ordinal() << TABLING_SHIFT
              | (lookup.isDueAtEnd() ? DUE_AT_END : 0)
              | lookup.need().ordinal());
      ints.add(slot.wanted());
    }
    return shape;
  }

  private static List<Outlooks.Slot> slotsOf(RulePlan rule) {
    long[] wanted = new long[rule.lookups().size()];
    for (SlotUse use : SlotUse.of(rule.formula(), 0, 0)) {
      wanted[use.slot()] = use.reader() instanceof Formula.Count count ? count.atLeast() : 0;
    }
    List<Outlooks.Slot> slots = new ArrayList<>();
    for (Lookup lookup : rule.lookups()) {
      int most = (int) Math.min(wanted[lookup.slot()], FAR);
      slots.add(new Outlooks.Slot(lookup.first(), lookup.last(), tablingOf(lookup, most), most));
    }
    return slots;
  }

  private static Tabling tablingOf(Lookup lookup, int wanted) {
    boolean isAtAGroup = lookup.place() instanceof Place.Named named && named.members().size() > 1;
    return switch (lookup.query()) {
      case Query.Events _ when lookup.need() == Need.EVENTS -> Tabling.NONE;
      case Query.Events _ when lookup.need() == Need.NODES -> Tabling.NODES;
      case Query.Events _ when lookup.isDueAtEnd() && wanted > 0 && wanted < FAR -> Tabling.TOTAL;
      case Query.Events _ -> lookup.need() == Need.COUNTS ? Tabling.COUNTS : Tabling.EPOCHS;
      case Query.States _ -> isAtAGroup ? Tabling.STATE_AT_A_GROUP : Tabling.STATE;
    };
  }

  /** No less than how many epochs before its own a formula reads. */
  private static long reachBack(Formula formula) {
    long own =
        switch (formula) {
          case Formula.Since since -> since.to();
          case Formula.Windowed window -> Math.max(0, -window.from());
          default -> 0;
        };
    return Epochs.plus(
        own, formula.operands().stream().mapToLong(Shapes::reachBack).max().orElse(0));
  }
}
