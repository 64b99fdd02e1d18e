package obligo.engine.durable.owner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Weight;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.planner.Values;
import obligo.protocol.InstanceId;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The decided instances whose endless or busy obligations one source may still keep. Each has a row
 * until the node has saved its release, so no restart leaves such an obligation behind.
 *
 * <pre>
 * key = source instance        value = as in the {@link InstanceTable}, with no matches
 * </pre>
 */
final class Releases {
  private static final int ROWS_A_BATCH = 1024;
  private static final int MOST_UNANSWERED_ROWS = 1 << 17;

  private record Sent(InstanceId id, InstanceId instance, boolean isLarge) {}

  private final Tables tables;
  private final InstanceTable instances;
  private final byte[] prefix;
  private final Deque<List<Sent>> unanswered = new ArrayDeque<>();

  /** Where the pass over the rows goes on, while there is one. */
  private byte @Nullable [] next;

  /** Of all that has been sent since nothing was unanswered. */
  private Weight weight = new Weight();

  private boolean isPassOwed = true;
  private boolean awaitsSaving;

  Releases(Tables tables, InstanceTable instances, int source) {
    this.tables = tables;
    this.instances = instances;
    var out = new ByteWriter(Long.BYTES);
    Keys.writeNumber(out, source);
    prefix = out.toByteArray();
  }

  void add(StoredInstance decided) {
    instances.putUnanswered(Table.RELEASES, keyOf(decided.id), decided);
    awaitsSaving = true;
  }

  private byte[] keyOf(InstanceId id) {
    var key = new ByteWriter();
    key.writeRaw(prefix, 0, prefix.length);
    InstanceKeys.write(key, id);
    return key.toByteArray();
  }

  boolean isEmpty() {
    return tables.scan(Table.RELEASES, prefix, Keys.endOf(prefix), 1).isEmpty();
  }

  /** Comes just before a cut. */
  void write() {
    if (awaitsSaving) {
      awaitsSaving = false;
      tables.whenSaved(() -> isPassOwed = true);
    }
  }

  void restart() {
    unanswered.clear();
    next = null;
    isPassOwed = true;
  }

  /**
   * The next instances to release, in one batch unless there are none. It gives only saved rows,
   * since the log then has their verdicts.
   */
  List<StoredInstance> take() {
    if (next == null && isPassOwed && unanswered.isEmpty()) {
      isPassOwed = false;
      next = prefix;
    }
    if (unanswered.isEmpty() && weight.rows() > 0) {
      weight = new Weight();
    }
    List<StoredInstance> batch = new ArrayList<>();
    while (next != null && batch.isEmpty() && weight.rows() < MOST_UNANSWERED_ROWS) {
      List<Row> rows = tables.scanSaved(Table.RELEASES, next, Keys.endOf(prefix), ROWS_A_BATCH);
      next = rows.size() < ROWS_A_BATCH ? null : Keys.after(rows.getLast().key());
      for (Row row : rows) {
        if (!tables.isChanged(Table.RELEASES, row.key())) {
          var key = new ByteReader(row.key());
          key.skip(prefix.length);
          batch.add(instances.read(InstanceKeys.read(key), new ByteReader(row.value())));
          Event trigger = batch.getLast().trigger();
          weight.add(new Values(trigger.words(), trigger.texts()));
        }
        if (weight.rows() >= MOST_UNANSWERED_ROWS) {
          next = Keys.after(row.key());
          break;
        }
      }
    }
    if (!batch.isEmpty()) {
      unanswered.add(
          batch.stream().map(each -> new Sent(each.id, each.instance(), each.isLarge)).toList());
    }
    return batch;
  }

  /** The node has saved the oldest batch. */
  void noteSaved() {
    if (unanswered.isEmpty()) {
      throw new BadInput("A node has saved a release that it was never sent");
    }
    for (Sent sent : unanswered.remove()) {
      instances.delete(Table.RELEASES, keyOf(sent.id()), sent.instance(), sent.isLarge());
    }
  }
}
