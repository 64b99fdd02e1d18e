package obligo.engine.live;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.owner.SharedRows;
import obligo.engine.shapes.Ask;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * Makes the obligations of one slab after another, and asks one batch of each participant. Events
 * that repeat a key share their obligations, which are numbered across the batches.
 */
final class SlabAsker {
  private final LiveContext context;
  private final Inbox inbox;
  private final KeyDigest key;
  private final Repeats repeats = new Repeats();
  private final int[][] singleNodes;

  /** By participant. */
  private final @Nullable SlabBatch[] batches;

  /** By participant, how many rows it had in the last slab. It sizes the next batch. */
  private final int[] usualRows;

  private final List<SlabBatch> unsent = new ArrayList<>();

  /** For each obligation its batch, and then its row there. */
  private final IntArrayList sources = new IntArrayList();

  /** What the current event has worked out last. */
  private @Nullable Lookup keyed;

  private @Nullable Lookup argued;
  private Values arguments = Values.NONE;
  private Event trigger = Event.UNDECLARED;
  private long epoch;
  private int index;
  private int mostRows;

  SlabAsker(LiveContext context, Inbox inbox) {
    this.context = context;
    this.inbox = inbox;
    key = new KeyDigest(context.plans().cache().digestSecret());
    singleNodes = new int[context.layout().capacity()][];
    batches = new SlabBatch[context.layout().capacityWithLanes()];
    usualRows = new int[batches.length];
  }

  private int[] alone(int node) {
    if (singleNodes[node] == null) {
      singleNodes[node] = new int[] {node};
    }
    return singleNodes[node];
  }

  void beginSlab(int lookups) {
    mostRows = lookups;
    repeats.reset(lookups);
    sources.clear();
  }

  void beginEvent(Event event, long itsEpoch, int itsIndex) {
    trigger = event;
    epoch = itsEpoch;
    index = itsIndex;
    keyed = null;
    argued = null;
  }

  /** How many obligations the slab has so far. */
  int size() {
    return sources.size() / 2;
  }

  SlabBatch batchOf(int obligation) {
    return unsent.get(sources.getInt(2 * obligation));
  }

  int rowOf(int obligation) {
    return sources.getInt(2 * obligation + 1);
  }

  /** Returns an obligation of the current event, or {@link Slab#NONE} if nothing could match it. */
  @SuppressWarnings("ReferenceEquality") // Lookups that are alike were given the same object.
  int add(Slab slab, Ask ask, Need need, long from, long to, boolean isDueAtEnd) {
    Ask.Target target = ask.target();
    if (target.mayBeAbsentLike != null && !target.mayBeAbsentLike.isWorthAsking(trigger)) {
      return Slab.NONE;
    }
    if (keyed != target.keyedLike) {
      keyed = target.keyedLike;
      keyed.key(trigger, key);
      key.finish();
    }
    if (ask.arguedLike() != null && argued != ask.arguedLike()) {
      argued = ask.arguedLike();
      arguments = argued.arguments(trigger, context.node(), epoch, index);
    }
    Values values = ask.arguedLike() == null ? Values.NONE : arguments;
    int node = target.nodeSlot < 0 ? context.node() : (int) trigger.words()[target.nodeSlot];
    int[] place = target.nodes != null ? target.nodes : alone(node);
    Question question = slab.shapes.vocabulary.question(ask.query(), need);
    long hash =
        key.high() + 31 * (ask.query() + ((long) place[0] << Integer.SIZE)) + need.ordinal();
    hash = HashCommon.mix(hash) + (need == Need.ANY ? from + (to << Short.SIZE) : 0);
    hash = HashCommon.mix(hash + (ask.arguedLike() == null ? 0 : 31L * values.hashCode()));
    int known = repeats.get(hash);
    if (known != Slab.NONE
        && SharedRows.share(
            batchOf(known).obligations(),
            rowOf(known),
            place,
            question,
            key,
            values,
            from,
            to,
            isDueAtEnd)) {
      return known;
    }
    SlabBatch batch = batchFor(slab, place);
    repeats.put(hash, size());
    sources.add(batch.number);
    sources.add(batch.add(place, question, key, values, from, to, isDueAtEnd));
    return size() - 1;
  }

  void send(boolean isOverdue) {
    for (SlabBatch batch : unsent) {
      batches[batch.participant] = null;
      usualRows[batch.participant] = batch.obligations().size();
      if (isOverdue) {
        batch.obligations().setOverdue();
      }
      batch.send(context.peers());
    }
    unsent.clear();
  }

  private SlabBatch batchFor(Slab slab, int[] place) {
    Layout layout = context.layout();
    int participant =
        place.length == 1
            ? context.peers().routeTo(place[0], key.high())
            : context.peers().routerOf(key.high(), layout);
    SlabBatch batch = batches[participant];
    if (batch == null) {
      int usual = usualRows[participant];
      int expected = Math.min(usual + usual / 4 + 8, mostRows);
      var empty = layout.isHub(participant) ? new Obligations() : new Obligations(place);
      batch = new SlabBatch(slab, inbox, participant, empty, expected);
      batches[participant] = batch;
      unsent.add(batch);
    }
    return batch;
  }
}
