package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.Waits;
import obligo.engine.parallel.Parallelism;
import obligo.engine.rules.Plans;
import obligo.engine.shapes.Shapes;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import org.jspecify.annotations.Nullable;

/**
 * The slabs of one node: it opens them, gives those with news their turns, and empties old ones.
 */
public final class LivePath {
  /** The room hears what slabs take only once they are open, so few are filled at once. */
  private static final int MOST_SHARDS = 4;

  private final LiveContext context;
  private final CatchUp catchUp;

  private final Supplier<Shard> newShard;
  private final List<Shard> shards = new ArrayList<>(1);

  /**
   * Oldest first. Empty ones stay until the next {@link #handOnStragglers}, or until they are the
   * oldest.
   */
  private final ArrayDeque<Slab> slabs = new ArrayDeque<>();

  /** By version, the rules that a later one ends or abandons. */
  private final Int2ObjectMap<BitSet> ending = new Int2ObjectOpenHashMap<>(1);

  private int lastShard;

  /**
   * @param mostEvaluations an instance goes to catch-up once it has been evaluated so often in vain
   * @param fewMatches so many are not worth adding up
   */
  public LivePath(LiveContext context, CatchUp catchUp, int mostEvaluations, int fewMatches) {
    this.context = context;
    this.catchUp = catchUp;

    newShard = () -> new Shard(context, catchUp, mostEvaluations, fewMatches);
  }

  public int slabsAtOnce() {
    return Math.min(MOST_SHARDS, context.parallelism().degree());
  }

  /**
   * Opens a slab for each of up to {@link #slabsAtOnce} lists, and asks its obligations. A list has
   * instances of one epoch, or of two consecutive ones with one version. Those of rules that it
   * does not take go to catch-up.
   */
  public void open(List<List<Chosen>> ofSlabs, long nowMs) {
    if (ofSlabs.size() > slabsAtOnce()) {
      throw new IllegalArgumentException("Two slabs would be filled in one shard at once");
    }
    while (shards.size() < slabsAtOnce()) {
      shards.add(newShard.get());
    }
    List<Filling> fillings = new ArrayList<>();
    for (List<Chosen> epochs : ofSlabs) {
      lastShard = (lastShard + 1) % slabsAtOnce();
      fillings.add(new Filling(shards.get(lastShard), epochs, nowMs));
    }
    context.parallelism().runAll(List.copyOf(fillings));
    fillings.forEach(Filling::send);
  }

  /** One slab in the making. As a task, it changes nothing but that slab and its shard. */
  private final class Filling implements Parallelism.Task {
    private final Shard shard;
    private final List<Chosen> epochs;
    private final long nowMs;
    private final int version;
    private final Shapes shapes;
    private final int[][] shapeOf;
    private @Nullable Slab filled;

    Filling(Shard shard, List<Chosen> epochs, long nowMs) {
      this.shard = shard;
      this.epochs = epochs;
      this.nowMs = nowMs;
      version = context.plans().rulebook().inForceAt(epochs.getFirst().declared.epoch()).number();
      shapes = context.plans().cache().shapesOf(context.plans().version(version));
      shapeOf = new int[epochs.size()][];
      Arrays.setAll(shapeOf, i -> shapesOf(epochs.get(i), shapes, endingIn(version)));
    }

    @Override
    public long run() {
      int instances = 0;
      int lookups = 0;
      for (int[] ofAnEpoch : shapeOf) {
        instances += ofAnEpoch.length;
        lookups += countLookups(shapes, ofAnEpoch);
      }
      long epoch = epochs.getFirst().declared.epoch();
      var slab = new Slab(epoch, nowMs, shapes, version, instances, lookups, shard.withNews::add);
      shard.opener.begin(instances, lookups);
      for (int i = 0; i < shapeOf.length; i++) {
        shard.opener.open(slab, epochs.get(i), shapeOf[i]);
      }
      filled = slab;
      return instances;
    }

    void send() {
      Slab slab = Objects.requireNonNull(filled);
      shard.opener.send(epochs.getFirst().isOverdue);
      slabs.add(slab);
      context.room().grow(slab.triggerBytes());
    }
  }

