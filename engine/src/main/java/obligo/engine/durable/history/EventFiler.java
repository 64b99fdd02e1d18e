package obligo.engine.durable.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Names;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.Weight;
import obligo.engine.rules.Plans;
import obligo.engine.settler.JournalReader;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.planner.Index;
import obligo.planner.Lookup;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.QueryName;
import obligo.protocol.KeyDigest;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link EventTable} up to date with the journal, and with the rules that need it. */
public final class EventFiler {
  /** A trigger is often in its own look-back. Until it is filed, the filter spares that a read. */
  private static final long MOST_LAG_EPOCHS = 30;

  /** For the same reason, epochs that come many at a time wait so long, or up to twice that. */
  private static final long LAG_MS = 200;

  private static final int ROWS_A_SWEEP = 512;
  private static final int SWEPT_FOR_A_ROW = 2;

  /** Events are filed by an index, and kept whole only for queries that test or report them. */
  private record Filing(QueryName index, boolean keepsEvents) {
    static Filing of(Query.Events query) {
      return new Filing(query.index().name(), readsEvents(query));
    }

    static Filing read(ByteReader in) {
      return new Filing(QueryName.read(in), in.readBool());
    }

    void write(ByteWriter out) {
      index.write(out);
      out.writeBool(keepsEvents);
    }
  }

  /** What a long look-back reads, and the last version of the rules with such a one. */
  private record Wanted(Filing filing, Index index, int version) {}

  private final DurableContext context;
  private final EventTable table;
  private final JournalReader journal;
  private final KeyDigest digest;
  private final Names<Filing> names;
  private final Map<Filing, FiledIndex> filed = new HashMap<>();
  private final Map<Filing, Wanted> wanted = new LinkedHashMap<>();
  private @Nullable BatchBytes codec;
  private long owedToTheSweep;
  private long endAtLastLook;
  private long endAtTheLookBefore;
  private long lookAtMs;

  /** The table was found empty, with all that was filed before this epoch. */
  private long sweptBefore;

  EventFiler(DurableContext context, EventTable table) {
    this.context = context;
    this.table = table;
    journal = new JournalReader(context.journal());
    digest = new KeyDigest(context.plans().cache().digestSecret());
    names = new Names<>(context.tables(), Progress.INDEX, Filing::write, Filing::read);
    Progress.FILED.forEach(
        context.tables(),
        (in, number) ->
            filed.put(names.get(number), FiledIndex.read(context.tables(), in, number)));
  }

  void addPlan(Plan plan, int version) {
    RuleSet rules = plan.ruleSet();
    codec = new BatchBytes(rules.schema(), Integer.MAX_VALUE);
    for (Lookup lookup : plan.rules().stream().flatMap(Plans::allLookups).toList()) {
      if (-lookup.first() >= longEpochs() && lookup.query() instanceof Query.Events query) {
        wanted.put(Filing.of(query), new Wanted(Filing.of(query), query.index(), version));
      }
    }
  }

  /** Whether there is nothing to file or to find. */
  boolean isIdle() {
    return wanted.isEmpty() && filed.isEmpty();
  }

  @Nullable FiledIndex filed(Query.Events query) {
    return wanted.containsKey(Filing.of(query)) ? filed.get(Filing.of(query)) : null;
  }

  public static boolean readsEvents(Query.Events query) {
    return !query.filter().isEmpty() || query.reportsEvents();
  }

  /** Types are only ever added, so the newest rules read every event. */
  BatchBytes codec() {
    return requireNonNull(codec);
  }

  /** Returns the work done. */
  int step(int budget, long nowMs) {
    if (nowMs >= lookAtMs) {
      lookAtMs = nowMs + LAG_MS;
      endAtTheLookBefore = endAtLastLook;
      endAtLastLook = context.journal().next();
    }
    long lag = Math.min(MOST_LAG_EPOCHS, longEpochs() / 2);
    long end = Math.min(endAtTheLookBefore, context.journal().next() - lag);
    int work = 0;
    List<Wanted> indexes = inUse();
    if (context.journal().next() >= longEpochs()) {
      // Those that are furthest on go first, so that a new index holds up no other.
      indexes.sort((one, other) -> Long.compare(stateOf(other).next, stateOf(one).next));
      for (int i = 0, after; i < indexes.size(); i = after) {
        long next = stateOf(indexes.get(i)).next;
        for (after = i; after < indexes.size() && stateOf(indexes.get(after)).next == next; ) {
          after++;
        }
        work += file(indexes.subList(i, after), end, budget - work);
      }
    }
    return work + sweep() + (indexes.isEmpty() ? sweepTheLastRows() : 0);
  }

