package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.owner.Awaited;
import obligo.engine.owner.Waits;
import obligo.logic.Facts;
import obligo.logic.Formula;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import org.jspecify.annotations.Nullable;

/** What each instance of a job asks, what it has been answered, and what it still awaits. */
final class JobLookups {
  /** What is left to prove of an instance, and the first epoch that each slot still reads. */
  private record Folded(Formula formula, LongList keepFrom) {}

  private final OwnerContext owner;
  private final InstanceRows rows;
  private final Facts facts;
  private final Readings readings = new Readings();
  private final Int2ObjectMap<Folded> folded = new Int2ObjectOpenHashMap<>(0);
  private long factsRead;

  JobLookups(OwnerContext owner, InstanceRows rows) {
    this.owner = owner;
    this.rows = rows;
    facts = owner.facts();
  }

  /** A running count of the lookups and matches that instances have read. */
  long factsRead() {
    return factsRead;
  }

  /** The heap that its batches take, by estimate. */
  long bytes() {
    return readings.bytes();
  }

  int matchesOf(int row) {
    int matches = 0;
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      int reading = rows.firstReading[row] + slot;
      JobBatch batch = readings.batch(reading);
      matches += batch == null ? 0 : batch.asked.matchesOf(readings.row(reading));
    }
    return matches;
  }

  /** Fills the facts, and asks whatever the instance has not asked yet, later steps included. */
  RulePlan gatherFacts(int row, long lastChance, Routes routes) {
    RulePlan rule = rows.rule[row];
    rule.begin(facts, rows.trigger[row], owner.node(), rows.anchor[row], rows.index[row]);
    int slot = 0;
    do {
      for (; slot < rule.lookups().size(); slot++) {
        Lookup lookup = rule.lookups().get(slot);
        if (slot == rows.readings[row]) {
          ask(row, lookup, lastChance, routes);
        }
        read(row, lookup);
      }
      rule = rule.following(facts);
    } while (slot < rule.lookups().size());
    rows.rule[row] = rule;
    return rule;
  }

  private void ask(int row, Lookup lookup, long lastChance, Routes routes) {
    rows.firstReading[row] = readings.moveToEnd(rows.firstReading[row], rows.readings[row]++);
    Event trigger = rows.trigger[row];
    long from = firstRead(row, lookup);
    long to = Math.min(lastRead(row, lookup), lastChance);
    if (to < from || from == Epochs.FOREVER || !lookup.isWorthAsking(trigger)) {
      readings.add(null, 0);
      return;
    }
    lookup.key(trigger, owner.key());
    owner.key().finish();
    Values arguments = lookup.arguments(trigger, owner.node(), rows.anchor[row], rows.index[row]);
    JobBatch batch = routes.batchFor(lookup.place(), trigger, owner.key());
    readings.add(batch, batch.add(row, lookup, owner.key(), arguments, from, to));
  }

  private void read(int row, Lookup lookup) {
    int reading = rows.firstReading[row] + lookup.slot();
    JobBatch batch = readings.batch(reading);
    if (batch != null) {
      factsRead +=
          1L
              + batch.asked.copyTo(
                  facts,
                  lookup.slot(),
                  lookup,
                  readings.row(reading),
                  firstRead(row, lookup),
                  lastRead(row, lookup));
    } else if (lastRead(row, lookup) < 0 || !lookup.isWorthAsking(rows.trigger[row])) {
      facts.heard(lookup.slot(), Epochs.FOREVER);
    }
  }

  /**
   * If a residual needs under half of the facts, goes on with that, and returns true. The instance
   * must then ask again.
   */
  boolean fold(int row) {
    int before = facts.size();
    Residual residual = Residual.of(formulaOf(row), rows.anchor[row], facts);
    long[] keepFrom = residual.keepFrom(facts);
    residual.trim(facts);
    // Some facts come back with every asking, such as the gap before the cluster's first epoch.
    boolean movesOn =
        rows.rule[row].lookups().stream()
            .anyMatch(each -> keepFrom[each.slot()] > firstRead(row, each));
    if (!movesOn || 2 * facts.size() >= before) {
      return false;
    }
    folded.put(row, new Folded(residual.formula(), LongList.of(keepFrom)));
    forgetAnswers(row);
    return true;
  }

  /** Has an instance ask everything again at its next turn. */
  void forgetAnswers(int row) {
    readings.release(rows.firstReading[row], rows.readings[row]);
    rows.readings[row] = 0;
  }

  boolean isFolded(int row) {
    return folded.containsKey(row);
  }

  Formula formulaOf(int row) {
    Folded rest = folded.get(row);
    return rest == null ? rows.rule[row].formula() : rest.formula();
  }

  List<Awaited> awaited(int row) {
    List<Awaited> all = new ArrayList<>();
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null) {
        Lookup lookup = rows.rule[row].lookups().get(slot);
        all.add(
            new Awaited(
                batch.participant,
                batch.asked,
                readings.row(rows.firstReading[row] + slot),
                firstRead(row, lookup),
                lastRead(row, lookup)));
      }
    }
    return all;
  }

  void countWaits(int row, long overdue, Waits waits) {
    waits.begin(rows.rule[row].source().name(), 1);
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      JobBatch batch = awaited(row, slot);
      long to = lastRead(row, rows.rule[row].lookups().get(slot));
      if (batch != null && to <= overdue) {
        waits.addWindow(batch.asked, readings.row(rows.firstReading[row] + slot), to);
      }
    }
  }

  /** Whether it lacks an answer about this epoch or an earlier one. */
  boolean awaitsAnyThrough(int row, long epoch) {
    for (int slot = 0; slot < rows.readings[row]; slot++) {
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
    for (int slot = 0; slot < rows.readings[row]; slot++) {
      JobBatch batch = awaited(row, slot);
      if (batch != null && batch.asked.coverage().through() >= due) {
        return true;
      }
    }
    return false;
  }

  /** The batch that a slot reads, unless it has all that it needs. */
  @Nullable JobBatch awaited(int row, int slot) {
    int reading = rows.firstReading[row] + slot;
    JobBatch batch = readings.batch(reading);
    return batch == null || batch.asked.isComplete(readings.row(reading)) ? null : batch;
  }

  long firstRead(int row) {
    return rows.rule[row].lookups().stream()
        .mapToLong(lookup -> firstRead(row, lookup))
        .reduce(rows.anchor[row], Math::min);
  }

  private long firstRead(int row, Lookup lookup) {
    Folded rest = folded.get(row);
    long keepFrom = rest == null ? 0 : Math.max(0, rest.keepFrom().getLong(lookup.slot()));
    return Math.max(keepFrom, rows.anchor[row] + lookup.first());
  }

  long lastRead(int row, Lookup lookup) {
    return Epochs.plus(rows.anchor[row], lookup.last());
  }

  /** Forgets an instance that has left its job. */
  void release(int row) {
    folded.remove(row);
    readings.release(rows.firstReading[row], rows.readings[row]);
  }
}
