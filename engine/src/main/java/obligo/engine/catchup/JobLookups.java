package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.RunningTotals;
import obligo.engine.owner.Waits;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import org.jspecify.annotations.Nullable;

/**
 * What each instance of a job asks, what it has been answered, and what it still awaits.
 *
 * <p>A lookup is <b>compact</b> if its answers stay small however many events match: it needs only
 * one match, or {@link RunningTotals}. Such a lookup is asked once, for its whole window. The
 * others are asked up to the instance's {@link Horizon} if it has one, and again after each fold.
 */
final class JobLookups {
  /** The plan of a step. An instance's first is left to the estimate for the instance. */
  private static final int STEP_BYTES = 400;

  /** What is left to prove of an instance, and the first epoch that it reads of each atom. */
  private record Folded(Formula formula, LongList keepFrom) {}

  private final OwnerContext owner;
  private final InstanceRows rows;
  private final Facts facts;
  private final Readings readings = new Readings();
  private final Int2ObjectMap<Readings> readingsOfSteps = new Int2ObjectOpenHashMap<>(0);
  private final Int2ObjectMap<Folded> folded = new Int2ObjectOpenHashMap<>(0);
  private long factsRead;

  JobLookups(OwnerContext owner, InstanceRows rows) {
    this.owner = owner;
    this.rows = rows;
    facts = owner.facts();
  }

  /** Makes room for the lookups of a new instance. */
  void add(int row) {
    rows.firstReading[row] = readings.reserve(rows.rule[row].firstStep());
  }

  /** A running count of the lookups and matches that instances have read. */
  long factsRead() {
    return factsRead;
  }

  /** The heap that its batches and steps take, by estimate. */
  long bytes() {
    return Stream.concat(Stream.of(readings), readingsOfSteps.values().stream())
            .flatMap(Readings::batches)
            .distinct()
            .mapToLong(JobBatch::bytes)
            .sum()
        + STEP_BYTES * readingsOfSteps.values().stream().mapToLong(each -> each.size() - 1L).sum();
  }

  private Readings readingsOf(int row, int slot) {
    return slot < rows.rule[row].firstStep()
        ? readings
        : Objects.requireNonNull(readingsOfSteps.get(row));
  }

  private int readingOf(int row, int slot) {
    int firstStep = rows.rule[row].firstStep();
    return slot < firstStep ? rows.firstReading[row] + slot : slot - firstStep;
  }

  private @Nullable JobBatch batchOf(int row, int slot) {
    return readingsOf(row, slot).batch(readingOf(row, slot));
  }

  private int obligationOf(int row, int slot) {
    return readingsOf(row, slot).row(readingOf(row, slot));
  }

  /** How many matches an instance has, but for those of its steps. */
  int matchesOf(int row) {
    int matches = 0;
    for (int slot = 0; slot < rows.rule[row].firstStep(); slot++) {
      JobBatch batch = batchOf(row, slot);
      matches += batch == null ? 0 : batch.asked.matchesOf(obligationOf(row, slot));
    }
    return matches;
  }

  /** The most matches that one of its lookups has, of those that call for steps. */
  int mostBinders(int row) {
    RulePlan rule = rows.rule[row];
    IntList binders = rule.steps().binderSlots();
    int most = 0;
    for (int i = 0; i < binders.size(); i++) {
      int slot = binders.getInt(i);
      JobBatch batch = slot < rule.firstStep() ? batchOf(row, slot) : null;
      if (batch != null) {
        most = Math.max(most, batch.asked.matchesOf(obligationOf(row, slot), Integer.MAX_VALUE));
      }
    }
    return most;
  }

