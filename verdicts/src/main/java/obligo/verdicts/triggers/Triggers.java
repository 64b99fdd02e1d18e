package obligo.verdicts.triggers;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.formats.AddedTypes;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Prefetch;

/** Finds the rules that start instances at one owner, under one version. */
public final class Triggers {
  private static final int FEW = 24;

  private final Rulebook.Version version;
  private final AddedTypes addedTypes;
  private final TriggerCache triggerCache;
  private final PredicateClasses[][] dimensions;
  private final ConditionTree[][] trees;
  private final int[] onEpoch;
  private final int[] onStart;

  private final int[] classIds;
  private final int[] floors;
  private int[] sifted = {};
  private int[] found = {};

  public Triggers(Layout layout, int owner, Rulebook rulebook, Rulebook.Version version) {
    this.version = version;
    addedTypes = new AddedTypes(() -> version.ruleSet().schema());
    triggerCache = TriggerCache.of(version.ruleSet());
    dimensions =
        triggerCache.indexes().stream()
            .map(TriggerIndex::dimensions)
            .toArray(PredicateClasses[][]::new);
    trees =
        triggerCache.indexes().stream()
            .map(each -> each.treesAt(owner))
            .toArray(ConditionTree[][]::new);
    classIds = new int[Arrays.stream(dimensions).mapToInt(each -> each.length).max().orElse(0)];
    floors = new int[classIds.length];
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

  public TriggerCache triggerCache() {
    return triggerCache;
  }

  public int types() {
    return dimensions.length;
  }

  public int mostDimensions() {
    return classIds.length;
  }

  public PredicateClasses[] dimensions(int type) {
    return dimensions[type];
  }

  /** The rules of {@code on start} that begin with this version. */
  public int[] onStart() {
    return onStart;
  }

  /** The rules of {@code on epoch} that have begun by this epoch. */
  public int[] onEpoch(long epoch) {
    return version.starts().haveAllBegunBy(epoch)
        ? onEpoch
        : Arrays.stream(onEpoch).filter(rule -> version.starts().of(rule) <= epoch).toArray();
  }

  /** Loads the index into the processor's cache, if so many events make that worthwhile. */
  public void prefetch(int events) {
    for (ConditionTree[] ofType : trees) {
      for (ConditionTree tree : ofType) {
        tree.prefetch(events);
      }
    }
  }

  /** The rules that an event triggers once they have begun, in ascending order. */
  public int[] rulesOf(Event event) {
    List<Event> alone = List.of(event);
    int[] places = placesWithRules(alone);
    int count = places.length == 0 ? 0 : find(event.type(), classIdsOf(alone, places), 0);
    return Arrays.copyOf(found, count);
  }

  /** Gives a journal's events the numbers that they have in this version. */
  public AddedTypes addedTypes() {
    return addedTypes;
  }

  /** Where those events are whose types have rules at this owner. */
  public int[] placesWithRules(List<Event> events) {
    int[] places = new int[events.size()];
    int count = 0;
    for (int place = 0; place < places.length; place++) {
      int type = events.get(place).type();
      places[count] = place;
      count += type < 0 || type >= trees.length ? 0 : -trees[type].length >>> 31;
    }
    return Arrays.copyOf(places, count);
  }

  /**
   * The classes of the events at these places, {@link #mostDimensions} for each. It takes a
   * dimension at a time, so that the searches of many events overlap.
   */
  public int[] classIdsOf(List<Event> events, int[] places) {
    int[] all = new int[Math.multiplyExact(places.length, classIds.length)];
    for (int from = 0; from < places.length; from += Prefetch.BUNCH) {
      int end = Math.min(places.length, from + Prefetch.BUNCH);
      prefetchFields(events, places, from, end);
      classify(events, places, from, end, all);
    }
    return all;
  }

  private void prefetchFields(List<Event> events, int[] places, int from, int end) {
    long sum = 0;
    for (int i = from; i < end; i++) {
      Event event = events.get(places[i]);
      sum += event.words().length + event.texts().length;
    }
    for (int i = from; i < end; i++) {
      for (String text : events.get(places[i]).texts()) {
        sum += text == null ? 0 : text.length();
      }
    }
    Prefetch.keep(sum);
  }

  private void classify(List<Event> events, int[] places, int from, int end, int[] all) {
    for (int dimension = 0; dimension < classIds.length; dimension++) {
      for (int i = from; i < end; i++) {
        Event event = events.get(places[i]);
        if (dimension < dimensions[event.type()].length) {
          all[i * classIds.length + dimension] =
              dimensions[event.type()][dimension].classIdOf(event);
        }
      }
    }
  }

  /**
   * Leaves the rules of an event at the start of {@link #found}, ascending, and returns how many
   * they are. Its classes are those from {@code from} on.
   */
  public int find(int type, int[] at, int from) {
    System.arraycopy(at, from, classIds, 0, dimensions[type].length);
    Arrays.fill(floors, 0);
    int count = 0;
    for (ConditionTree tree : trees[type]) {
      if (sifted.length < count + tree.room()) {
        sifted = Arrays.copyOf(sifted, count + tree.room());
        found = new int[sifted.length];
      }
      count = tree.findRules(classIds, floors, sifted, count);
    }
    sort(sifted, count, found);
    return count;
  }

  /** The array is valid until the next event is looked up. */
  public int[] found() {
    return found;
  }

  /** The lowest class of a dimension that stands for the event that was looked up last. */
  public int floor(int dimension) {
    return floors[dimension];
  }

  /** A few distinct numbers are sorted fastest by counting, which has no branch to mispredict. */
  private static void sort(int[] distinct, int count, int[] sorted) {
    if (count > FEW) {
      System.arraycopy(distinct, 0, sorted, 0, count);
      Arrays.sort(sorted, 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      int smaller = 0;
      for (int j = 0; j < count; j++) {
        smaller += (distinct[j] - distinct[i]) >>> 31;
      }
      sorted[smaller] = distinct[i];
    }
  }

  private int[] owned(Layout layout, int owner, Predicate<Rule> wanted) {
    List<Rule> rules = layout.isHub(owner) ? version.ruleSet().rules() : List.of();
    return IntStream.range(0, rules.size())
        .filter(rule -> wanted.test(rules.get(rule)))
        .filter(rule -> layout.ownerOfGlobalRule(rules.get(rule).name()) == owner)
        .toArray();
  }
}
