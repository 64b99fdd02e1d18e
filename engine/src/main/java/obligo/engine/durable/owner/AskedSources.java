package obligo.engine.durable.owner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Source;
import obligo.engine.durable.rows.Weight;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.KeyDigest;
import obligo.protocol.Lasting;
import obligo.protocol.Lasting.Share;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Question;

/** The sources that an owner's stored instances read. It sends each its obligations, in order. */
public final class AskedSources {
  /** A batch is made from at most so many steps' worth of instances. */
  private static final int STEPS_A_BATCH = 4;

  private static final int WEIGHT_A_BATCH = 1 << 15;
  private static final int GAPS_FORGOTTEN_A_CUT = 1 << 12;

  private final DurableContext context;
  private final InstanceTable instances;
  private final StepOrder order;
  private final KeyDigest digest;
  private final Divisions divisions;
  private final RowSummary summary;
  private final WaitingMatches waiting;
  private final BusyKeys busyKeys = new BusyKeys();

  /** No stored instance was of an earlier epoch when that was last looked up, or has been since. */
  private long oldestEpoch;

  /** A step may add a source while they are being gone through. */
  private final NavigableMap<Integer, AskedSource> byNumber = new ConcurrentSkipListMap<>();

  /** Those that may have work. A step goes through no other, since most steps hear from few. */
  private final NavigableMap<Integer, AskedSource> active = new ConcurrentSkipListMap<>();

  /** Whether a cursor has moved since the last cut, whose source may no longer be active. */
  private boolean hasUnwritten;

  /** That of the batches which are being made. */
  private Weight weight = new Weight();

  public AskedSources(DurableContext context, InstanceTable instances, StepOrder order) {
    this.context = context;
    this.order = order;
    this.instances = instances;
    digest = context.newDigest();
    divisions = new Divisions(context);
    waiting =
        new WaitingMatches(
            context, instances, new SpilledMatches(context, instances, this), byNumber::get);
    Progress.HEARD.forEach(
        context.tables(),
        (in, number) -> {
          Source source = sourceOf(number);
          Heard heard = Heard.read(context.tables(), number, source.nodes(), in);
          heard.beginBy(order.end());
          byNumber.put(number, new AskedSource(context, source, heard, instances, this::activate));
        });
    // The epoch after that of the end may have been copied in part.
    summary = new RowSummary(context.tables(), byNumber.isEmpty() ? 0 : order.end().epoch() + 2);
  }

  public Collection<AskedSource> all() {
    return byNumber.values();
  }

  WaitingMatches waiting() {
    return waiting;
  }

  Collection<AskedSource> active() {
    return active.values();
  }

  private void activate(AskedSource source) {
    active.put(source.number(), source);
  }

  /** Comes after a step that has had time for all its work. */
  public void noteAllDone() {
    hasUnwritten = !areWritten();
    active().removeIf(source -> !source.takeStir());
  }

  /** The active ones, beginning after the one with this number. */
  List<AskedSource> inTurnAfter(int number) {
    if (active.isEmpty()) {
      return List.of();
    }
    List<AskedSource> all = new ArrayList<>(active.tailMap(number, false).values());
    all.addAll(active.headMap(number, true).values());
    return all;
  }

  /** Those that answer a lookup, which are added if they are new. None if nothing could match. */
  List<AskedSource> of(StoredInstance instance, Lookup lookup) {
    List<Integer> place = instance.nodesOf(lookup, context.node());
    if (place.size() == 1) {
      return List.of(numbered(place.getFirst(), instance));
    } else if (place.size() <= context.durability().fewNodes()) {
      return place.stream().map(node -> numbered(node, instance)).toList();
    }
    long keyHigh = instance.keyOf(lookup, digest).high();
    List<AskedSource> keepers = new ArrayList<>(Share.COPIES);
    for (int copy = 0; copy < Share.COPIES; copy++) {
      keepers.add(
          numbered(
              divisions.sourceOf(lookup.place(), place, instance.id, keyHigh, copy), instance));
    }
    return keepers;
  }

  /** How far a row knows the nodes of one of a place's sources, which either keeper may tell. */
  static Frontier through(List<AskedSource> place, AskedSource source, InstanceId row) {
    return source.nodes().length == 1
        ? source.heard().through(row)
        : place.getFirst().toldWith(place.getLast(), row).ofBoth().through();
  }