  /** Fills the facts, and asks whatever the instance has not asked yet, later steps included. */
  RulePlan gatherFacts(int row, Limit limit, Routes routes) {
    RulePlan rule = rows.rule[row];
    rule.begin(facts, rows.trigger[row], owner.node(), rows.anchor[row], rows.index[row]);
    int slot = 0;
    do {
      for (; slot < rule.lookups().size(); slot++) {
        Lookup lookup = rule.lookups().get(slot);
        if (!readingsOf(row, slot).isAsked(readingOf(row, slot))) {
          ask(row, lookup, lastAsked(row, lookup, limit), routes);
        }
        read(row, lookup);
      }
      rule = rule.following(facts);
      rows.rule[row] = rule;
      int newSteps = rule.lookups().size() - slot;
      if (newSteps > 0) {
        int had = readingsOfSteps.computeIfAbsent(row, _ -> new Readings()).reserve(newSteps);
        owner.room().grow((long) STEP_BYTES * (had == 0 ? newSteps - 1 : newSteps));
      }
    } while (slot < rule.lookups().size());
    return rule;
  }

  /**
   * How far an instance may ask.
   *
   * @param lastChance the last epoch that its rule may read
   * @param horizon that of its rule's own lookups that are not compact
   * @param ofSteps that of its steps
   */
  record Limit(long lastChance, long horizon, long ofSteps) {
    static final Limit NONE = new Limit(Epochs.FOREVER, Epochs.FOREVER, Epochs.FOREVER);
  }

  long lastAsked(int row, Lookup lookup, Limit limit) {
    long last = Math.min(lastRead(row, lookup), limit.lastChance);
    long horizon = lookup.slot() < rows.rule[row].firstStep() ? limit.horizon : limit.ofSteps;
    return horizon >= last || isCompact(row, lookup) ? last : horizon;
  }

  /** By how many epochs the steps of a match may end after it, if there is a bound on that. */
  static long lagOf(RulePlan rule) {
    long last = rule.steps().templates().stream().mapToLong(Lookup::last).max().orElse(0);
    long lastOfABinder =
        rule.steps()
            .binderSlots()
            .intStream()
            .filter(slot -> slot < rule.firstStep())
            .mapToLong(slot -> rule.lookups().get(slot).last())
            .reduce(last, Math::min);
    return last == Epochs.FOREVER ? 0 : last - lastOfABinder;
  }

  private boolean isCompact(int row, Lookup lookup) {
    return lookup.slot() < rows.rule[row].firstStep()
        && (lookup.need() == Need.ANY || totalsOf(row, lookup.slot()) != null);
  }

  /** Null unless the slot is compact thanks to its totals. */
  @Nullable RunningTotals totalsOf(int row, int slot) {
    return RunningTotals.of(rows.rule[row], slot, rows.anchor[row]);
  }

  private void ask(int row, Lookup lookup, long to, Routes routes) {
    Readings own = readingsOf(row, lookup.slot());
    int reading = readingOf(row, lookup.slot());
    Event trigger = rows.trigger[row];
    long from = firstRead(row, lookup);
    if (to < from || from == Epochs.FOREVER || !lookup.isWorthAsking(trigger)) {
      own.set(reading, null, 0);
      return;
    }
    lookup.key(trigger, owner.key());
    owner.key().finish();
    Values arguments = lookup.arguments(trigger, owner.node(), rows.anchor[row], rows.index[row]);
    JobBatch batch = routes.batchFor(rows.rule[row], lookup, trigger, owner.key());
    own.set(reading, batch, batch.add(row, lookup, owner.key(), arguments, from, to));
  }

  private void read(int row, Lookup lookup) {
    JobBatch batch = batchOf(row, lookup.slot());
    if (batch != null) {
      factsRead +=
          1L
              + batch.asked.copyTo(
                  facts,
                  lookup.slot(),
                  lookup,
                  obligationOf(row, lookup.slot()),
                  firstRead(row, lookup),
                  lastRead(row, lookup));
    } else if (lastRead(row, lookup) < 0 || !lookup.isWorthAsking(rows.trigger[row])) {
      facts.heard(lookup.slot(), Epochs.FOREVER);
    }
  }

