package obligo.engine.live;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.model.Epochs;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * Instances of one epoch that were opened together, as rows. Each has a <b>link</b> for each of its
 * lookups, which names the obligation that it reads. An instance that has an {@link Outlook} is
 * judged by that, and any other by the evaluator.
 */
final class Slab implements InstanceHolder {
  static final int NONE = -1;

  /** An alarm must be able to name each. */
  static final int MOST_INSTANCES = 1 << SlabBatch.INSTANCE_BITS;

  private static final int ENTRY = 0;
  private static final int INDEX = 1;
  private static final int RULE = 2;
  private static final int FIRST_LINK = 3;
  private static final int EVALUATIONS = 4;
  private static final int STAMP = 5;
  private static final int SLOT = 6;
  private static final int ROW_WIDTH = 7;

  private static final int INSTANCE = 0;
  private static final int BATCH = 1;
  private static final int OBLIGATION = 2;
  private static final int EARLIER_READER = 3;
  private static final int LINK_WIDTH = 4;

  private static final int USUAL_BATCHES = 32;

  /** To weigh a trigger reads all its texts, so one in so many stands for the rest. */
  private static final int WEIGHED_EVERY = 17;

  final long epoch;
  final long startedMs;
  final Shapes shapes;
  final Shape[] shape;
  final @Nullable Outlook[] outlook;

  /** No instance is parked until this epoch is overdue. */
  long firstWindowEnd;

  /** Whether the durable path has been offered its instances. */
  boolean isOffered;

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
  private int size;
  private int linkCount;
  private int batchCount;
  private int open;
  private int woken;
  private long weighedBytes;

  Slab(
      long epoch, long nowMs, Shapes shapes, int instances, int lookups, Consumer<Slab> whenWoken) {
    this.epoch = epoch;
    this.shapes = shapes;
    this.whenWoken = whenWoken;
    startedMs = nowMs;
    firstWindowEnd = epoch;
    shape = new Shape[Objects.checkIndex(instances, MOST_INSTANCES + 1)];
    outlook = new Outlook[instances];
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
    return shapes.version;
  }

  @Override
  public long bytes() {
    long bytes =
        (long) Integer.BYTES * (rows.length + links.length + 3L * shape.length) + triggerBytes();
    for (SlabBatch batch : batches) {
      bytes += batch == null ? 0 : batch.bytes();
    }
    return bytes;
  }

  long triggerBytes() {
    return weighedBytes * open / Math.max(1, Math.ceilDiv(size, WEIGHED_EVERY));
  }

  @Override
  public void forEachOpen(Visitor visitor) {
    for (int instance = 0; instance < size; instance++) {
      if (isOpen(instance)) {
        int matches = 0;
        for (int link = firstLink(instance); link < endOfLinks(instance); link++) {
          SlabBatch batch = batchOf(link);
          matches += batch == null ? 0 : batch.matchesOf(obligationOf(link));
        }
        visitor.visit(rule(instance), matches);
      }
    }
  }

  @Override
  public void evict(Consumer<OpenInstance> taker) {
    for (int instance = 0; instance < size; instance++) {
      if (isOpen(instance)) {
        taker.accept(instance(instance));
        leave(instance, InstanceState.CATCH_UP);
      }
    }
  }

  private int endOfLinks(int instance) {
    return instance + 1 < size ? firstLink(instance + 1) : linkCount;
  }

  /** Adds an instance, whose links must be added next, and returns its number. */
  int add(int entry, int slot, int index, int rule, Shape ofRule, Event trigger) {
    int at = size * ROW_WIDTH;
    rows[at + ENTRY] = entry;
    rows[at + SLOT] = slot;
    rows[at + INDEX] = index;
    rows[at + RULE] = rule;
    rows[at + FIRST_LINK] = linkCount;
    shape[size] = ofRule;
    triggers[size] = trigger;
    if (size % WEIGHED_EVERY == 0) {
      weighedBytes += InstanceRoom.bytesOf(trigger.words(), trigger.texts());
    }
    bits[2 * (size >>> 6)] |= 1L << size;
    open++;
    return size++;
  }

  /** Adds a link of the newest instance. Its batch is {@link #NONE} if there is nothing to ask. */
  int addLink(int batch, int obligation, int earlierReader) {
    int at = linkCount * LINK_WIDTH;
    links[at + INSTANCE] = size - 1;
    links[at + BATCH] = batch;
    links[at + OBLIGATION] = obligation;
    links[at + EARLIER_READER] = earlierReader;
    if (batch != NONE) {
      readers[batch]++;
    }
    return linkCount++;
  }

