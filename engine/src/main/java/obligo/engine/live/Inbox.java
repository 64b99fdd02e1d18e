package obligo.engine.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.owner.InstanceState;
import obligo.engine.shapes.Outlooks;
import obligo.engine.shapes.Shapes;
import obligo.engine.shapes.Tabling;
import obligo.model.Prefetch;
import obligo.protocol.Matches;

/**
 * The matches and alarms that have come for the slabs of a shard, and have not reached their
 * instances yet. Each step from a match to its instance is likely to miss the processor's cache.
 * Taking one step for many matches at a time lets those misses overlap.
 *
 * <p>Coverage does not wait here. So it is an error to judge an instance unless this is empty.
 */
final class Inbox {
  /** Room for more matches than this is given back after use. */
  private static final int KEPT_ROOM = 1 << 15;

  final Effects effects;

  private final LiveContext context;
  private final CatchUp catchUp;
  private final int fewMatches;
  private final List<SlabBatch> ringing = new ArrayList<>();
  private final int[] found = new int[Prefetch.BUNCH];

  /** For each answer its batch, and for each match its answer. */
  private final List<SlabBatch> batches = new ArrayList<>();

  private final IntArrayList answers = new IntArrayList();
  private Matches matches = new Matches();

  /** Whether the last match woke all its readers for the evaluator, so the next need not. */
  private boolean areAllWoken;

  /** By how much the matches that it has just kept have made their slabs grow. */
  private long grownBytes;

  Inbox(LiveContext context, CatchUp catchUp, Effects effects, int fewMatches) {
    this.effects = effects;
    this.fewMatches = fewMatches;
    this.context = context;
    this.catchUp = catchUp;
  }

  void add(SlabBatch batch, Matches news) {
    for (int i = 0; i < news.size(); i++) {
      answers.add(batches.size());
      matches.add(news.obligation(i), news.node(i), news.epoch(i), news.value(i), news.report(i));
    }
    if (news.size() > 0) {
      batches.add(batch);
    }
  }

  void addRinging(SlabBatch batch) {
    ringing.add(batch);
  }

  int size() {
    return matches.size();
  }

  /** About how many units of work it takes to open. */
  long weight() {
    return matches.size() + ringing.stream().mapToLong(SlabBatch::alarmsDue).sum();
  }

  boolean isEmpty() {
    return batches.isEmpty() && ringing.isEmpty();
  }

  /** Gives instances their news, and decides those that a match alone does. */
  void open() {
    if (!batches.isEmpty()) {
      openMatches();
    }
    long sum = 0;
    for (int i = 0; i < ringing.size(); i++) {
      sum += ringing.get(i).prefetch();
    }
    Prefetch.keep(sum);
    for (int i = 0; i < ringing.size(); i++) {
      ringing.get(i).ring();
    }
    ringing.clear();
  }

  private void openMatches() {
    areAllWoken = false;
    for (int from = 0; from < matches.size(); from += Prefetch.BUNCH) {
      int count = Math.min(Prefetch.BUNCH, matches.size() - from);
      prefetch(from, count);
      for (int at = from; at < from + count; at++) {
        if (matches.isDeclined(at)) {
          handOnReaders(batchOf(at), matches.obligation(at));
        } else if (areAllWoken && isOfTheRowBefore(at)) {
          // Or a hot key would cost its readers times its matches, before any rule is charged.
          keep(batchOf(at), at);
        } else {
          tellReaders(batchOf(at), at);
        }
      }
    }
    long bytes = grownBytes;
    grownBytes = 0;
    effects.run(() -> context.room().grow(bytes));
    matches = matches.size() > KEPT_ROOM ? new Matches() : matches;
    matches.clear();
    batches.clear();
    answers.clear();
    answers.trim(KEPT_ROOM);
  }

  private SlabBatch batchOf(int at) {
    return batches.get(answers.getInt(at));
  }

  private boolean isOfTheRowBefore(int at) {
    return answers.getInt(at) == answers.getInt(at - 1)
        && matches.obligation(at) == matches.obligation(at - 1);
  }

  private void prefetch(int from, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      SlabBatch batch = batchOf(from + i);
      found[i] = batch.newestReader(matches.obligation(from + i));
    }
    for (int answer = answers.getInt(from); answer <= answers.getInt(from + count - 1); answer++) {
      sum += batches.get(answer).slab.prefetch();
    }
    for (int i = 0; i < count; i++) {
      Slab slab = batchOf(from + i).slab;
      sum += slab.earlierReader(found[i]);
    }
    for (int i = 0; i < count; i++) {
      Slab slab = batchOf(from + i).slab;
      sum += slab.shapes.slot(slab.lookupOf(found[i]));
      int instance = slab.instanceOf(found[i]);
      sum += slab.entry(instance) + slab.path[instance];
      found[i] = instance;
    }
    for (int i = 0; i < count; i++) {
      sum += batchOf(from + i).slab.prefetchPending(found[i]);
    }
    Prefetch.keep(sum);
  }

  private void handOnReaders(SlabBatch batch, int row) {
    Slab slab = batch.slab;
    for (int link = batch.newestReader(row); link != Slab.NONE; link = slab.earlierReader(link)) {
      if (slab.isOpen(slab.instanceOf(link))) {
        slab.handOn(
            slab.instanceOf(link),
            InstanceState.IN_A_JOB,
            each -> effects.run(() -> catchUp.takeDeclined(each)));
      }
    }
  }

  private void tellReaders(SlabBatch batch, int at) {
    Slab slab = batch.slab;
    boolean isNeeded = false;
    areAllWoken = true;
    int link = batch.newestReader(matches.obligation(at));
    for (; link != Slab.NONE; link = slab.earlierReader(link)) {
      int instance = slab.instanceOf(link);
      if (slab.isOpen(instance)) {
        tell(slab, instance, link, at);
        isNeeded |= slab.isOpen(instance);
      }
    }
    areAllWoken &= isNeeded;
    if (isNeeded) {
      keep(batch, at);
    }
  }

  private void tell(Slab slab, int instance, int link, int at) {
    Shapes shapes = slab.shapes;
    int lookup = slab.lookupOf(link);
    Tabling tabling = shapes.tabling(lookup);
    long path = slab.path[instance];
    long offset = matches.epoch(at) - slab.epochOf(instance);
    long value = matches.value(at);
    offset = tabling.isOfAState() ? Math.max(offset, shapes.first(lookup)) : offset;
    if (tabling == Tabling.NONE
        || (path == Outlooks.NO_PATH && tabling != Tabling.TOTAL)
        || (tabling.countsNodes() && !slab.hearsOnlyFrom(link, matches.node(at)))) {
      slab.wakeForTheEvaluator(instance);
      return;
    }
    areAllWoken = false;
    if (offset < shapes.first(lookup) || offset > shapes.last(lookup)) {
      return;
    } else if (tabling != Tabling.TOTAL) {
      path =
          Outlooks.extend(path, shapes.slot(lookup), offset, tabling == Tabling.EPOCHS ? 1 : value);
    } else if (!slab.reachesItsTotal(link, value)) {
      return;
    } else if (slab.isMetByItsTotal(link) && !effects.hasDoubts()) {
      effects.meet(slab, instance);
      return;
    } else {
      path = Outlooks.extend(path, shapes.slot(lookup), 0, 0);
    }
    slab.wakeOn(instance, path);
  }

  private void keep(SlabBatch batch, int at) {
    long before = batch.slab.kept.bytes();
    batch.keep(matches, at);
    batch.slab.addUpIfDense(fewMatches, context.paths());
    grownBytes += batch.slab.kept.bytes() - before;
  }
}
