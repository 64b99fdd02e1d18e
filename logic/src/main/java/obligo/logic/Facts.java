package obligo.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import obligo.language.Value.Summary;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * What has been answered for the slots of one instance. Facts may be added in any order, but each
 * match and each change only once. Facts of epochs that the formula does not read do no harm.
 *
 * <p>One object can serve as scratch for instance after instance, or stay with a long-lived one.
 */
public final class Facts {
  /** In place of a node, for a sum over the nodes of a place. */
  public static final int ANY_NODE = -1;

  /** To judge a formula for one stand-in costs about as much as so many simple instances. */
  private static final int WORK_OF_A_STAND_IN = 8;

  /** To walk so many shared gaps costs about as much as one simple instance. */
  private static final int GAPS_A_UNIT = 16;

  private final long earliest;
  private long workOnStandIns;
  private SlotFacts[] slots = new SlotFacts[0];
  private int size;
  private @Nullable Glossary glossary;
  private @Nullable Occurrence trigger;

  /** For a system that has no epochs before 0. */
  public Facts() {
    this(0);
  }

  /** For a system that is older than the cluster: so many epochs before 0 are gaps everywhere. */
  public Facts(long unseenEpochs) {
    earliest = -unseenEpochs;
  }

  /** Forgets everything: no node has answered for any of these slots. */
  public void reset(int slotCount) {
    size = 0;
    glossary = null;
    growTo(slotCount);
  }

  /** Forgets everything, and frees the heap that the largest instance has made it take. */
  public void releaseMemory() {
    slots = new SlotFacts[0];
    reset(0);
  }

  /** Adds the slots of further steps, for which no node has answered yet. */
  public void extend(Glossary withSteps, int slotCount) {
    glossary = withSteps;
    growTo(slotCount);
  }

  private void growTo(int slotCount) {
    if (slotCount > slots.length) {
      int had = slots.length;
      slots = Arrays.copyOf(slots, slotCount);
      for (int slot = had; slot < slotCount; slot++) {
        slots[slot] = new SlotFacts(earliest, walked -> workOnStandIns += walked / GAPS_A_UNIT);
      }
    }
    while (size < slotCount) {
      slots[size++].clear();
    }
  }

  /** After a reset, says what the formula's numbers stand for, and what started the instance. */
  public void define(Glossary meanings, Occurrence start) {
    glossary = meanings;
    trigger = start;
  }

  /**
   * Every node of the slot's place has answered through this epoch, which is {@code FOREVER} for a
   * closed one. It replaces the last such statement. Whoever has only a summary of a place gives
   * its least epoch here, which leaves all later ones unknown at every node.
   */
  public void heard(int slot, long through) {
    heard(slot, through, LateNodes.NONE);
  }

  /** The same with all its exceptions. It takes no longer for many of them. */
  public void heard(int slot, long through, LateNodes exceptions) {
    slot(slot).heard(through, exceptions);
  }

  /**
   * These epochs of an event's slot will never be complete at a node. A close is an endless gap.
   */
  public void gap(int slot, int node, long from, long to) {
    slot(slot).gap(node, from, to);
  }

  /** The same for all the gaps of its place that lie in some epochs. They are not copied. */
  public void gaps(int slot, NodeGaps all, long from, long to) {
    slot(slot).gaps(all, from, to);
  }

  /** No node was asked about these epochs of an event's slot, so they are unknown for good. */
  public void unasked(int slot, long from, long to) {
    slot(slot).gap(Stretch.EVERY_NODE, from, to);
  }

  /** So many more events match. The node must be named if the formula counts nodes. */
  public void match(int slot, int node, long epoch, long count) {
    if (count > 0) {
      slot(slot).rows().add(epoch, node, count, 0);
    }
  }

  /** Takes back one of the epoch's matches, of this node or of {@link #ANY_NODE}, if it has any. */
  public void unmatch(int slot, int node, long epoch) {
    slot(slot).rows().takeOne(epoch, node);
  }

  /**
   * Takes back some events, by their epochs, from a slot of which only the sum of that field is
   * read. If an epoch's answers are still to come, the sum so far may be too low.
   */
  public void subtract(int slot, Field field, Map<Long, List<Event>> byEpoch) {
    var total = new EpochTotal(Summary.SUM, field);
    slot(slot)
        .replaceEvents(
            own -> total.without(own, byEpoch.getOrDefault(own.getFirst().epoch(), List.of())));
  }

  /** Takes back all of the epoch's matches, and leaves unknown whether it has any. */
  public void forget(int slot, long epoch) {
    while (hasMatchIn(slot, epoch, epoch)) {
      unmatch(slot, ANY_NODE, epoch);
    }
    unasked(slot, epoch, epoch);
  }

