package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.planner.Lookup;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** Fills one slab after another with instances, and asks one batch of each participant. */
final class SlabOpener {
  /** An event seldom has more keys than this. */
  private static final int KEYS = 4;

  private final LiveContext context;
  private final Places places;
  private final Inbox inbox;

  /** By participant. */
  private final @Nullable SlabBatch[] batches;

  /** By participant, how many rows the last slab had. It sizes the next batch. */
  private final int[] usualRows;

  private final List<SlabBatch> unsent = new ArrayList<>();

  /** The instances of the current event. */
  private final List<Shape> shapes = new ArrayList<>();

  private final IntArrayList slots = new IntArrayList();
  private final IntArrayList rules = new IntArrayList();

  /** The digests of the current event's keys, and the lookups that they were made for. */
  private final KeyDigest[] keys = new KeyDigest[KEYS];

  private final Lookup[] keyed = new Lookup[KEYS];
  private int keysMade;
  private long events;

  SlabOpener(LiveContext context, Places places, Inbox inbox) {
    this.inbox = inbox;
    this.context = context;
    this.places = places;
    batches = new SlabBatch[context.layout().participants()];
    usualRows = new int[batches.length];
    Arrays.setAll(keys, _ -> new KeyDigest(context.plans().cache().digestSecret()));
  }

  /** Notes an instance of the next event. */
  void expect(int slot, int rule, Shape shape) {
    slots.add(slot);
    rules.add(rule);
    shapes.add(shape);
  }

  /**
   * Adds the instances that have been {@linkplain #expect noted}, all of which this event starts.
   */
  void open(Slab slab, int entry, int index, Event trigger) {
    events++;
    keysMade = 0;
    for (int i = 0; i < shapes.size(); i++) {
      for (LiveLookup lookup : shapes.get(i).lookups) {
        if (readsAnything(slab, lookup)) {
          lookup.ask().include(events, lookup);
        }
      }
    }
    for (int i = 0; i < shapes.size(); i++) {
      Shape shape = shapes.get(i);
      link(
          slab,
          slab.add(entry, slots.getInt(i), index, rules.getInt(i), shape, trigger),
          shape,
          trigger);
    }
    slots.clear();
    rules.clear();
    shapes.clear();
  }

  private static boolean readsAnything(Slab slab, LiveLookup lookup) {
    return slab.firstRead(lookup) <= slab.lastRead(lookup) && lookup.first() < Epochs.FOREVER;
  }

  private void link(Slab slab, int instance, Shape shape, Event trigger) {
    boolean hasAskedAll = true;
    for (LiveLookup lookup : shape.lookups) {
      Ask ask = lookup.ask();
      if (!readsAnything(slab, lookup)
          || !(ask.isAlwaysWorthAsking || ask.source.isWorthAsking(trigger))) {
        var _ = slab.addLink(Slab.NONE, 0, Slab.NONE);
        hasAskedAll = false;
        continue;
      }
      if (ask.batch == Slab.NONE) {
        addObligation(slab, ask, trigger, slab.index(instance));
      }
      slab.batch(ask.batch).link(ask.row);
    }
    Outlook start = hasAskedAll ? shape.outlookAt(slab.epoch) : null;
    slab.outlook[instance] = start;
    if (start == null || Glance.at(slab, instance, start) != Glance.ASLEEP) {
      slab.wake(instance);
    }
  }

  /** Asks all that the slab's instances need. */
  void send() {
    for (SlabBatch batch : unsent) {
      batches[batch.participant] = null;
      usualRows[batch.participant] = batch.obligations().size();
      batch.send(context.peers());
    }
    unsent.clear();
  }

  private void addObligation(Slab slab, Ask ask, Event trigger, int index) {
    KeyDigest key = keyOf(ask.keyedLike, trigger);
    int[] place = ask.place != null ? ask.place : places.of((int) trigger.words()[ask.nodeSlot]);
    Values arguments =
        ask.hasArguments
            ? ask.source.arguments(trigger, context.node(), slab.epoch, index)
            : Values.NONE;
    SlabBatch batch = batchFor(slab, place, key);
    ask.batch = batch.number;
    ask.row = batch.add(ask, place, key, arguments);
  }

  @SuppressWarnings("ReferenceEquality") // Lookups with equal keys were given the same object.
  private KeyDigest keyOf(Lookup lookup, Event trigger) {
    for (int i = 0; i < Math.min(keysMade, KEYS); i++) {
      if (keyed[i] == lookup) {
        return keys[i];
      }
    }
    int next = keysMade++ % KEYS;
    keyed[next] = lookup;
    lookup.key(trigger, keys[next]);
    keys[next].finish();
    return keys[next];
  }

  /** All owners ask the same hub about a key at a group, so that it can ask the members once. */
  private SlabBatch batchFor(Slab slab, int[] place, KeyDigest key) {
    Layout layout = context.layout();
    int participant =
        place.length == 1
            ? context.peers().routeTo(place[0])
            : layout.hub(KeyDigest.partition(key.high(), layout.partitions()));
    SlabBatch batch = batches[participant];
    if (batch == null) {
      int usual = usualRows[participant];
      int expected = Math.min(usual + usual / 4, 4 * slab.shape.length) + 2;
      var empty = layout.isHub(participant) ? new Obligations() : new Obligations(place);
      empty.reserve(expected);
      batch = new SlabBatch(slab, inbox, participant, empty, expected);
      batches[participant] = batch;
      unsent.add(batch);
    }
    return batch;
  }
}