  /** New rows earn the sweep its turns, so without this the last would stay for good. */
  private int sweepTheLastRows() {
    long end = 0;
    for (FiledIndex index : filed.values()) {
      end = Math.max(end, index.next);
    }
    if (end <= sweptBefore || end > context.journal().first() || !context.tables().hasRoom()) {
      return 0;
    }
    boolean begins = table.beginsASweep();
    owedToTheSweep += ROWS_A_SWEEP;
    int read = sweep();
    sweptBefore = begins && read == 0 ? end : sweptBefore;
    return read;
  }

  /** A shorter window never has events filed. */
  private long longEpochs() {
    return 2 * context.durability().ageEpochs();
  }

  private List<Wanted> inUse() {
    var rulebook = context.plans().rulebook();
    int oldest = rulebook.inForceAt(context.journal().first()).number();
    List<Wanted> indexes = new ArrayList<>();
    wanted.values().stream()
        .filter(each -> each.version() >= oldest)
        .forEach(each -> indexes.add(each));
    return indexes;
  }

  private FiledIndex stateOf(Wanted index) {
    return filed.computeIfAbsent(
        index.filing(), name -> new FiledIndex(context.tables(), names.numberOf(name)));
  }

  /** For indexes that are equally far. */
  private int file(List<Wanted> together, long end, int budget) {
    int work = 0;
    boolean isChanged = false;
    FiledIndex first = stateOf(together.getFirst());
    while (first.next < end && work < budget && context.tables().hasRoom()) {
      Batch epochs = journal.read(first.next, end - 1);
      int rows = 0;
      for (Wanted index : together) {
        rows += file(index, epochs);
      }
      work += 1 + rows + epochs.events().size() / Weight.EVENTS_A_UNIT;
      owedToTheSweep += 1 + (long) SWEPT_FOR_A_ROW * rows;
      isChanged |= rows > 0;
    }
    // A node with no such events commits only now and then.
    if (isChanged || first.epochsUnwritten() >= longEpochs()) {
      together.stream().map(this::stateOf).forEach(this::write);
    }
    return work;
  }

  private int file(Wanted wish, Batch epochs) {
    FiledIndex state = stateOf(wish);
    Index index = wish.index();
    int rows = 0;
    for (int position = 0; position < epochs.events().size(); position++) {
      Event event = epochs.events().get(position);
      if (event.type() == index.type().id() && index.key(event, digest)) {
        digest.finish();
        byte[] key = EventTable.keyOf(index, state.number, digest, epochs.epoch(), position);
        if (wish.filing().keepsEvents()) {
          table.add(key, event, codec());
        } else {
          table.add(key);
        }
        rows++;
      }
    }
    if (epochs.end() != Batch.End.SEAL) {
      var _ = state.unknown.add(epochs.epoch(), epochs.through());
    }
    state.next = epochs.through() + 1;
    return rows;
  }

  /** Rows go once the journal has dropped their epochs, since nobody can ask about those. */
  private int sweep() {
    long first = context.journal().first();
    if (first == 0 || owedToTheSweep < ROWS_A_SWEEP || !context.tables().hasRoom()) {
      owedToTheSweep = first == 0 ? 0 : owedToTheSweep;
      return 0;
    }
    owedToTheSweep -= ROWS_A_SWEEP;
    for (FiledIndex state : filed.values()) {
      if (state.unknown.add(0, first - 1)) {
        write(state);
      }
    }
    return table.sweep(first, ROWS_A_SWEEP);
  }

  private void write(FiledIndex state) {
    Progress.FILED.put(context.tables(), state.number, state::write);
  }
}
