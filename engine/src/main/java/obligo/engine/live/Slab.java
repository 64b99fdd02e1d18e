package obligo.engine.live;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import obligo.engine.owner.Awaited;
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
final class Slab {
  static final int NONE = -1;

  /** In {@link #due}, for an instance that has left. */
  static final int LEFT = Integer.MIN_VALUE;

  private static final int ENTRY = 0;
  private static final int INDEX = 1;
  private static final int RULE = 2;
  private static final int FIRST_LINK = 3;
  private static final int EVALUATIONS = 4;
  private static final int ROW_WIDTH = 5;

  private static final int INSTANCE = 0;
  private static final int BATCH = 1;
  private static final int OBLIGATION = 2;
  private static final int EARLIER_READER = 3;
  private static final int LINK_WIDTH = 4;

  final long epoch;
  final long startedMs;
  final Shapes shapes;
  final Shape[] shape;
  final @Nullable Outlook[] outlook;

  /** No silence can decide an instance before a node answers through this {@link #offsetOf}. */
  final int[] due;

  /** The instances that have news. */
  final BitSet woken;

  /** No instance can be parked until this epoch is overdue. */
  long firstWindowEnd = -1;

  /** Whether the durable path has been offered its instances. */
  boolean isOffered;

  private final int[] rows;
  private final int[] links;
  private final @Nullable Event[] triggers;
  private final List<@Nullable SlabBatch> batches = new ArrayList<>();
  private final Consumer<Slab> whenWoken;
  private int size;
  private int linkCount;
  private int open;

  Slab(
      long epoch, long nowMs, Shapes shapes, int instances, int lookups, Consumer<Slab> whenWoken) {
    this.epoch = epoch;
    this.shapes = shapes;
    this.whenWoken = whenWoken;
    startedMs = nowMs;
    shape = new Shape[instances];
    outlook = new Outlook[instances];
    due = new int[instances];
    woken = new BitSet(instances);
    rows = new int[instances * ROW_WIDTH];
    links = new int[lookups * LINK_WIDTH];
    triggers = new Event[instances];
  }

  int size() {
    return size;
  }

  int open() {
    return open;
  }

  /** Adds an instance, whose links must be added next, and returns its number. */
  int add(int entry, int index, int rule, Shape ofRule, Event trigger) {
    int at = size * ROW_WIDTH;
    rows[at + ENTRY] = entry;
    rows[at + INDEX] = index;
    rows[at + RULE] = rule;
    rows[at + FIRST_LINK] = linkCount;
    shape[size] = ofRule;
    triggers[size] = trigger;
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
    return linkCount++;
  }

  int addBatch(SlabBatch batch) {
    batches.add(batch);
    return batches.size() - 1;
  }

  int entry(int instance) {
    return rows[instance * ROW_WIDTH + ENTRY];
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
    return batch == NONE ? null : batches.get(batch);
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
    return Math.clamp(other - epoch, LEFT + 1, Integer.MAX_VALUE);
  }

  boolean isOpen(int instance) {
    return due[instance] != LEFT;
  }

  /** Gives an instance an outlook, or leaves it to the evaluator from now on. */
  void setOutlook(int instance, @Nullable Outlook next) {
    outlook[instance] = next;
    if (next != null) {
      due[instance] = offsetOf(epoch + next.due);
    }
  }

  void wake(int instance) {
    if (woken.isEmpty()) {
      whenWoken.accept(this);
    }
    woken.set(instance);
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
      if (batch != null && !batch.asked.isComplete(row)) {
        all.add(
            new Awaited(batch.participant, batch.asked, row, firstRead(lookup), lastRead(lookup)));
      }
    }
    return all;
  }

  /** Forgets an instance, and any batch that it was the last to read. */
  void leave(int instance, InstanceState next) {
    (isOpen(instance) ? InstanceState.LIVE : InstanceState.DECIDED).requireMoveTo(next);
    due[instance] = LEFT;
    triggers[instance] = null;
    open--;
    int end = instance + 1 < size ? firstLink(instance + 1) : linkCount;
    for (int link = firstLink(instance); link < end; link++) {
      SlabBatch batch = batchOf(link);
      if (batch != null && batch.release()) {
        batches.set(batch.number, null);
      }
    }
  }
}
