package obligo.engine.live;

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

  /** By participant, how many links the last slab had. It sizes the next batch. */
  private final int[] usualLinks;

  private final List<SlabBatch> unsent = new ArrayList<>();

  /** The digests of the current event's keys, and the lookups that they were made for. */
  private final KeyDigest[] keys = new KeyDigest[KEYS];

  private final Lookup[] keyed = new Lookup[KEYS];
  private int keysMade;
  private int keyedIndex = Slab.NONE;

  SlabOpener(LiveContext context, Places places, Inbox inbox) {
    this.inbox = inbox;
    this.context = context;
    this.places = places;
    batches = new SlabBatch[context.layout().participants()];
    usualLinks = new int[batches.length];
    Arrays.setAll(keys, _ -> new KeyDigest(context.plans().cache().digestSecret()));
  }

  /** Adds an instance. Those of one event should come together. */
  void open(Slab slab, int entry, int index, int rule, Shape shape, Event trigger) {
    int instance = slab.add(entry, index, rule, shape, trigger);
    if (index != keyedIndex) {
      keyedIndex = index;
      keysMade = 0;
    }
    boolean hasAskedAll = true;
    for (LiveLookup lookup : shape.lookups) {
      if (slab.lastRead(lookup) < slab.firstRead(lookup)
          || lookup.first() == Epochs.FOREVER
          || !(lookup.isPlain() || lookup.source().isWorthAsking(trigger))) {
        var _ = slab.addLink(Slab.NONE, 0, Slab.NONE);
        hasAskedAll = false;
      } else {
        ask(slab, lookup, trigger, index);
      }
    }
    Outlook start = hasAskedAll ? shape.outlookAt(slab.epoch) : null;
    slab.outlook[instance] = start;
    if (start == null || !SlabJudge.putToSleep(slab, instance, start)) {
      slab.wake(instance);
    }
  }

  /** Asks all that the slab's instances need. */
  void send() {
    for (SlabBatch batch : unsent) {
      batches[batch.participant] = null;
      usualLinks[batch.participant] = batch.slab.readersOf(batch.number);
      batch.send(context.peers());
    }
    unsent.clear();
    keyedIndex = Slab.NONE;
  }

  private void ask(Slab slab, LiveLookup lookup, Event trigger, int index) {
    KeyDigest key = keyOf(lookup.keyedLike(), trigger);
    int[] place = lookup.place();
    if (place == null) {
      place = places.of((int) trigger.words()[lookup.nodeSlot()]);
    }
    Values arguments =
        lookup.isPlain()
            ? Values.NONE
            : lookup.source().arguments(trigger, context.node(), slab.epoch, index);
    batchFor(slab, place, key).link(lookup, place, key, arguments);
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
      int usual = usualLinks[participant];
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