  /**
   * If a residual needs under half of the facts that are not compact, goes on with that, and
   * returns true. The instance must then ask again. Either way the facts are spoilt.
   */
  boolean fold(int row) {
    RulePlan rule = rows.rule[row];
    List<Lookup> loose = looseLookups(row).toList();
    for (int slot = 0; slot < rule.firstStep(); slot++) {
      if (totalsOf(row, slot) != null) {
        facts.totalled(slot, Epochs.FOREVER);
      }
    }
    int before = sizeOf(loose);
    Residual residual = Residual.of(formulaOf(row), rows.anchor[row], facts);
    long[] keepFrom = new long[rule.firstStep() + rule.steps().templates().size()];
    Arrays.fill(keepFrom, Epochs.FOREVER);
    for (SlotUse use : SlotUse.of(residual.formula(), residual.epoch(), residual.epoch())) {
      keepFrom[use.slot()] = Math.min(keepFrom[use.slot()], use.first());
    }
    residual.trim(facts);
    // Some facts come back with every asking, such as the gap before the cluster's first epoch.
    boolean movesOn =
        loose.stream().anyMatch(each -> keepFrom[rule.formulaSlotOf(each)] > firstRead(row, each));
    if (!movesOn || 2 * sizeOf(loose) >= before) {
      return false;
    }
    folded.put(row, new Folded(residual.formula(), LongList.of(keepFrom)));
    if (!rule.steps().isEmpty()) {
      owner.durable().noteResidual(idOf(row), residual);
    }
    forgetLooseAnswers(row);
    for (int slot = 0; slot < rule.firstStep(); slot++) {
      if (keepFrom[slot] == Epochs.FOREVER) {
        readings.release(readingOf(row, slot));
      }
    }
    return true;
  }

  private InstanceId idOf(int row) {
    return new InstanceId(rows.epoch[row], rows.entry[row], rows.rule[row].number());
  }

  private Stream<Lookup> looseLookups(int row) {
    return rows.rule[row].lookups().stream().filter(each -> !isCompact(row, each));
  }

  /** How many of the facts that have just been gathered are not compact. */
  int looseFacts(int row) {
    return sizeOf(looseLookups(row).toList());
  }

  private int sizeOf(List<Lookup> lookups) {
    return lookups.stream().mapToInt(each -> facts.size(each.slot())).sum();
  }

  /** Whether the horizon keeps it from asking all that it reads. */
  boolean isCutShort(int row, Limit limit) {
    return rows.rule[row].lookups().stream()
        .anyMatch(
            each -> lastAsked(row, each, limit) < Math.min(lastRead(row, each), limit.lastChance));
  }

  /** Whether one of its rule's own lookups that are not compact lacks an answer. */
  boolean awaitsLooseAnswers(int row) {
    return looseLookups(row)
        .takeWhile(each -> each.slot() < rows.rule[row].firstStep())
        .anyMatch(each -> awaited(row, each.slot()) != null);
  }

  boolean awaitsAStep(int row) {
    return IntStream.range(rows.rule[row].firstStep(), slotsOf(row))
        .anyMatch(slot -> awaited(row, slot) != null);
  }

  /** Has an instance ask everything again at its next turn. */
  void forgetAnswers(int row) {
    forgetSteps(row);
    for (int slot = 0; slot < rows.rule[row].firstStep(); slot++) {
      readings.release(readingOf(row, slot));
    }
  }

  /** The same, but for its compact lookups. */
  void forgetLooseAnswers(int row) {
    forgetSteps(row);
    looseLookups(row).forEach(each -> readings.release(readingOf(row, each.slot())));
  }

  private void forgetSteps(int row) {
    Readings ofSteps = readingsOfSteps.remove(row);
    if (ofSteps != null) {
      IntStream.range(0, ofSteps.size()).forEach(ofSteps::release);
      rows.rule[row] = rows.rule[row].withoutSteps();
    }
  }