  private AskedSource numbered(int number, StoredInstance reader) {
    AskedSource asked = byNumber.get(number);
    if (asked == null) {
      Source source = sourceOf(number);
      // Rows that are added later may sort before this one.
      InstanceId first = reader.id.isBefore(order.end()) ? reader.id : order.end();

      asked =
          new AskedSource(
              context,
              source,
              new Heard(context.tables(), number, source.nodes(), first),
              instances,
              this::activate);
      byNumber.put(number, asked);
    }
    return asked;
  }

  private Source sourceOf(int number) {
    return divisions.source(number);
  }

  /** See {@link Divisions#mayAsk}. */
  boolean mayAsk(InstanceId row, AskedSource asked) {
    return divisions.mayAsk(row, asked.number());
  }

  /** Whether a match with this witness is one of the key that a row's lookup asks about. */
  boolean verify(StoredInstance row, Lookup lookup, long witness) {
    if (witness == Matches.NO_WITNESS) {
      return true;
    }
    StoredInstance.Key key = row.keyOf(lookup, digest);
    boolean isTrue = witness == Matches.witnessOf(key.high(), key.low());
    if (!isTrue) {
      of(row, lookup).forEach(AskedSource::noteMistake);
    }
    return isTrue;
  }

  /** What comes after a rest is dropped. */
  public void receive(int source, Lasting.ToOwner frame) {
    AskedSource asked = byNumber.get(source);
    if (asked != null
        && frame instanceof Lasting.Divide(int parts)
        && source >= Source.FIRST_SHARE) {
      // The epoch after that of the end may have been copied in part.
      divisions.divide(source, parts, InstanceId.firstOf(order.end().epoch() + 2));
    } else if (asked != null) {
      asked.receive(frame);
    }
  }

  public void restarted(int node) {
    all().stream()
        .filter(asked -> sourceOf(asked.number()).settler() == node)
        .forEach(AskedSource::restart);
  }

  /** Ends the sessions. It is an error while any instance or release has a row. */
  public void rest() {
    removeIf(AskedSource::rest);
  }

  private void removeIf(Predicate<AskedSource> hasEnded) {
    all().removeIf(hasEnded);
    active.keySet().retainAll(byNumber.keySet());
  }

  /** Ends the sessions of divisions that are over. No earlier epoch has an open instance. */
  public void restOldDivisions(long oldest) {
    removeIf(
        asked -> {
          InstanceId end = divisions.endOf(asked.number());
          return end != null
              && end.epoch() <= oldest
              && instances.scan(InstanceId.firstOf(0), end, 1).rows().isEmpty()
              && asked.releases().isEmpty()
              && asked.rest();
        });
  }

  /**
   * Makes sure that a new row's sources and slots are saved together with it. It is an error if a
   * cursor has passed its place, since it would count as answered without being asked.
   */
  void introduce(StoredInstance instance) {
    summary.add(instance);
    oldestEpoch = Math.min(oldestEpoch, instance.instance().epoch());
    for (Lookup lookup : instance.lookups()) {
      var _ = instances.storedNumberOf(lookup);
      for (AskedSource asked : of(instance, lookup)) {
        if (asked.hasPassed(instance.id)) {
          throw new IllegalStateException(
              "The row "
                  + instance.id
                  + " is added behind the cursor of "
                  + sourceOf(asked.number()));
        }
      }
    }
  }

  /**
   * Asks about some more of the instances before this one, which must all be saved. Sources that
   * are equally far share one reading of the rows. Returns the work done.
   */
  public int askUpTo(InstanceId end, int budget) {
    NavigableMap<InstanceId, List<AskedSource>> byFirst = new TreeMap<>();
    for (AskedSource asked : active()) {
      InstanceId first = asked.asksFrom();
      if (first != null && first.isBefore(end)) {
        byFirst.computeIfAbsent(first, _ -> new ArrayList<>()).add(asked);
      }
    }
    int work = 0;
    while (work < budget && !byFirst.isEmpty()) {
      var together = byFirst.pollLastEntry();
      InstanceTable.Page page = instances.scan(together.getKey(), end, STEPS_A_BATCH * budget);
      List<StoredInstance> rows = page.rows();
      Map<AskedSource, Lasting.Keep> batches = new HashMap<>();
      int taken = 0;
      for (weight = new Weight(); taken < rows.size() && weight.rows() < WEIGHT_A_BATCH; ) {
        addWhatItLacks(rows.get(taken++), batches);
      }
      boolean isAll = taken == rows.size() && page.isLast();
      InstanceId reached = isAll ? end : rows.get(taken - 1).id.next();
      together.getValue().forEach(asked -> asked.ask(batches.get(asked), reached));
      work += 1 + rows.size();
    }
    return work;
  }

