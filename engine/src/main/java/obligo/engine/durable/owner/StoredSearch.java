package obligo.engine.durable.owner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.SharedValues;
import obligo.engine.explain.Search;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.EventJson;
import obligo.formats.EvidenceTexts;
import obligo.formats.Vocabulary;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.protocol.InstanceId;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.state.Tables;

/**
 * Looks through an owner's stored instances, from the oldest on, for triggers that have some value.
 * It reads only what is saved, so it needs no turn of the monitor's thread.
 */
public final class StoredSearch {
  private static final int ROWS_A_READ = 4096;
  private static final long MOST_BYTES = 1 << 20;

  /** An event, and the rules whose instances of it are open. */
  public record Open(Search.Hit hit, List<String> rules) {}

  /**
   * What was found.
   *
   * @param open the newest of those that were searched, oldest first
   * @param leftFrom the first epoch that was not searched in full; -1 if none is left
   * @param leftEntry where to go on in that epoch
   */
  public record Result(List<Open> open, long leftFrom, int leftEntry) {
    public static final Result NOTHING = new Result(List.of(), -1, 0);
  }

  /** Reads the triggers of one version of the rules. */
  private record Reader(
      Rulebook.Version version, BatchBytes codec, Search search, EventJson json) {}

  private final StateStore store;
  private final Rulebook rulebook;
  private final EpochOffset offset;
  private final String key;
  private final int limit;
  private final SharedValues<Event> largeTriggers;
  private final Deque<Open> found = new ArrayDeque<>();
  private Reader reader;
  private long bytes;

  /** The store must be one that this thread may read. */
  public StoredSearch(
      StateStore store, Rulebook rulebook, EpochOffset offset, String key, int limit) {
    this.store = store;
    this.rulebook = rulebook;
    this.offset = offset;
    this.key = key;
    this.limit = limit;
    largeTriggers = new SharedValues<>(new Tables(store), Progress.TRIGGER);
    reader = readerOf(rulebook.version(1));
  }

  /** Searches from an entry of one epoch through another. Both are counted as users do. */
  public Result run(long from, int entry, long to, BooleanSupplier mayGoOn) {
    byte[] next = InstanceKeys.of(new InstanceId(internal(from), Math.max(0, entry), 0));
    byte[] end = InstanceKeys.of(InstanceId.firstOf(internal(Math.min(to, Epochs.MAX) + 1)));
    while (Keys.ORDER.compare(next, end) < 0) {
      if (!mayGoOn.getAsBoolean()) {
        InstanceId left = InstanceKeys.read(new ByteReader(next));
        return new Result(List.copyOf(found), offset.external(left.epoch()), left.entry());
      }
      List<Row> rows = store.scan(Table.INSTANCES, next, end, ROWS_A_READ);
      rows.forEach(this::test);
      next = rows.size() < ROWS_A_READ ? end : Keys.after(rows.getLast().key());
    }
    return new Result(List.copyOf(found), -1, 0);
  }

  private long internal(long epoch) {
    return offset.internal(Math.max(epoch, offset.firstEpoch()));
  }

  private void test(Row row) {
    InstanceId id = InstanceKeys.read(new ByteReader(row.key()));
    if (StepOrder.isStep(id)) {
      return;
    }
    Rulebook.Version version = rulebook.inForceAt(id.epoch());
    reader = version.number() == reader.version.number() ? reader : readerOf(version);
    var head = InstanceTable.Head.read(new ByteReader(row.value()), reader.codec);
    Event trigger =
        head.isLarge()
            ? largeTriggers.find(InstanceTable.nameOfTrigger(id), reader.codec::readEvent)
            : head.small();
    // A large trigger is gone if its instances have been decided since the row was read.
    if (trigger != null && reader.search.matches(trigger)) {
      openOf(offset.external(id.epoch()), head.index(), trigger)
          .rules()
          .add(version.ruleSet().rules().get(id.rule()).name());
    }
  }

  private Open openOf(long epoch, int index, Event trigger) {
    Open last = found.peekLast();
    if (last == null || last.hit.epoch() != epoch || last.hit.index() != index) {
      var hit = new Search.Hit(epoch, index, reader.json.members(EvidenceTexts.cut(trigger)));
      found.add(new Open(hit, new ArrayList<>()));
      bytes += hit.bytes();
      while (found.size() > 1 && (found.size() > limit || bytes > MOST_BYTES)) {
        bytes -= found.remove().hit.bytes();
      }
    }
    return found.getLast();
  }

  private Reader readerOf(Rulebook.Version version) {
    var known = new Vocabulary(version.ruleSet().schema(), rulebook.newest().topology());
    return new Reader(
        version,
        new BatchBytes(known.schema(), Integer.MAX_VALUE),
        new Search(known, key),
        new EventJson(known));
  }
}