  private int[] shapesOf(Chosen chosen, Shapes shapes, BitSet endingRules) {
    int[] shapeOf = new int[chosen.size()];
    for (int at = 0; at < shapeOf.length; at++) {
      int rule = chosen.rule(at);
      shapeOf[at] = endingRules.get(rule) ? Shapes.NONE : shapes.of(rule);
      if (shapeOf[at] == Shapes.NONE) {
        int index = chosen.declared.index(chosen.entry(at));
        catchUp.take(
            new OpenInstance(
                chosen.declared.epoch(), chosen.entry(at), index, rule, chosen.events.get(index)));
      }
    }
    return shapeOf;
  }

  /** This also brings the shapes into the cache. */
  private static int countLookups(Shapes shapes, int[] shapeOf) {
    int lookups = 0;
    long sum = 0;
    for (int shape : shapeOf) {
      lookups += shape == Shapes.NONE ? 0 : shapes.slots(shape);
    }
    for (int shape : shapeOf) {
      sum += shape == Shapes.NONE ? 0 : shapes.prefetch(shape);
    }
    Prefetch.keep(sum);
    return lookups;
  }

  private BitSet endingIn(int version) {
    Plans plans = context.plans();
    return ending.computeIfAbsent(
        version,
        _ ->
            IntStream.range(0, plans.version(version).rules().size())
                .filter(
                    rule ->
                        plans.isAbandoned(version, rule)
                            || plans.lastChance(version, rule) < Epochs.FOREVER)
                .collect(BitSet::new, BitSet::set, BitSet::or));
  }

  public Collection<? extends InstanceHolder> holders() {
    return slabs;
  }

  /** Whether no more than so many matches wait to be read. */
  public boolean hasLittleNews(long matches) {
    long waiting = 0;
    for (Shard shard : shards) {
      waiting += shard.inbox.size();
    }
    return waiting <= matches;
  }

  public boolean hasNews() {
    for (Shard shard : shards) {
      if (shard.hasNews()) {
        return true;
      }
    }
    return false;
  }

  /** Does up to about so much work, and returns how much. */
  public int judgeSome(int budget) {
    int work = context.parallelism().isOn() ? siftAtOnce() : 0;
    openInboxes();
    for (Shard shard : shards) {
      while (work < budget && !shard.withNews.isEmpty()) {
        Slab slab = shard.withNews.remove();
        work += shard.judge.judgeSome(slab, budget - work);
        if (slab.takeFlood()) {
          openIn(slab)
              .filter(slab::awaitsABusyPast)
              .forEach(each -> slab.handOn(each, InstanceState.IN_A_JOB, catchUp::takeDeclined));
        }
        if (slab.hasNews()) {
          shard.withNews.add(slab);
        }
      }
    }
    while (!slabs.isEmpty() && slabs.getFirst().open() == 0) {
      slabs.removeFirst();
    }
    return work;
  }

  /** Has workers do what needs no evaluator, if there is enough of that. Returns the work done. */
  private int siftAtOnce() {
    List<Shard> withMail = shards.stream().filter(shard -> !shard.inbox.isEmpty()).toList();
    if (withMail.size() < 2 || context.pending().doubts().hasAny()) {
      return 0;
    }
    withMail.forEach(shard -> shard.effects.hold());
    context.parallelism().forEach(withMail, shard -> shard.inbox.weight(), Shard::sift);
    withMail.forEach(shard -> shard.effects.release());
    return withMail.stream().mapToInt(shard -> shard.sifted).sum();
  }

  private void openInboxes() {
    for (Shard shard : shards) {
      shard.inbox.open();
    }
  }

  /** How many instances of epochs before this one were opened after this time, and are open. */
  public long backlog(long epoch, long sinceMs) {
    long open = 0;
    for (Iterator<Slab> newer = slabs.descendingIterator(); newer.hasNext(); ) {
      Slab slab = newer.next();
      if (slab.startedMs <= sinceMs) {
        break;
      }
      open += slab.epoch < epoch ? slab.open() : 0;
    }
    return open;
  }