  int addBatch(SlabBatch batch) {
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
      readers = Arrays.copyOf(readers, 2 * batchCount);
    }
    batches[batchCount] = batch;
    return batchCount++;
  }

  SlabBatch batch(int number) {
    return Objects.requireNonNull(batches[number]);
  }

  /** Reads what waking any instance will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    return (long) bits.length
        + rows.length
        + links.length
        + outlook.length
        + readers.length
        + batches.length;
  }

  /** The same for judging one. */
  long prefetch(int instance) {
    int link = firstLink(instance);
    return link < linkCount ? links[link * LINK_WIDTH + BATCH] : 0;
  }

  int entry(int instance) {
    return rows[instance * ROW_WIDTH + ENTRY];
  }

  /** Its place among its entry's rules in the pending set, when it was opened. */
  int slot(int instance) {
    return rows[instance * ROW_WIDTH + SLOT];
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
    return ++rows[instance * ROW_WIDTH + EVALUATIONS];
  }

  Event trigger(int instance) {
    return Objects.requireNonNull(triggers[instance]);
  }

  int instanceOf(int link) {
    return links[link * LINK_WIDTH + INSTANCE];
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

  long firstRead(LiveLookup lookup) {
    return Math.max(0, epoch + lookup.first());
  }

  long lastRead(LiveLookup lookup) {
    return Epochs.plus(epoch, lookup.last());
  }

  /** An epoch less this slab's. Those that are very far away all have the same offset. */
  int offsetOf(long other) {
    return Math.clamp(other - epoch, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** The first epoch that has an offset. */
  long epochOf(int offset) {
    return offset == Integer.MIN_VALUE ? -1 : epoch + offset;
  }

  boolean isOpen(int instance) {
    return (bits[2 * (instance >>> 6)] & 1L << instance) != 0;
  }

  /** Whether it may need answers, to be judged or explained. One that is proved met does not. */
  boolean readsOn(int instance) {
    Outlook its = outlook[instance];
    return isOpen(instance) && !(its != null && its.isProved && its.isMet);
  }

  /** Makes an instance's alarms stale, and returns the stamp for its new ones. */
  int newStamp(int instance) {
    int at = instance * ROW_WIDTH + STAMP;
    rows[at] = (rows[at] + 1) & ((1 << SlabBatch.STAMP_BITS) - 1);
    return rows[at];
  }

  void ring(int instance, int stamp) {
    if (rows[instance * ROW_WIDTH + STAMP] == stamp) {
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

  /** Moves as many woken instances as there is room for to an array, and returns how many. */
  int takeWoken(int[] into) {
    int count = 0;
    for (int word = 1; word < bits.length && count < into.length; word += 2) {
      for (; bits[word] != 0 && count < into.length; bits[word] &= bits[word] - 1) {
        into[count++] = word / 2 * Long.SIZE + Long.numberOfTrailingZeros(bits[word]);
      }
    }
    woken -= count;
    return count;
  }

  OpenInstance instance(int instance) {
    return new OpenInstance(
        epoch, entry(instance), index(instance), rule(instance), trigger(instance));
  }

  List<Awaited> awaited(int instance) {
    List<Awaited> all = new ArrayList<>();
    int link = firstLink(instance);
    for (LiveLookup lookup : shape[instance].lookups) {
      SlabBatch batch = batchOf(link);
      int row = obligationOf(link++);
      if (batch != null
          && !batch.isComplete(row)
          && batch.answeredThrough(row) < lastRead(lookup)) {
        all.add(new Awaited(batch.participant, batch, row, firstRead(lookup), lastRead(lookup)));
      }
    }
    return all;
  }

  /** Forgets an instance, and any batch that it was the last to read. */
  void leave(int instance, InstanceState next) {
    (isOpen(instance) ? InstanceState.LIVE : InstanceState.DECIDED).requireMoveTo(next);
    bits[2 * (instance >>> 6)] &= ~(1L << instance);
    triggers[instance] = null;
    open--;
    int end = endOfLinks(instance);
    for (int link = firstLink(instance); link < end; link++) {
      int batch = links[link * LINK_WIDTH + BATCH];
      if (batch != NONE && --readers[batch] == 0) {
        Objects.requireNonNull(batches[batch]).cancel();
        batches[batch] = null;
      }
    }
  }
}