  boolean isFolded(int row) {
    return folded.containsKey(row);
  }

  /** Whether one of its matches may stand for others, of other epochs. */
  boolean hasTotals(int row) {
    for (int slot = 0; slot < rows.rule[row].firstStep(); slot++) {
      JobBatch batch = batchOf(row, slot);
      if (batch != null && batch.hasTotals(obligationOf(row, slot))) {
        return true;
      }
    }
    return false;
  }

  Formula formulaOf(int row) {
    Folded rest = folded.get(row);
    return rest == null ? rows.rule[row].formula() : rest.formula();
  }

  private int slotsOf(int row) {
    return rows.rule[row].lookups().size();
  }

  List<Awaited> awaited(int row) {
    List<Awaited> all = new ArrayList<>();
    for (int slot = 0; slot < slotsOf(row); slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null) {
        Lookup lookup = rows.rule[row].lookups().get(slot);
        all.add(
            new Awaited(
                batch.participant,
                batch.asked,
                obligationOf(row, slot),
                firstRead(row, lookup),
                lastRead(row, lookup)));
      }
    }
    return all;
  }

  void countWaits(int row, long overdue, Waits waits) {
    waits.begin(rows.rule[row].source().name(), 1);
    for (int slot = 0; slot < slotsOf(row); slot++) {
      JobBatch batch = awaited(row, slot);
      long to = lastRead(row, rows.rule[row].lookups().get(slot));
      if (batch != null && to <= overdue) {
        waits.addWindow(batch.asked, obligationOf(row, slot), to);
      }
    }
  }

  /** Whether it lacks an answer about this epoch or an earlier one. */
  boolean awaitsAnyThrough(int row, long epoch) {
    for (int slot = 0; slot < slotsOf(row); slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null
          && batch.asked.coverage().least() < epoch
          && Math.max(rows.anchor[row], firstRead(row, rows.rule[row].lookups().get(slot)))
              <= epoch) {
        return true;
      }
    }
    return false;
  }

  /** If so, that node's further silence may decide the instance while another node is late. */
  boolean isAnyNodePast(int row, long due) {
    for (int slot = 0; slot < slotsOf(row); slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null && batch.asked.coverage().through() >= due) {
        return true;
      }
    }
    return false;
  }

  /** The batch that a slot reads, unless it has all that it needs. */
  @Nullable JobBatch awaited(int row, int slot) {
    JobBatch batch = batchOf(row, slot);
    if (batch == null || batch.asked.isComplete(obligationOf(row, slot))) {
      return null;
    }
    // Its obligation may be shared with a rule that reads on after its own has ended.
    return batch.asked.answeredThrough(obligationOf(row, slot)) >= lastChanceOf(row) ? null : batch;
  }

  private long lastChanceOf(int row) {
    int version = owner.plans().rulebook().inForceAt(rows.epoch[row]).number();
    return owner.plans().lastChance(version, rows.rule[row].number());
  }

  /** The first epoch that a horizon has to go through. */
  long firstLooseEpoch(int row) {
    return looseLookups(row)
        .mapToLong(lookup -> firstRead(row, lookup))
        .reduce(rows.anchor[row], Math::min);
  }

  private long firstRead(int row, Lookup lookup) {
    Folded rest = folded.get(row);
    long keepFrom =
        rest == null ? 0 : rest.keepFrom().getLong(rows.rule[row].formulaSlotOf(lookup));
    return Math.max(Math.max(0, keepFrom), rows.anchor[row] + lookup.first());
  }

  private long lastRead(int row, Lookup lookup) {
    return Epochs.plus(rows.anchor[row], lookup.last());
  }

  /** Forgets an instance that has left its job. */
  void release(int row) {
    if (folded.remove(row) != null) {
      owner.durable().forgetResidual(idOf(row));
    }
    forgetAnswers(row);
  }
}