  /**
   * Notes that a row goes. Obligations with a last epoch end by themselves, and so are released
   * only if their key is busy.
   */
  void ended(StoredInstance instance) {
    waiting.end(instance);
    for (Lookup lookup : instance.lookups()) {
      List<AskedSource> place = mayBeReleased(lookup) ? of(instance, lookup) : List.of();
      if (lookup.last() == Epochs.FOREVER
          || (isLeftBehind(instance, lookup, place)
              && busyKeys.isOneTooMany(instance.keyOf(lookup, digest).high()))) {
        place.forEach(asked -> asked.releases().add(instance));
      }
    }
  }

  private static boolean mayBeReleased(Lookup lookup) {
    return lookup.last() > 0;
  }

  /**
   * A single node deletes an obligation itself, once that has had the one match that it needs. That
   * of a step must stay: its instance may still be open, so an older store could need its matches.
   */
  private static boolean isLeftBehind(StoredInstance row, Lookup lookup, List<AskedSource> place) {
    return row.step == null
        && (place.size() > 1 || !row.isSatisfied(lookup, Epochs.FOREVER))
        && place.stream().anyMatch(it -> it.heard().cursor().through().most() < row.to(lookup));
  }

  /** Tells sources of some more of those, and returns the work done. */
  public int release(int budget) {
    int work = 0;
    for (AskedSource asked : active()) {
      List<StoredInstance> decided = work < budget ? asked.takeReleased() : List.of();
      if (!decided.isEmpty()) {
        release(decided, asked);
      }
      work += decided.size();
    }
    return work;
  }

  private void release(List<StoredInstance> decided, AskedSource asked) {
    Map<AskedSource, Lasting.Keep> batches = new HashMap<>();
    weight = new Weight();
    for (StoredInstance instance : decided) {
      for (Lookup lookup : instance.lookups()) {
        if (mayBeReleased(lookup) && of(instance, lookup).contains(asked)) {
          var _ = add(instance, lookup, asked, 0, batches);
        }
      }
    }
    batches.values().forEach(asked::release);
  }

  /** The first epoch that any stored instance may yet ask about, other than for a new step. */
  long firstOwedEpoch() {
    long first = waiting.firstEpoch();
    for (AskedSource asked : all()) {
      long ofTheUnanswered = firstReadFrom(asked.heard().firstIncomplete());
      first = Math.min(first, Math.min(ofTheUnanswered, asked.heard().firstOwedEpoch()));
    }
    return first;
  }

  /** The same for each journal, but without the look-backs. */
  PerNode claims() {
    int count = all().stream().flatMapToInt(each -> IntStream.of(each.nodes())).max().orElse(-1);
    long[] epochs = new long[count + 1];
    Arrays.fill(epochs, Epochs.FOREVER);
    for (AskedSource asked : all()) {
      long first =
          Math.min(epochOf(asked.heard().firstIncomplete()), asked.heard().firstNeededEpoch());
      for (int node : asked.nodes()) {
        epochs[node] = Math.min(epochs[node], first);
      }
    }
    return new PerNode(epochs.length, node -> epochs[node], Epochs.FOREVER);
  }

  private long firstReadFrom(InstanceId instance) {
    long epoch = epochOf(instance);
    return epoch == Epochs.MAX ? epoch : context.plans().firstReadFrom(epoch);
  }

  /** Steps may still follow a closed node's last instance, so this is never {@code FOREVER}. */
  private long epochOf(InstanceId instance) {
    long last = context.journal().next() - 1;
    return context.journal().closed() && !instance.isBefore(StepOrder.afterInstancesOf(last))
        ? Epochs.MAX
        : instance.epoch();
  }

  public boolean haveAnsweredBefore(InstanceId end) {
    return all().stream().noneMatch(asked -> asked.heard().cursor().end().isBefore(end));
  }

