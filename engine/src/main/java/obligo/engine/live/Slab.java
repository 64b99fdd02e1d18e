package obligo.engine.live;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.InstanceVisitor;
import obligo.engine.owner.KeptMatches;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.RunningTotals;
import obligo.engine.owner.Waits;
import obligo.engine.paths.PathMeter;
import obligo.engine.paths.WorkPath;
import obligo.engine.shapes.Outlooks;
import obligo.engine.shapes.Shapes;
import obligo.model.Event;
import obligo.model.LowestBit;
import obligo.model.Verdict;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.Entries;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * Instances of one or two epochs that were opened together, as rows. Each has a <b>link</b> for
 * each of its lookups, which names the obligation that it reads. An instance that has a path of
 * {@link Outlooks} is judged by that, and any other by the evaluator.
 *
 * <p>A <b>twin</b> has the rule, the epoch and the obligations of an earlier instance. It has no
 * links and never counts as {@linkplain #isOpen open} by itself, but goes wherever that one does.
 */
final class Slab implements InstanceHolder {
  static final int NONE = -1;

  /** An alarm must be able to name each. */
  static final int MOST_INSTANCES = 1 << SlabBatch.INSTANCE_BITS;

  /** Its own objects and arrays with no instance, and its epochs in the pending set. */
  private static final int EMPTY_BYTES = 1_500;

  private static final int ENTRY = 0;
  private static final int SLOT = 1;
  private static final int INDEX = 2;
  private static final int RULE = 3;
  private static final int SHAPE = 4;
  private static final int FIRST_LINK = 5;
  private static final int NEXT_TWIN = 6;

  /** Above the stamp, it counts the evaluations. */
  private static final int STAMP = 7;

  private static final int ROW_WIDTH = 8;
  private static final int STAMP_MASK = (1 << SlabBatch.STAMP_BITS) - 1;

  private static final int INSTANCE = 0;
  private static final int LOOKUP = 1;

  /**
   * The matches that its total still lacks, and below them whether that total proves it met. Where
   * nodes count, the complement of its last match's node.
   */
  private static final int LACKING = 2;

  private static final int BATCH = 3;
  private static final int OBLIGATION = 4;
  private static final int EARLIER_READER = 5;
  private static final int LINK_WIDTH = 6;

  private static final int USUAL_BATCHES = 32;
  private static final int TIMES_OF_A_FLOOD = 4;

  /** No more for each instance are worth adding up. */
  private static final int USUAL_MATCHES = 2 * RunningTotals.KEPT_APART;

  /** The first of its epochs. */
  final long epoch;

  final long startedMs;
  final Shapes shapes;
  final long[] path;

  /** Dropped with its last instance, since an empty slab may linger and the room ignores it. */
  KeptMatches kept = new KeptMatches();

  /** No instance is parked until this epoch is overdue. */
  long firstWindowEnd;

  /** Nor until this time. */
  long parkAtMs = Long.MIN_VALUE;

  /** Whether the durable path has been offered its instances. */
  boolean isOffered;

  private final int version;
  private final int[] rows;
  private final int[] links;
  private final @Nullable Event[] triggers;

  /** For each 64 instances a word of those that are open, and a word of those that have news. */
  private final long[] bits;

  /** Null once no open instance reads it. */
  private @Nullable SlabBatch[] batches;

  /** By batch, how many links of open instances it has. */
  private int[] readers;

  private final Consumer<Slab> whenWoken;
  private @Nullable BitSet deferred;

  /**
   * For each instance with no path, the epoch whose silence will prove it met, as the evaluator
   * said after its last match or gap. It is 0 if there is none.
   */
  private long @Nullable [] metAt;

  /** By epoch, its entries in the pending set. Their slots hold while those are the same object. */
  private final Entries[] entries = new Entries[2];

  private int firstOfSecondEpoch = Integer.MAX_VALUE;
  private int size;
  private int linkCount;
  private int batchCount;
  private int open;
  private int woken;
  private int timesAddedUp;
  private long lastTriggerBytes;

  /** The bytes of its triggers, counting each once, and once for each of its instances. */
  private long distinctTriggerBytes;

  private long repeatedTriggerBytes;

  Slab(
      long epoch,
      long nowMs,
      Shapes shapes,
      int version,
      int instances,
      int lookups,
      Consumer<Slab> whenWoken) {
    this.epoch = epoch;
    this.shapes = shapes;
    this.version = version;
    this.whenWoken = whenWoken;
    startedMs = nowMs;
    firstWindowEnd = epoch;
    path = new long[Objects.checkIndex(instances, MOST_INSTANCES + 1)];

    bits = new long[2 * Math.ceilDiv(instances, Long.SIZE)];
    rows = new int[instances * ROW_WIDTH];
    links = new int[lookups * LINK_WIDTH];
    triggers = new Event[instances];
    batches = new SlabBatch[Math.min(lookups, USUAL_BATCHES)];
    readers = new int[batches.length];
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int open() {
    return open;
  }

  @Override
  public long startedMs() {
    return startedMs;
  }

  @Override
  public int version() {
    return version;
  }

  @Override
  public long bytes() {
    long bytes =
        EMPTY_BYTES
            + (long) Integer.BYTES
                * (rows.length + links.length + (metAt == null ? 3L : 5L) * path.length)
            + triggerBytes()
            + kept.bytes();
    for (SlabBatch batch : batches) {
      bytes += batch == null ? 0 : batch.bytes();
    }
    return bytes;
  }

  /** Puts totals in place of its matches, if it has so many more than are usual. */
  void addUpIfDense(int fewMatches, PathMeter paths) {
    if (kept.areWorthAddingUp(fewMatches + USUAL_MATCHES * size)) {
      if (kept.addUp(Stream.of(batches).filter(Objects::nonNull).toList(), this::totalsOf)) {
        paths.took(WorkPath.TOTALS);
      }
      timesAddedUp++;
    }
  }

  boolean isFlooded() {
    return timesAddedUp >= TIMES_OF_A_FLOOD;
  }

  /** True once each time that it has had to add up its matches several times more. */
  boolean takeFlood() {
    boolean isFlooded = isFlooded();
    timesAddedUp = isFlooded ? 0 : timesAddedUp;
    return isFlooded;
  }

  /** Whether an instance has much of a busy past yet to hear, which its settler could add up. */
  boolean awaitsABusyPast(int instance) {
    RulePlan rule = shapes.plan.rule(rule(instance));
    for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
      SlabBatch batch = batchOf(link);
      if (batch != null
          && batch.through() < epochOf(instance) - RunningTotals.LONG_PAST
          && batch.matchesOf(obligationOf(link)) > RunningTotals.KEPT_APART
          && RunningTotals.suitASettler(rule, rule.lookups().get(link - firstLink(instance)))) {
        return true;
      }
    }
    return false;
  }

  private @Nullable RunningTotals totalsOf(SlabBatch batch, int row) {
    return RunningTotals.ofAll(
        IntStream.iterate(batch.newestReader(row), link -> link != NONE, this::earlierReader)
            .filter(link -> isOpen(instanceOf(link))),
        link -> {
          int instance = instanceOf(link);
          return RunningTotals.of(
              shapes.plan.rule(rule(instance)), link - firstLink(instance), epochOf(instance));
        });
  }

  /** By estimate, of the triggers that open instances keep. Those of one event share it. */
  long triggerBytes() {
    return Math.min(distinctTriggerBytes, repeatedTriggerBytes / Math.max(1, size) * open);
  }

  @Override
  public void visitIfOpen(int instance, Visitor visitor) {
    if (isOpen(instance)) {
      int matches = 0;
      for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
        SlabBatch batch = batchOf(link);
        matches += batch == null ? 0 : batch.matchesOf(obligationOf(link));
      }
      for (int each = instance; each != NONE; each = nextTwin(each)) {
        visitor.visit(rule(instance), each == instance ? matches : 0);
      }
    }
  }

  @Override
  public List<Awaited> awaitedByOne() {
    return IntStream.range(0, size)
        .filter(this::isOpen)
        .mapToObj(this::awaited)
        .findFirst()
        .orElse(List.of());
  }

  @Override
  public void visit(InstanceVisitor visitor) {
    for (int instance = 0; instance < size; instance++) {
      for (int each = instance; isOpen(instance) && each != NONE; each = nextTwin(each)) {
        visitor.visit(epochOf(each), entry(each), rule(each));
      }
    }
  }

  @Override
  public void evict(InstanceState next, Consumer<OpenInstance> taker) {
    for (int instance = 0; instance < size; instance++) {
      if (isOpen(instance)) {
        handOn(instance, next, taker);
      }
    }
  }

  /** How many lookups and matches it takes to judge an instance. */
  long factsOf(int instance) {
    long facts = 0;
    for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
      SlabBatch batch = batchOf(link);
      facts += batch == null ? 0 : 1L + batch.matchesOf(obligationOf(link), Integer.MAX_VALUE);
    }
    return facts;
  }

  int endOfLinks(int instance) {
    return firstLink(instance) + shapes.slots(shape(instance));
  }

  /** The instances that are added next are of its first epoch, or of the one after. */
  void beginEpoch(EpochInstances declared) {
    entries[Math.toIntExact(declared.epoch() - epoch)] = declared.entries();
    firstOfSecondEpoch = declared.epoch() == epoch ? Integer.MAX_VALUE : size;
  }

  long epochOf(int instance) {
    return instance < firstOfSecondEpoch ? epoch : epoch + 1;
  }

  private Entries entriesOf(int instance) {
    return entries[instance < firstOfSecondEpoch ? 0 : 1];
  }

  /** Adds an instance, whose links must be added next, and returns its number. */
  int add(int entry, int slot, int index, int rule, int shape, Event trigger) {
    int at = size * ROW_WIDTH;
    rows[at + ENTRY] = entry;
    rows[at + SLOT] = slot;
    rows[at + INDEX] = index;
    rows[at + RULE] = rule;
    rows[at + FIRST_LINK] = linkCount;
    rows[at + SHAPE] = shape;
    rows[at + NEXT_TWIN] = NONE;
    triggers[size] = trigger;
    if (size == 0 || size == firstOfSecondEpoch || entry != entry(size - 1)) {
      lastTriggerBytes = InstanceRoom.bytesOf(trigger.words(), trigger.texts());
      distinctTriggerBytes += lastTriggerBytes;
    }
    repeatedTriggerBytes += lastTriggerBytes;
    bits[2 * (size >>> 6)] |= 1L << size;
    open++;
    return size++;
  }

  /** Makes the newest instance a twin, in place of adding its links. */
  void makeTwinOf(int instance) {
    int twin = size - 1;
    bits[2 * (twin >>> 6)] &= ~(1L << twin);
    rows[twin * ROW_WIDTH + NEXT_TWIN] = nextTwin(instance);
    rows[instance * ROW_WIDTH + NEXT_TWIN] = twin;
  }

  int nextTwin(int instance) {
    return rows[instance * ROW_WIDTH + NEXT_TWIN];
  }

  /** Adds a link of the newest instance. It reads nothing until it is given a source. */
  int addLink(int lookup, boolean isMetByItsTotal) {
    int at = linkCount * LINK_WIDTH;
    links[at + INSTANCE] = size - 1;
    links[at + LOOKUP] = lookup;
    links[at + LACKING] = shapes.matchesWanted(lookup) << 1 | (isMetByItsTotal ? 1 : 0);
    links[at + BATCH] = NONE;
    return linkCount++;
  }

  void setSource(int link, int batch, int obligation, int earlierReader) {
    links[link * LINK_WIDTH + BATCH] = batch;
    links[link * LINK_WIDTH + OBLIGATION] = obligation;
    links[link * LINK_WIDTH + EARLIER_READER] = earlierReader;
    readers[batch]++;
  }

  /** Counts matches towards a link's total. True if these are the ones that complete it. */
  boolean reachesItsTotal(int link, long matches) {
    int lacking = links[link * LINK_WIDTH + LACKING] >>> 1;
    links[link * LINK_WIDTH + LACKING] -= (int) Math.min(matches, lacking) << 1;
    return lacking > 0 && matches >= lacking;
  }

  /** Notes the node of a match, and says whether the link has had none of another. */
  boolean hearsOnlyFrom(int link, int node) {
    int before = links[link * LINK_WIDTH + LACKING];
    links[link * LINK_WIDTH + LACKING] = ~node;
    return node >= 0 && (before >= 0 || before == ~node);
  }

  /** For a link whose nodes count, and whose instance has a path. */
  boolean hasMatchedAt(int link, int node) {
    return links[link * LINK_WIDTH + LACKING] == ~node;
  }

  boolean isMetByItsTotal(int link) {
    return (links[link * LINK_WIDTH + LACKING] & 1) != 0;
  }

  /** Its matches will all come again. */
  void forgetTotal(int link) {
    links[link * LINK_WIDTH + LACKING] = shapes.matchesWanted(lookupOf(link)) << 1;
  }

  int addBatch(SlabBatch batch) {
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
      readers = Arrays.copyOf(readers, 2 * batchCount);
    }
    batches[batchCount] = batch;
    return batchCount++;
  }

  /** Reads what waking any instance will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return (long) bits.length
        + rows.length
        + links.length
        + path.length
        + triggers.length
        + readers.length
        + batches.length;
  }

  /** The same for judging one. */
  long prefetch(int instance) {
    int link = firstLink(instance);
    return link < linkCount ? links[link * LINK_WIDTH + BATCH] : 0;
  }

  /** The same for deciding one. */
  long prefetchPending(int instance) {
    Entries its = entriesOf(instance);
    return its.open()[its.firstInstance()[entry(instance)] >>> 6];
  }

  int entry(int instance) {
    return rows[instance * ROW_WIDTH + ENTRY];
  }

  int shape(int instance) {
    return rows[instance * ROW_WIDTH + SHAPE];
  }

  int index(int instance) {
    return rows[instance * ROW_WIDTH + INDEX];
  }

  int rule(int instance) {
    return rows[instance * ROW_WIDTH + RULE];
  }

  int firstLink(int instance) {
    return rows[instance * ROW_WIDTH + FIRST_LINK];
  }

  /** Returns how often the evaluator has now judged it. */
  int countEvaluation(int instance) {
    rows[instance * ROW_WIDTH + STAMP] += STAMP_MASK + 1;
    return rows[instance * ROW_WIDTH + STAMP] >>> SlabBatch.STAMP_BITS;
  }

  Event trigger(int instance) {
    return Objects.requireNonNull(triggers[instance]);
  }

  int instanceOf(int link) {
    return links[link * LINK_WIDTH + INSTANCE];
  }

  int lookupOf(int link) {
    return links[link * LINK_WIDTH + LOOKUP];
  }

  /** The last epoch of a link's window. */
  long lastRead(int link) {
    return shapes.lastRead(lookupOf(link), epochOf(instanceOf(link)));
  }

  /** Null if an open instance had nothing to ask for this link. */
  @Nullable SlabBatch batchOf(int link) {
    int batch = links[link * LINK_WIDTH + BATCH];
    return batch == NONE ? null : batches[batch];
  }

  int obligationOf(int link) {
    return links[link * LINK_WIDTH + OBLIGATION];
  }

  /** The links that read one obligation are chained from the newest back. */
  int earlierReader(int link) {
    return links[link * LINK_WIDTH + EARLIER_READER];
  }

  /** An epoch less this slab's. Those that are very far away all have the same offset. */
  int offsetOf(long other) {
    return Math.clamp(other - epoch, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** The first epoch that has an offset. */
  long epochAt(int offset) {
    return offset == Integer.MIN_VALUE ? -1 : epoch + offset;
  }

  boolean isOpen(int instance) {
    return (bits[2 * (instance >>> 6)] & 1L << instance) != 0;
  }

  /** Makes an instance's alarms stale, and returns the stamp for its new ones. */
  int newStamp(int instance) {
    int at = instance * ROW_WIDTH + STAMP;
    rows[at] = (rows[at] & ~STAMP_MASK) | ((rows[at] + 1) & STAMP_MASK);
    return rows[at] & STAMP_MASK;
  }

  boolean hasStamp(int instance, int stamp) {
    return (rows[instance * ROW_WIDTH + STAMP] & STAMP_MASK) == stamp;
  }

  void ring(int instance, int stamp) {
    if (hasStamp(instance, stamp)) {
      wake(instance);
    }
  }

  boolean hasNews() {
    return woken > 0;
  }

  /** Whether an instance has no news, neither here nor in its rule's lane. */
  boolean isAsleep(int instance) {
    return !isWoken(instance) && (deferred == null || !deferred.get(instance));
  }

  /** While an instance waits in its rule's lane, no news wakes it. */
  void setDeferred(int instance, boolean isDeferred) {
    deferred = deferred == null ? new BitSet() : deferred;
    deferred.set(instance, isDeferred);
  }

  private boolean isWoken(int instance) {
    return (bits[2 * (instance >>> 6) + 1] & 1L << instance) != 0;
  }

  void wake(int instance) {
    if (isAsleep(instance)) {
      bits[2 * (instance >>> 6) + 1] |= 1L << instance;
      if (woken++ == 0) {
        whenWoken.accept(this);
      }
    }
  }

  /** Wakes an instance that has had a match or a gap, which leave it on this path. */
  void wakeOn(int instance, long newPath) {
    path[instance] = newPath;
    if (metAt != null) {
      metAt[instance] = 0;
    }
    wake(instance);
  }

  void wakeForTheEvaluator(int instance) {
    wakeOn(instance, Outlooks.NO_PATH);
  }

  /** Keeps the evaluator's forecast that an instance is met, until its next match or gap. */
  void expectMetAt(int instance, long due) {
    metAt = metAt == null ? new long[path.length] : metAt;
    metAt[instance] = due;
  }

  /** Whether all the silence has come that such a forecast waits for. */
  boolean isMetAsExpected(int instance) {
    long due = metAt == null ? 0 : metAt[instance];
    for (int link = firstLink(instance); due > 0 && link < endOfLinks(instance); link++) {
      SlabBatch batch = batchOf(link);
      if (batch != null
          && batch.answeredThrough(obligationOf(link)) < Math.min(due, lastRead(link))) {
        return false;
      }
    }
    return due > 0;
  }

  /** Moves as many woken instances as there is room for to an array, and returns how many. */
  int takeWoken(int[] into) {
    int count = 0;
    for (int word = 1; word < bits.length && count < into.length; word += 2) {
      for (; bits[word] != 0 && count < into.length; bits[word] &= bits[word] - 1) {
        into[count++] = word / 2 * Long.SIZE + LowestBit.of(bits[word]);
      }
    }
    woken -= count;
    return count;
  }

  OpenInstance instance(int instance) {
    return new OpenInstance(
        epochOf(instance), entry(instance), index(instance), rule(instance), trigger(instance));
  }

  List<Awaited> awaited(int instance) {
    List<Awaited> all = new ArrayList<>();
    for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
      SlabBatch batch = batchOf(link);
      int row = obligationOf(link);
      long from = shapes.firstRead(lookupOf(link), epochOf(instance));
      long to = lastRead(link);
      if (batch != null && !batch.isComplete(row) && batch.answeredThrough(row) < to) {
        all.add(new Awaited(batch.participant, batch, row, from, to));
      }
    }
    return all;
  }

  void countWaits(long overdue, Waits waits) {
    for (int instance = 0; open > 0 && instance < size; instance++) {
      if (!isOpen(instance)) {
        continue;
      }
      int alike = 0;
      for (int each = instance; each != NONE; each = nextTwin(each)) {
        alike++;
      }
      waits.begin(shapes.plan.rule(rule(instance)).source().name(), alike);
      for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
        SlabBatch batch = batchOf(link);
        long to = lastRead(link);
        if (batch != null && to <= overdue) {
          waits.addWindow(batch, obligationOf(link), to);
        }
      }
    }
  }

  /** Gives an open instance and its twins the verdict met. */
  void meet(int instance, PendingInstances pending) {
    logMet(instance, pending);
    leave(instance, InstanceState.DECIDED);
  }

  @SuppressWarnings("ReferenceEquality") // Entries are replaced whenever their slots change.
  void logMet(int instance, PendingInstances pending) {
    EpochInstances declared = pending.epochInstances(epochOf(instance));
    for (int each = instance; declared != null && each != NONE; each = nextTwin(each)) {
      int slot = rows[each * ROW_WIDTH + SLOT];
      if (declared.entries() != entriesOf(instance)
          || pending.doubts().hasAny()
          || pending.logsEvidenceOf(Verdict.MET)) {
        instance(each).decide(pending, Verdict.MET, "");
      } else if (declared.isOpen(entry(each), slot)) {
        pending.meet(declared, entry(each), slot, 1);
      }
    }
  }

  /** Gives up an open instance and its twins. */
  void handOn(int instance, InstanceState next, Consumer<OpenInstance> taker) {
    forEachTwin(instance, taker);
    leave(instance, next);
  }

  /** The instance itself comes first. */
  void forEachTwin(int instance, Consumer<OpenInstance> taker) {
    for (int each = instance; each != NONE; each = nextTwin(each)) {
      taker.accept(instance(each));
    }
  }

  /** Forgets an instance and its twins, and any batch that it was the last to read. */
  void leave(int instance, InstanceState next) {
    (isOpen(instance) ? InstanceState.LIVE : InstanceState.DECIDED).requireMoveTo(next);
    close(instance);
    dropTriggers(instance);
  }

  void dropTriggers(int instance) {
    for (int each = instance; each != NONE; each = nextTwin(each)) {
      triggers[each] = null;
    }
  }

  /** All of {@link #leave} for an open instance, but it keeps the triggers. */
  void close(int instance) {
    bits[2 * (instance >>> 6)] &= ~(1L << instance);
    for (int each = instance; each != NONE; each = nextTwin(each)) {
      open--;
    }
    int end = endOfLinks(instance);
    for (int link = firstLink(instance); link < end; link++) {
      int batch = links[link * LINK_WIDTH + BATCH];
      if (batch != NONE && --readers[batch] == 0) {
        Objects.requireNonNull(batches[batch]).cancel();
        batches[batch] = null;
      }
    }
    if (open == 0) {
      kept = new KeptMatches();
    }
  }
}