  /**
   * From this epoch on, the slot's state is on at {@code deltaOn} more nodes, and unknown at {@code
   * deltaUnknown} more. It starts off everywhere. A late node cannot be taken out of a sum, so with
   * {@link #ANY_NODE} the whole place counts as late.
   */
  public void state(int slot, int node, long epoch, int deltaOn, int deltaUnknown) {
    slot(slot).change(node, epoch, deltaOn, deltaUnknown);
  }

  /** One more event matches, of a slot that needs its events. Only some fields may be filled in. */
  public void event(int slot, int node, long epoch, int position, Event event) {
    slot(slot).event(new Occurrence(event, node, epoch, position));
  }

  /**
   * Up to this epoch, one match may stand for the total of several epochs. No {@link Residual} then
   * divides a count there.
   */
  public void totalled(int slot, long through) {
    slot(slot).setTotalledThrough(through);
  }

  /** The events that have been reported for a slot of the formula, in all its steps. */
  public List<Occurrence> events(int slot) {
    List<Occurrence> all = new ArrayList<>();
    for (int each : answering(slot)) {
      all.addAll(slot(each).events(0, Epochs.FOREVER));
    }
    return all;
  }

  /** Those that one use of the slot reads, in some of its steps. */
  public Stream<Occurrence> events(SlotUse use, IntPredicate steps) {
    return answering(use.slot()).stream()
        .filter(each -> isAskedItself(use.slot()) || steps.test(each))
        .flatMap(each -> slot(each).events(Math.max(0, use.first()), use.last()).stream());
  }

  /** The trigger that was given to {@link #define}. */
  public Bindings bindings() {
    return Bindings.of(Objects.requireNonNull(trigger));
  }

  /** Forgets a slot's matches and gaps before an epoch, and sums up its state's changes there. */
  public void dropBefore(int slot, long epoch) {
    slot(slot).dropBefore(epoch);
  }

  /**
   * Keeps only the summary of each epoch of a slot that all nodes have answered for. It is an error
   * if anything else is read of its events.
   */
  public void addUp(int slot, Summary summary, Field field) {
    long through = slot(slot).heardFromAll();
    var total = new EpochTotal(summary, field);
    slot(slot)
        .replaceEvents(
            own -> own.getFirst().epoch() <= through && own.size() > 1 ? total.apply(own) : own);
  }

  /** Whether an event's slot has a match in these epochs. */
  public boolean hasMatchIn(int slot, long from, long to) {
    return slot(slot).rows().total(from, to) > 0;
  }

  /** Whether any slot has a match or a change in this epoch. */
  public boolean hasRowIn(long epoch) {
    return Arrays.stream(slots, 0, size)
        .map(SlotFacts::rows)
        .anyMatch(rows -> rows.firstFrom(epoch) < rows.firstFrom(epoch + 1));
  }

  /** Whether any slot that needs its events has one in this epoch. */
  public boolean hasEventIn(long epoch) {
    return Arrays.stream(slots, 0, size)
        .anyMatch(slot -> slot.hasEvents() && slot.rows().total(epoch, epoch) > 0);
  }

  /** How many matches, changes and gaps are held. Shared gaps count once they have been walked. */
  public int size() {
    int sum = 0;
    for (int slot = 0; slot < size; slot++) {
      sum += slots[slot].size();
    }
    return sum;
  }

  public int size(int slot) {
    return slot(slot).size();
  }

  /** About how many of them a formula visits that reads no epoch before this one. */
  public int sizeReadFrom(long epoch) {
    int sum = 0;
    for (int slot = 0; slot < size; slot++) {
      // Only counts are found by their epochs alone.
      boolean mayReadAll = slots[slot].isOfState() || slots[slot].hasEvents();
      sum += slots[slot].size() - (mayReadAll ? 0 : slots[slot].rows().firstFrom(epoch));
    }
    return sum;
  }

  /** A running count of the work that does not follow from the number of facts. */
  public long workOnStandIns() {
    return workOnStandIns;
  }

  void countStandIn() {
    workOnStandIns += WORK_OF_A_STAND_IN;
  }

  /** The earliest epoch that exists. */
  long earliest() {
    return earliest;
  }

  int slotCount() {
    return size;
  }

  SlotFacts slot(int slot) {
    return slots[Objects.checkIndex(slot, size)];
  }

  @Nullable Scope scope() {
    return glossary == null ? null : new Scope(this, glossary, bindings());
  }

  private boolean isAskedItself(int slot) {
    return glossary == null || glossary.atoms().get(slot).follows().isEmpty();
  }

  /** The slots that are answered for a slot of the formula: itself, or else its steps. */
  List<Integer> answering(int slot) {
    if (isAskedItself(slot)) {
      return List.of(slot);
    }
    List<Integer> answering = new ArrayList<>();
    for (var step : Objects.requireNonNull(glossary).steps().entrySet()) {
      if (step.getKey().slot() == slot) {
        answering.add(step.getValue());
      }
    }
    answering.sort(null);
    return answering;
  }
}