  /** The same, with no member left out. */
  boolean haveAllAnsweredBefore(InstanceId end) {
    return all().stream().noneMatch(asked -> asked.heard().cursor().endOfTheWhole().isBefore(end));
  }

  public boolean areWritten() {
    return !hasUnwritten
        && (active.isEmpty() || active().stream().allMatch(AskedSource::isWritten));
  }

  /** Writes the cursors, for a cut that follows at once. */
  public void write(long openInstances) {
    forgetOldGaps();
    all().stream().filter(asked -> !asked.isWritten()).forEach(asked -> asked.write(openInstances));
    all().forEach(asked -> asked.releases().write());
    hasUnwritten = false;
    // Only saved rows are asked about or released. And a cursor that lags is still unwritten.
    context.tables().whenSaved(() -> all().forEach(AskedSource::stir));
  }

  /** Whether some stored instance may get its verdict sooner than it would have without a gap. */
  boolean mayHastenAVerdict(Gap gap) {
    return gap.to() >= Epochs.MAX || summary.mayAGapHastenAnyFrom(oldestEpoch);
  }

  /**
   * It goes by the rows and not by the open instances, since a lost partition opens all rows again.
   */
  private void forgetOldGaps() {
    if (all().stream().allMatch(asked -> asked.heard().gaps().isEmpty())) {
      return;
    }
    List<StoredInstance> oldest = instances.scan(InstanceId.firstOf(0), order.end(), 1).rows();
    oldestEpoch = (oldest.isEmpty() ? order.end() : oldest.getFirst().id).epoch();
    long first = summary.firstReadFrom(oldestEpoch);
    int left = GAPS_FORGOTTEN_A_CUT;
    for (AskedSource asked : all()) {
      left -= asked.heard().forgetGapsBefore(first, left);
    }
  }

  private void addWhatItLacks(StoredInstance instance, Map<AskedSource, Lasting.Keep> batches) {
    for (Lookup lookup : instance.lookups()) {
      for (AskedSource asked : of(instance, lookup)) {
        long through = asked.heard().through(instance.id).least();
        if (through < instance.to(lookup) && !instance.isSatisfied(lookup, through)) {
          long from = Math.max(instance.from(lookup), through + 1);
          Obligations rows = add(instance, lookup, asked, from, batches);
          // Each match of a prefix needs a witness, so one pays only if it waits for a single
          // match.
          if (lookup.need() == Need.ANY
              && lookup.query() instanceof Query.Events
              && asked.takesAPrefixFrom(from)) {
            rows.setPrefixBits(rows.size() - 1, context.durability().prefixBits());
          } else if (through < 0
              && instance.takesTotals(lookup)
              && instance.matchesOf(lookup) == 0
              && waiting.horizonOf(instance, lookup) == Epochs.FOREVER) {
            // A total that repeated some match could not be told from a new one.
            rows.setTakesTotals();
            rows.setDueAtEnd(rows.size() - 1, true);
          }
        }
      }
    }
  }

  /** Returns the obligations to which it has added the last. */
  private Obligations add(
      StoredInstance instance,
      Lookup lookup,
      AskedSource asked,
      long from,
      Map<AskedSource, Lasting.Keep> batches) {
    Lasting.Keep batch =
        batches.computeIfAbsent(
            asked,
            _ ->
                new Lasting.Keep(
                    new Obligations(new int[] {sourceOf(asked.number()).settler()}),
                    new ArrayList<>(),
                    instance.id.isBefore(asked.heard().firstUnanswered())));
    StoredInstance.Key key = instance.keyOf(lookup, digest);
    Values arguments = instance.argumentsOf(lookup, context.node());
    Obligations rows = batch.obligations();
    // Members' matches come in any order, and a change of rules may leave only the earliest valid.
    Need need = lookup.need() == Need.ANY && asked.nodes().length > 1 ? Need.EPOCHS : lookup.need();
    rows.add(
        rows.number(new Question(lookup.query().name(), need)),
        key.high(),
        key.low(),
        arguments,
        from,
        instance.to(lookup));
    weight.add(arguments);
    batch
        .tags()
        .add(
            new Lasting.Tag(
                instance.id,
                instance.step == null ? instances.storedNumberOf(lookup) : instance.step.nonce()));
    return rows;
  }
}
