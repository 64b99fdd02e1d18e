package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Source;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.logic.Residual;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Values;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;
import obligo.protocol.Matches;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The matches that would make an instance outgrow its {@link JudgementRoom}. They wait here, and so
 * do all later ones of their slot. The instance and its steps take that slot for unanswered from
 * the first such epoch on, which is safe for any form of rule. They are given the next matches
 * whenever those fit: after a fold, once steps have ended, or in a larger heap.
 *
 * <p>Unlike the {@link WaitingMatches}, these may be the very ones that would decide it.
 *
 * <pre>
 * key = letter 0 instance slot epoch row node        value = (value report)...
 * </pre>
 */
final class SpilledMatches {
  /** Each may have all the matches of a large epoch. */
  private static final int ROWS_A_READ = 8;

  /** To delete so many bytes counts as the reading of one row. */
  private static final int BYTES_A_UNIT = 1024;

  /** One judgement is given matches for at most about one part in so many of the room. */
  private static final int PART_AT_ONCE = 4;

  /** One node's matches of one epoch are never divided, or some would be taken for repeats. */
  private record Part(int slot, long epoch, InstanceId row, int node) {}

  /** An instance that has some. */
  private static final class Outgrown {
    /** By the stored number of a slot, the first epoch that has any. */
    final NavigableMap<Integer, Long> firstEpochs = new TreeMap<>();

    /** Its row without the matches and steps, which may be too large to read for each news. */
    final StoredInstance head;

    /** It can be given more once it takes no more than this. */
    long goesOnAtBytes;

    Outgrown(StoredInstance head) {
      this.head = head;
    }
  }

  private final Tables tables;
  private final InstanceTable instances;
  private final AskedSources sources;
  private final JudgementRoom room;
  private final NavigableMap<InstanceId, Outgrown> outgrown = new TreeMap<>();

  /** The instances that have ended, and whose matches have yet to be deleted. */
  private final Deque<InstanceId> ended = new ArrayDeque<>();

  private byte @Nullable [] sweepFrom;

  SpilledMatches(DurableContext context, InstanceTable instances, AskedSources sources) {
    tables = context.tables();
    room = new JudgementRoom(context.judgementBytes());
    this.instances = instances;
    this.sources = sources;
    byte[] all = Progress.SPILLED.beginKey(0).toByteArray();
    for (byte[] from = all; ; ) {
      List<Row> next = tables.scan(Table.PROGRESS, from, Keys.endOf(all), 1);
      if (next.isEmpty()) {
        return;
      }
      var key = new ByteReader(next.getFirst().key());
      key.skip(all.length);
      InstanceId id = InstanceKeys.read(key);
      StoredInstance head = outgrown.containsKey(id) ? outgrown.get(id).head : instances.headOf(id);
      if (head == null) {
        ended.add(id);
        from = Keys.endOf(keyOf(id).toByteArray());
      } else {
        Part first = partOf(id, next.getFirst());
        outgrown
            .computeIfAbsent(id, _ -> new Outgrown(head))
            .firstEpochs
            .put(first.slot, first.epoch);
        from = Keys.endOf(keyOf(id, first.slot).toByteArray());
      }
    }
  }

  JudgementRoom room() {
    return room;
  }

  Set<InstanceId> instances() {
    return outgrown.keySet();
  }

  boolean has(InstanceId instance) {
    return !outgrown.isEmpty() && outgrown.containsKey(instance);
  }

  /** An instance's row without its matches and steps, if it has some here. It must not be put. */
  @Nullable StoredInstance headOf(InstanceId id) {
    Outgrown own = outgrown.isEmpty() ? null : outgrown.get(id);
    return own == null ? null : own.head;
  }

  /** The last epoch of which a row has been given a lookup's matches, if they have come. */
  long horizonOf(StoredInstance row, Lookup lookup) {
    Outgrown own = outgrown.isEmpty() ? null : outgrown.get(row.instance());
    Long first = own == null ? null : own.firstEpochs.get(instances.storedNumberOf(lookup));
    return first == null ? Epochs.FOREVER : first - 1;
  }

  /** None of an earlier epoch can call for a step. The journals must keep what those will read. */
  long firstEpoch() {
    return outgrown.values().stream()
        .filter(each -> !each.head.rule.steps().isEmpty())
        .flatMap(each -> each.firstEpochs.values().stream())
        .reduce(Epochs.FOREVER, Math::min);
  }

  /** Keeps those of a row's news that must wait, and returns the others. */
  Matches keepWhatDoesNotFit(StoredInstance row, Matches news, Frontier heard) {
    long most = JudgementRoom.mostBytesOf(row, news);
    boolean fits = most <= room.freeFor(row);
    Matches rest = fits && !has(row.instance()) ? news : keep(row, news, heard, !fits);
    room.take(row, rest.size() == news.size() ? most : JudgementRoom.mostBytesOf(row, rest));
    return rest;
  }