  /** Parks what was opened by this time, and awaits only windows that ended before this epoch. */
  public void park(
      long openedByMs, long overdueBefore, Predicate<InstanceHolder> mayStay, long nowMs) {
    openInboxes();
    for (Slab slab : slabs) {
      if (slab.startedMs <= openedByMs
          && slab.firstWindowEnd < overdueBefore
          && slab.parkAtMs <= nowMs
          && !mayStay.test(slab)) {
        slab.firstWindowEnd = Epochs.FOREVER;
        slab.parkAtMs = slab.nextWalkMs(nowMs);
        openIn(slab).forEach(instance -> park(slab, instance, overdueBefore));
      }
    }
  }

  private void park(Slab slab, int instance, long overdueBefore) {
    List<Awaited> awaited = slab.awaited(instance);
    long end = Awaited.lastEpoch(awaited);
    if (end >= 0
        && end < overdueBefore
        && slab.isAsleep(instance)
        && catchUp.park(slab.instance(instance), awaited)) {
      for (int twin = slab.nextTwin(instance); twin != Slab.NONE; twin = slab.nextTwin(twin)) {
        if (!catchUp.park(slab.instance(twin), awaited)) {
          catchUp.take(slab.instance(twin));
        }
      }
      slab.leave(instance, InstanceState.PARKED);
    } else {
      slab.firstWindowEnd = Math.min(slab.firstWindowEnd, end);
    }
  }

  /** Empties the slabs that were opened by this time, and in which under one part in so many is. */
  public void handOnStragglers(long openedByMs, int below, Predicate<InstanceHolder> mayStay) {
    for (Slab slab : slabs) {
      if (slab.startedMs <= openedByMs
          && (long) slab.open() * below < slab.size()
          && !mayStay.test(slab)) {
        handToCatchUp(slab, _ -> true);
      }
    }
    slabs.removeIf(slab -> slab.open() == 0);
  }

  /** Hands catch-up the instances of rules that a new version ends or abandons. */
  public void followVersions() {
    ending.clear();
    for (Slab slab : slabs) {
      handToCatchUp(slab, instance -> endingIn(slab.version()).get(slab.rule(instance)));
    }
  }

  /** Drops the instances that the durable path has taken. */
  public void handOver(Handover durable) {
    for (Slab slab : slabs) {
      if (durable.hasReached(slab.epoch) && !slab.isOffered) {
        slab.isOffered = slab.epochOf(slab.size() - 1) < durable.before().epoch();
        openIn(slab)
            .filter(each -> durable.has(slab.epochOf(each), slab.entry(each), slab.rule(each)))
            .forEach(each -> slab.leave(each, InstanceState.STORED));
      }
    }
  }

  private void handToCatchUp(Slab slab, IntPredicate instances) {
    openIn(slab)
        .filter(instances)
        .forEach(each -> slab.handOn(each, InstanceState.IN_A_JOB, catchUp::take));
  }

  public long firstOpenEpoch() {
    return slabs.stream()
        .filter(slab -> slab.open() > 0)
        .mapToLong(slab -> slab.epoch)
        .min()
        .orElse(Epochs.FOREVER);
  }

  /** Counts the instances that wait for a node which has not answered through this epoch. */
  public void countWaits(long epoch, Waits waits) {
    slabs.forEach(slab -> slab.countWaits(epoch, waits));
  }

  /** Names the instances that have no news, though their answers prove a verdict. */
  public List<String> auditSleepers() {
    openInboxes();
    List<String> sleepers = new ArrayList<>();
    for (Slab slab : slabs) {
      openIn(slab)
          .filter(
              each ->
                  slab.isAsleep(each) && shards.getFirst().judge.forecast(slab, each).isProved())
          .forEach(
              each ->
                  sleepers.add(
                      "a live instance of %s in epoch %d is proved, but sleeps"
                          .formatted(nameOf(slab, each), slab.epoch)));
    }
    return sleepers;
  }

  private static IntStream openIn(Slab slab) {
    return IntStream.range(0, slab.open() == 0 ? 0 : slab.size()).filter(slab::isOpen);
  }

  private static String nameOf(Slab slab, int instance) {
    return slab.shapes.plan.rule(slab.rule(instance)).source().name();
  }
}
