package obligo.verdicts.triggers;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Layout;

/** What starts the instances of one owner, under one version. */
public final class Triggers {
  public static final int[] NO_RULES = {};
  private static final int FEW = 24;
  private static final int MAX_LOOKUPS = 1 << 14;
  private static final int MAX_SHARED = 1 << 20;

  private final Rulebook.Version version;
  private final Catalog catalog;
  private final Axis[][] axes;
  private final Sieve[][] sieves;
  private final int[] onEpoch;
  private final int[] onStart;

  private final int[] cells;
  private final int[] floors;
  private final IntArrayList found = new IntArrayList();
  private Lookups lookups;
  private long room;

  /**
   * Recent lists of rules by their hash, so that entries share them. A newer one takes the place.
   */
  private int[][] shared = new int[256][];

  /** The rest of their hashes, which spare a look at a list that no cache holds. */
  private byte[] tags = new byte[shared.length];

  public Triggers(Layout layout, int owner, Rulebook rulebook, Rulebook.Version version) {
    this.version = version;
    catalog = Catalog.of(version.ruleSet());
    axes = catalog.indexes().stream().map(TriggerIndex::axes).toArray(Axis[][]::new);
    sieves = catalog.indexes().stream().map(each -> each.sievesAt(owner)).toArray(Sieve[][]::new);
    cells = new int[Arrays.stream(axes).mapToInt(each -> each.length).max().orElse(0)];
    floors = new int[cells.length];
    lookups = new Lookups(1, cells.length);
    Map<String, Rule> before = new HashMap<>();
    if (layout.isHub(owner) && version.start() > 0) {
      for (Rule rule : rulebook.inForceAt(version.start() - 1).ruleSet().rules()) {
        before.put(rule.name(), rule);
      }
    }
    Predicate<Rule> carriedOver =
        rule -> before.containsKey(rule.name()) && rule.meansTheSameAs(before.get(rule.name()));
    onEpoch = owned(layout, owner, rule -> rule.trigger() instanceof Trigger.OnEpoch);
    onStart =
        owned(
            layout,
            owner,
            rule -> rule.trigger() instanceof Trigger.OnStart && !carriedOver.test(rule));
  }

  public Rulebook.Version version() {
    return version;
  }

  public Catalog catalog() {
    return catalog;
  }

  public int types() {
    return axes.length;
  }

  public int mostAxes() {
    return cells.length;
  }

  public Axis[] axes(int type) {
    return axes[type];
  }

  /** The rules of {@code on start} that begin with this version. */
  public int[] onStart() {
    return onStart;
  }

  /** The rules of a hub's page. Those that start at epoch 0 have a page of their own. */
  public int[] globalAt(long epoch) {
    if (epoch == 0 || epoch != version.start()) {
      return onEpoch;
    }
    return IntStream.concat(Arrays.stream(onEpoch), Arrays.stream(onStart)).sorted().toArray();
  }

  /** The rules that an event triggers, in ascending order. */
  public int[] rulesOf(Event event) {
    int type = event.type();
    if (type < 0 || type >= sieves.length || sieves[type].length == 0) {
      return NO_RULES;
    }
    for (int axis = 0; axis < axes[type].length; axis++) {
      cells[axis] = axes[type][axis].cellOf(event);
    }
    return sift(type, cells);
  }

  /** The same for an event in these cells. A record gives their floors, which repeat far more. */
  public int[] rulesIn(int type, int[] at) {
    if (room > lookups.places() && lookups.places() < MAX_LOOKUPS) {
      lookups = new Lookups(2 * lookups.places(), cells.length);
    }
    int used = axes[type].length;
    int place = lookups.placeOf(type, at, used);
    int[] rules = lookups.get(place, type, at, used);
    if (rules == null) {
      rules = sift(type, at);
      lookups.put(place, type, at, used, rules);
    }
    return rules;
  }

  private int[] sift(int type, int[] at) {
    Arrays.fill(floors, 0);
    found.clear();
    for (Sieve sieve : sieves[type]) {
      sieve.sift(at, floors, found);
    }
    return found.isEmpty() ? NO_RULES : share();
  }

  /** The lowest cell of an axis that stands for the event that was looked up last. */
  public int floor(int axis) {
    return floors[axis];
  }

  /** Makes room to share rules among this many open entries. */
  public void expect(long entries) {
    room = entries / 2;
    if (entries / 32 > shared.length && shared.length < MAX_SHARED) {
      shared = new int[4 * shared.length][];
      tags = new byte[shared.length];
    }
  }

  private int[] share() {
    int[] rules = found.elements();
    int count = found.size();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += HashCommon.mix(rules[i] + 1);
    }
    int place = sum & (shared.length - 1);
    int[] sorted = sorted(rules, count);
    byte tag = (byte) (sum >>> 24);
    if (tags[place] == tag && Arrays.equals(shared[place], sorted)) {
      return shared[place];
    }
    shared[place] = sorted;
    tags[place] = tag;
    return sorted;
  }

  /** A few distinct numbers are sorted fastest by counting, which has no branch to mispredict. */
  private static int[] sorted(int[] distinct, int count) {
    int[] sorted = Arrays.copyOf(distinct, count);
    if (count > FEW) {
      Arrays.sort(sorted);
      return sorted;
    }
    for (int i = 0; i < count; i++) {
      int smaller = 0;
      for (int j = 0; j < count; j++) {
        smaller += (distinct[j] - distinct[i]) >>> 31;
      }
      sorted[smaller] = distinct[i];
    }
    return sorted;
  }

  private int[] owned(Layout layout, int owner, Predicate<Rule> wanted) {
    List<Rule> rules = layout.isHub(owner) ? version.ruleSet().rules() : List.of();
    return IntStream.range(0, rules.size())
        .filter(rule -> wanted.test(rules.get(rule)))
        .filter(rule -> layout.ownerOfGlobalRule(rules.get(rule).name()) == owner)
        .toArray();
  }
}