  /** Keeps those whose slot has some here already, and returns the others. */
  Matches keepWhatFollows(StoredInstance head, Matches news, Frontier heard) {
    return keep(head, news, heard, /* isFull= */ false);
  }

  private Matches keep(StoredInstance row, Matches news, Frontier heard, boolean isFull) {
    var rest = new Matches();
    Map<Part, ByteWriter> parts = new LinkedHashMap<>();
    for (int at = 0; at < news.size(); at++) {
      Lookup lookup = instances.lookupOfTag(row, news.obligation(at));
      int node = news.node(at);
      long epoch = news.epoch(at);
      if (lookup == null
          || !mayWait(lookup)
          || !(isFull || horizonOf(row, lookup) < Epochs.FOREVER)) {
        rest.add(news.obligation(at), node, epoch, news.value(at), news.report(at));
        rest.setWitness(rest.size() - 1, news.witness(at));
      } else if (epoch > heard.at(node % Source.FIRST_SHARE)
          && sources.verify(row, lookup, news.witness(at))) {
        var part = new Part(instances.storedNumberOf(lookup), epoch, row.id, node);
        ByteWriter out = parts.computeIfAbsent(part, _ -> new ByteWriter());
        out.writeVarint(news.value(at));
        news.report(at).write(out);
      }
    }
    parts.forEach((part, value) -> put(row, part, value));
    return rest;
  }

  /** Any other has one match, or those changes of a state that folds have left. */
  private static boolean mayWait(Lookup lookup) {
    return lookup.query() instanceof Query.Events && lookup.need() != Need.ANY;
  }

  private void put(StoredInstance row, Part part, ByteWriter value) {
    Outgrown own = outgrown.get(row.instance());
    if (own == null) {
      own = new Outgrown(requireNonNull(instances.headOf(row.instance())));
      outgrown.put(row.instance(), own);
    }
    if (!own.firstEpochs.containsKey(part.slot)) {
      // The slot's earlier matches must be saved with these, or they would come again behind them.
      row.isChanged = true;
      row.hasOnlyNewEpochs = false;
      sources.waiting().noteChange();
    }
    own.firstEpochs.merge(part.slot, part.epoch, Math::min);
    ByteWriter key = keyOf(row.instance(), part.slot);
    Keys.writeNumber(key, part.epoch);
    InstanceKeys.write(key, part.row);
    Keys.writeNumber(key, part.node);
    tables.put(Table.PROGRESS, key.toByteArray(), value.toByteArray());
  }

  /**
   * Gives an instance and these, its steps, the next matches that fit. It must be judged before the
   * next cut, while the journals are sure to have what its new steps read.
   */
  void giveNext(StoredInstance instance, Collection<StoredInstance> steps) {
    Outgrown own = outgrown.isEmpty() ? null : outgrown.get(instance.id);
    if (own == null) {
      return;
    }
    Map<InstanceId, StoredInstance> rows = new HashMap<>(Map.of(instance.id, instance));
    steps.forEach(step -> rows.put(step.id, step));
    var slots = new PriorityQueue<Reader>(Comparator.comparingLong(each -> each.part().epoch));
    own.firstEpochs.forEach((slot, epoch) -> slots.add(new Reader(instance.id, slot, epoch)));
    Map<InstanceId, Matches> given = new LinkedHashMap<>();
    long used = room.count(instance, steps);
    long enough = used + room.bytes() / PART_AT_ONCE;
    own.goesOnAtBytes = -1;
    while (!slots.isEmpty()) {
      Reader slot = slots.remove();
      Part part = slot.part();
      StoredInstance row = rows.get(part.row); // A step may have ended meanwhile.
      Matches matches = row == null ? new Matches() : slot.matchesFor(row);
      long more = row == null ? 0 : JudgementRoom.bytesOf(row, lookupOf(row, part.slot), matches);
      long mostUsed = room.freeOf(more, StepOrder.isStep(part.row));
      if (used >= enough || (row != null && used > mostUsed)) {
        own.firstEpochs.put(part.slot, part.epoch);
        own.goesOnAtBytes = Math.max(own.goesOnAtBytes, row == null ? Long.MAX_VALUE : mostUsed);
        continue;
      }
      used += more;
      if (row == null) {
        enough -= slot.bytes();
      } else {
        given.computeIfAbsent(row.id, _ -> new Matches()).addAll(matches);
      }
      if (slot.deleteAndGoOn()) {
        slots.add(slot);
      } else {
        own.firstEpochs.remove(part.slot);
      }
    }
    if (own.firstEpochs.isEmpty()) {
      outgrown.remove(instance.id);
    } else if (instance.residual == null) {
      // It counts as folded, or a late event would be judged as if it had all its matches.
      instance.residual = new Residual(instance.rule.formula(), instance.anchor());
      instance.isChanged = true;
    }
    given.forEach((id, matches) -> give(requireNonNull(rows.get(id)), matches));
  }

