package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.Waits;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.verdicts.pending.EpochInstances;
import org.jspecify.annotations.Nullable;

/**
 * The slabs of one node: it opens them, gives those with news their turns, and empties old ones.
 */
public final class LivePath {
  private final LiveContext context;
  private final CatchUp catchUp;
  private final Places places;
  private final Inbox inbox;
  private final SlabOpener opener;
  private final SlabJudge judge;

  /**
   * Oldest first. Empty ones stay until the next {@link #handOnStragglers}, or until they are the
   * oldest.
   */
  private final ArrayDeque<Slab> slabs = new ArrayDeque<>();

  private final Queue<Slab> withNews = new ArrayDeque<>();

  private @Nullable Shapes newest;

  /** An instance goes to catch-up once it has been evaluated so many times in vain. */
  public LivePath(LiveContext context, CatchUp catchUp, int mostEvaluations) {
    this.context = context;
    this.catchUp = catchUp;
    places = new Places(context.layout().nodes());
    inbox = new Inbox(context.room(), catchUp);
    opener = new SlabOpener(context, places, inbox);
    judge = new SlabJudge(context, catchUp, mostEvaluations);
  }

  /**
   * Opens some instances of one epoch, and asks their obligations. Those of rules that it does not
   * take go to catch-up.
   *
   * @param chosen for each instance its entry and then its slot. Those of an entry are together
   */
  public void open(EpochInstances declared, List<Event> events, IntList chosen, long nowMs) {
    long epoch = declared.epoch();
    Shapes shapes = shapesAt(epoch);
    Slab slab = newSlab(declared, chosen, shapes, nowMs);
    for (int at = 0; at < chosen.size(); ) {
      int entry = chosen.getInt(at);
      int index = declared.index(entry);
      for (; at < chosen.size() && chosen.getInt(at) == entry; at += 2) {
        int slot = chosen.getInt(at + 1);
        int rule = declared.rule(entry, slot);
        Shape shape = shapes.of(rule);
        if (shape == null) {
          catchUp.take(new OpenInstance(epoch, entry, index, rule, events.get(index)));
        } else {
          opener.expect(slot, rule, shape);
        }
      }
      opener.open(slab, entry, index, events.get(index));
    }
    opener.send();
    slabs.add(slab);
    context.room().grow(slab.triggerBytes());
  }

  /** One that has room for the instances. Counting them also brings their shapes into the cache. */
  private Slab newSlab(EpochInstances declared, IntList chosen, Shapes shapes, long nowMs) {
    int lookups = 0;
    long sum = 0;
    for (int at = 0; at < chosen.size(); at += 2) {
      Shape shape = shapes.of(declared.rule(chosen.getInt(at), chosen.getInt(at + 1)));
      lookups += shape == null ? 0 : shape.lookups.length;
      sum += shape == null ? 0 : shape.prefetch();
    }
    Prefetch.keep(sum);
    return new Slab(declared.epoch(), nowMs, shapes, chosen.size() / 2, lookups, withNews::add);
  }

  public Collection<? extends InstanceHolder> holders() {
    return slabs;
  }

  private Shapes shapesAt(long epoch) {
    int version = context.plans().rulebook().inForceAt(epoch).number();
    if (newest == null || newest.version != version) {
      newest = new Shapes(context, places, version);
    }
    return newest;
  }

  public boolean hasNews() {
    return !withNews.isEmpty() || !inbox.isEmpty();
  }

  /** Does up to about so much work, and returns how much. */
  public int judgeSome(int budget) {
    inbox.open();
    int work = 0;
    while (work < budget && !withNews.isEmpty()) {
      Slab slab = withNews.remove();
      work += judge.judgeSome(slab, budget - work);
      if (slab.hasNews()) {
        withNews.add(slab);
      }
    }
    while (!slabs.isEmpty() && slabs.getFirst().open() == 0) {
      slabs.removeFirst();
    }
    return work;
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
  public void park(long openedByMs, long overdueBefore) {
    inbox.open();
    for (Slab slab : slabs) {
      if (slab.startedMs <= openedByMs && slab.firstWindowEnd < overdueBefore) {
        slab.firstWindowEnd = Epochs.FOREVER;
        handOn(slab, InstanceState.CATCH_UP, instance -> park(slab, instance, overdueBefore));
      }
    }
  }

  private boolean park(Slab slab, int instance, long overdueBefore) {
    List<Awaited> awaited = slab.awaited(instance);
    long end = Awaited.lastEpoch(awaited);
    if (end >= 0
        && end < overdueBefore
        && slab.isAsleep(instance)
        && catchUp.park(slab.instance(instance), awaited)) {
      return true;
    }
    slab.firstWindowEnd = Math.min(slab.firstWindowEnd, end);
    return false;
  }

  /** Empties the slabs that were opened by this time, and in which under one part in so many is. */
  public void handOnStragglers(long openedByMs, int below) {
    for (Slab slab : slabs) {
      if (slab.startedMs <= openedByMs && (long) slab.open() * below < slab.size()) {
        handToCatchUp(slab, _ -> true);
      }
    }
    slabs.removeIf(slab -> slab.open() == 0);
  }

  /** Hands catch-up the instances of rules that a new version ends or abandons. */
  public void followVersions() {
    if (newest != null) {
      newest.followVersions();
    }
    for (Slab slab : slabs) {
      handToCatchUp(slab, instance -> !slab.shapes.isLive(slab.rule(instance)));
    }
  }

  /** Drops the instances that the durable path has taken. */
  public void handOver(Handover durable) {
    for (Slab slab : slabs) {
      if (slab.epoch < durable.before() && !slab.isOffered) {
        slab.isOffered = true;
        handOn(
            slab,
            InstanceState.DURABLE,
            instance -> durable.takes(slab.shapes.plan.rule(slab.rule(instance))));
      }
    }
  }

  private void handToCatchUp(Slab slab, IntPredicate instances) {
    handOn(
        slab,
        InstanceState.CATCH_UP,
        instance -> {
          boolean goes = instances.test(instance);
          if (goes) {
            catchUp.take(slab.instance(instance));
          }
          return goes;
        });
  }

  /** Offers each open instance to a taker, and forgets those that it takes. */
  private static void handOn(Slab slab, InstanceState next, IntPredicate taker) {
    for (int instance = 0; instance < slab.size() && slab.open() > 0; instance++) {
      if (slab.isOpen(instance) && taker.test(instance)) {
        slab.leave(instance, next);
      }
    }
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
    for (Slab slab : slabs) {
      openIn(slab)
          .forEach(
              instance -> waits.addOverdue(nameOf(slab, instance), slab.awaited(instance), epoch));
    }
  }

  /** Names the instances that have no news, though their answers prove a verdict. */
  public List<String> auditSleepers() {
    inbox.open();
    List<String> sleepers = new ArrayList<>();
    for (Slab slab : slabs) {
      openIn(slab)
          .filter(each -> slab.isAsleep(each) && judge.forecast(slab, each).isProved())
          .forEach(
              each ->
                  sleepers.add(
                      "a live instance of %s in epoch %d is proved, but sleeps"
                          .formatted(nameOf(slab, each), slab.epoch)));
    }
    return sleepers;
  }

  private static IntStream openIn(Slab slab) {
    return IntStream.range(0, slab.size()).filter(slab::isOpen);
  }

  private static String nameOf(Slab slab, int instance) {
    return slab.shapes.plan.rule(slab.rule(instance)).source().name();
  }
}