  private void give(StoredInstance row, Matches matches) {
    row.hasOnlyNewEpochs = false; // No cursor would bring these again.
    row.isChanged = true;
    new RepeatFilter(instances, sources, row).add(matches, Frontier.NOTHING);
    row.noteTotals();
    sources.waiting().noteChange();
  }

  private int tagOf(StoredInstance row, int slot) {
    return row.step == null ? slot : row.step.nonce();
  }

  private Lookup lookupOf(StoredInstance row, int slot) {
    return requireNonNull(instances.lookupOfTag(row, tagOf(row, slot)));
  }

  /**
   * For an instance that was judged in vain, and keeps these steps. Returns whether it should be
   * judged again with more.
   */
  boolean noteJudged(StoredInstance instance, Collection<StoredInstance> steps) {
    long used = room.count(instance, steps);
    Outgrown own = outgrown.isEmpty() ? null : outgrown.get(instance.id);
    return own != null && used <= own.goesOnAtBytes;
  }

  /** Notes that a row goes. Whatever still waits for it will be deleted. */
  void end(StoredInstance row) {
    room.forget(row.id);
    if (!outgrown.isEmpty() && outgrown.remove(row.id) != null) {
      ended.add(row.id);
    }
  }

  /** Deletes about so much of what ended instances have left. Less only if that is all. */
  int sweep(int limit) {
    int work = 0;
    while (!ended.isEmpty() && work < limit) {
      byte[] prefix = keyOf(ended.getFirst()).toByteArray();
      byte[] from = sweepFrom == null ? prefix : sweepFrom;
      List<Row> rows = tables.scan(Table.PROGRESS, from, Keys.endOf(prefix), ROWS_A_READ);
      for (Row row : rows) {
        tables.delete(Table.PROGRESS, row.key());
        work += 1 + row.value().length / BYTES_A_UNIT;
      }
      sweepFrom = rows.size() < ROWS_A_READ ? null : Keys.after(rows.getLast().key());
      if (sweepFrom == null) {
        ended.remove();
      }
    }
    return work;
  }

  /** Reads what one slot of an instance has here, in the order of the epochs. It has some. */
  private final class Reader {
    private final InstanceId instance;
    private final byte[] end;
    private final Deque<Row> page = new ArrayDeque<>();

    Reader(InstanceId instance, int slot, long firstEpoch) {
      this.instance = instance;
      ByteWriter from = keyOf(instance, slot);
      end = Keys.endOf(from.toByteArray());
      Keys.writeNumber(from, firstEpoch);
      page.addAll(tables.scan(Table.PROGRESS, from.toByteArray(), end, ROWS_A_READ));
    }

    Part part() {
      return partOf(instance, page.getFirst());
    }

    int bytes() {
      return page.getFirst().key().length + page.getFirst().value().length;
    }

    Matches matchesFor(StoredInstance row) {
      Part part = part();
      var matches = new Matches();
      for (var in = new ByteReader(page.getFirst().value()); in.hasMore(); ) {
        matches.add(tagOf(row, part.slot), part.node, part.epoch, in.readVarint(), Values.read(in));
      }
      return matches;
    }

    /** False if that was the last. */
    boolean deleteAndGoOn() {
      byte[] key = page.remove().key();
      tables.delete(Table.PROGRESS, key);
      if (page.isEmpty()) {
        page.addAll(tables.scan(Table.PROGRESS, Keys.after(key), end, ROWS_A_READ));
      }
      return !page.isEmpty();
    }
  }

  private static Part partOf(InstanceId instance, Row row) {
    var key = new ByteReader(row.key());
    key.skip(keyOf(instance).toByteArray().length);
    return new Part(
        (int) Keys.readNumber(key),
        Keys.readNumber(key),
        InstanceKeys.read(key),
        (int) Keys.readNumber(key));
  }

  private static ByteWriter keyOf(InstanceId instance) {
    ByteWriter key = Progress.SPILLED.beginKey(0);
    InstanceKeys.write(key, instance);
    return key;
  }

  private static ByteWriter keyOf(InstanceId instance, int slot) {
    ByteWriter key = keyOf(instance);
    Keys.writeNumber(key, slot);
    return key;
  }
}
