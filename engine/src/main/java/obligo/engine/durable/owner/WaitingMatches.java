package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;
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
 * The matches that call for steps for which their instance has no room. A judgement has all of an
 * instance's steps in the heap, so one that has too many gets a <b>horizon</b>. Such matches of
 * later epochs wait here, and the instance takes those epochs for unanswered. It is given the next
 * of them once earlier steps have ended.
 *
 * <p>No match may wait that could decide its instance. So they wait only for an {@link
 * AwaitedNode}, and only while that is behind them, even if the steps then outgrow their room.
 *
 * <p>It also speaks for the {@link SpilledMatches}, which give horizons too.
 *
 * <pre>
 * key = letter 0 instance                             value = horizon
 * key = letter 0 instance epoch slot node position    value = report
 * </pre>
 */
final class WaitingMatches {
  /** A step takes about half of this while it is judged. */
  private static final int ROOM_BYTES_FOR_A_STEP = 2048;

  private static final int LEAST_ROOM = 1024;
  private static final int ROWS_A_READ = 1024;

  /**
   * No deadline tells when steps can end, so instances that wait are judged now and then. That
   * stalls the node, so the pause doubles for as long as none goes on.
   */
  private static final int LEAST_PAUSE_MS = 5_000;

  private static final int MOST_PAUSE_MS = 320_000;

  private final Tables tables;
  private final InstanceTable instances;
  private final SpilledMatches spilled;
  private final LongSupplier roomBytes;
  private final int owner;
  private final IntFunction<@Nullable AskedSource> sourceOfNode;
  private final IdentityHashMap<RulePlan, Optional<AwaitedNode>> forms = new IdentityHashMap<>();
  private final NavigableMap<InstanceId, Long> horizons = new TreeMap<>();

  /** Those whose next judgement begins with further matches. */
  private final Set<InstanceId> admitted = new HashSet<>();

  private long judgedAtMs = Long.MIN_VALUE;
  private int pauseMs = LEAST_PAUSE_MS;

  /** Where the search for the matches of instances that have ended goes on, while there is one. */
  private byte @Nullable [] sweepFrom = firstKey();

  WaitingMatches(
      DurableContext context,
      InstanceTable instances,
      SpilledMatches spilled,
      IntFunction<@Nullable AskedSource> sourceOfNode) {
    owner = context.node();
    this.spilled = spilled;
    this.sourceOfNode = sourceOfNode;
    tables = context.tables();
    roomBytes = context.instanceBytes();
    this.instances = instances;
    Progress.HORIZON.forEachUnder(
        tables, 0, (key, value) -> horizons.put(InstanceKeys.read(key), value.readVarint()));
  }

  private long room() {
    return Math.max(LEAST_ROOM, roomBytes.getAsLong() / ROOM_BYTES_FOR_A_STEP);
  }

  private static boolean callsForSteps(StoredInstance row, Lookup lookup) {
    return row.step == null && row.rule.steps().binderSlots().contains(lookup.slot());
  }

  SpilledMatches spilled() {
    return spilled;
  }

  boolean hasHorizon(StoredInstance row) {
    return horizons.containsKey(row.id) || spilled.has(row.id);
  }

  /** The last epoch of which a row has been given a lookup's matches, if they have come. */
  long horizonOf(StoredInstance row, Lookup lookup) {
    return Math.min(ownHorizonOf(row, lookup), spilled.horizonOf(row, lookup));
  }

  private long ownHorizonOf(StoredInstance row, Lookup lookup) {
    Long horizon = horizons.isEmpty() ? null : horizons.get(row.id);
    return horizon != null && callsForSteps(row, lookup) ? horizon : Epochs.FOREVER;
  }

  /** No match of an earlier epoch waits. The journals must keep what its steps will read. */
  long firstEpoch() {
    return horizons.values().stream()
        .mapToLong(it -> it + 1)
        .reduce(spilled.firstEpoch(), Math::min);
  }

  Set<InstanceId> instances() {
    Set<InstanceId> all = new TreeSet<>(horizons.keySet());
    all.addAll(spilled.instances());
    return all;
  }

  /** Keeps a new match, unless its row can take it. One that is told again is kept once. */
  boolean keeps(StoredInstance row, Lookup lookup, Matches news, int at) {
    long epoch = news.epoch(at);
    if (callsForSteps(row, lookup)
        && row.matches.size() >= room()
        && !horizons.containsKey(row.id)
        && isFullOfUnanswered(row)) {
      setHorizon(
          row.id,
          IntStream.range(0, row.matches.size())
              .mapToLong(row.matches::epoch)
              .reduce(epoch, Math::max));
    }
    if (epoch <= ownHorizonOf(row, lookup)) {
      return false;
    }
    ByteWriter key = keyOf(Progress.WAITING, row.id);
    Keys.writeNumber(key, epoch);
    Keys.writeNumber(key, instances.storedNumberOf(lookup));
    Keys.writeNumber(key, news.node(at));
    Keys.writeNumber(key, news.value(at));
    var value = new ByteWriter();
    news.report(at).write(value);
    tables.put(Table.PROGRESS, key.toByteArray(), value.toByteArray());
    return true;
  }

  private @Nullable AwaitedNode formOf(StoredInstance row) {
    return forms.computeIfAbsent(row.rule, AwaitedNode::of).orElse(null);
  }

  /** Whether a row's newest matches, of which the awaited node has said nothing, fill the room. */
  private boolean isFullOfUnanswered(StoredInstance row) {
    AwaitedNode form = formOf(row);
    List<Integer> place = form == null ? List.of() : row.nodesOf(form.question(), owner);
    if (form == null || place.size() != 1) {
      return false;
    }
    AskedSource source = sourceOfNode.apply(place.getFirst());
    if (source == null) {
      return true;
    }
    int room = (int) Math.min(room(), row.matches.size());
    int step = row.steps.size() - room / 2;
    Frontier through =
        step < 0 ? source.heard().cursor().through() : source.heard().through(row.steps.get(step));
    return through.least() < form.firstReadFor(row.matches.epoch(row.matches.size() - room));
  }

  /** The epoch whose answers could bear on the first match that waits, or else -1. */
  long goesOnAt(StoredInstance row) {
    Long horizon = horizons.isEmpty() ? null : horizons.get(row.id);
    AwaitedNode form = horizon == null ? null : formOf(row);
    return horizon == null || form == null ? -1 : form.firstReadFor(horizon + 1);
  }

  private boolean isAheadOfItsNode(StoredInstance row, List<StoredFacts.Awaited> awaited) {
    AwaitedNode form = formOf(row);
    long epoch = goesOnAt(row);
    return form != null
        && awaited.stream()
            .anyMatch(
                each ->
                    each.row().step != null
                        && form.steps().contains(each.lookup().slot())
                        && each.source().heard().through(each.row().id).least() < epoch);
  }

  /**
   * For an instance with a horizon that was judged in vain, and awaits these. Returns whether it
   * should be judged again with more.
   */
  boolean admit(StoredInstance row, List<StoredFacts.Awaited> awaited) {
    boolean mayGoOn =
        !horizons.isEmpty()
            && horizons.containsKey(row.id)
            && mostThatFit(row) > 0
            && (row.matches.size() < room() / 2 || !isAheadOfItsNode(row, awaited));
    if (mayGoOn) {
      admitted.add(row.id);
    }
    return mayGoOn;
  }

  private long mostThatFit(StoredInstance row) {
    return spilled.room().freeFor(row) / JudgementRoom.bytesOfACause(row);
  }

  /**
   * Gives an instance that was admitted the matches of some whole epochs. It must be judged before
   * the next cut, while the journals are sure to have what its new steps read.
   */
  void giveNext(StoredInstance row) {
    if (admitted.isEmpty() || !admitted.remove(row.id)) {
      return;
    }
    byte[] prefix = keyOf(Progress.WAITING, row.id).toByteArray();
    long enough = row.matches.size() + Math.clamp(mostThatFit(row), 1, room() / 2);
    long last = -1;
    for (byte[] from = prefix; ; ) {
      List<Row> rows = tables.scan(Table.PROGRESS, from, Keys.endOf(prefix), ROWS_A_READ);
      for (Row each : rows) {
        var key = new ByteReader(each.key());
        key.skip(prefix.length);
        long epoch = Keys.readNumber(key);
        if (epoch > last && row.matches.size() >= enough) {
          setHorizon(row.id, epoch - 1);
          return;
        }
        last = epoch;
        int slot = requireNonNull(instances.lookupOfTag(row, (int) Keys.readNumber(key))).slot();
        int node = (int) Keys.readNumber(key);
        Values report = Values.read(new ByteReader(each.value()));
        instances.reports().addMatch(row, slot, node, epoch, Keys.readNumber(key), report);
        row.isChanged = true;
        tables.delete(Table.PROGRESS, each.key());
      }
      if (rows.size() < ROWS_A_READ) {
        removeHorizon(row);
        return;
      }
      from = Keys.after(rows.getLast().key());
    }
  }

  /** Notes that a row goes. Whatever still waits for it will be deleted. */
  void end(StoredInstance row) {
    spilled.end(row);
    removeHorizon(row);
  }

  private void removeHorizon(StoredInstance row) {
    if (!horizons.isEmpty() && horizons.remove(row.id) != null) {
      tables.delete(Table.PROGRESS, keyOf(Progress.HORIZON, row.id).toByteArray());
      admitted.remove(row.id);
      sweepFrom = firstKey();
    }
  }

  /** When all instances that have a horizon are to be judged next. */
  long dueMs() {
    return horizons.isEmpty() && spilled.instances().isEmpty()
        ? Long.MAX_VALUE
        : judgedAtMs + pauseMs;
  }

  Set<InstanceId> takeDue(long nowMs) {
    if (nowMs < dueMs()) {
      return Set.of();
    }
    judgedAtMs = nowMs;
    pauseMs = Math.min(MOST_PAUSE_MS, 2 * pauseMs);
    return instances();
  }

  /** Deletes up to so many matches of instances that have ended. Fewer only if that is all. */
  int sweep(int limit) {
    int work = spilled.sweep(limit);
    while (sweepFrom != null && work < limit) {
      List<Row> rows = tables.scan(Table.PROGRESS, sweepFrom, Keys.endOf(firstKey()), limit);
      sweepFrom = rows.size() < limit ? null : Keys.after(rows.getLast().key());
      for (Row row : rows) {
        var key = new ByteReader(row.key());
        key.skip(firstKey().length);
        InstanceId id = InstanceKeys.read(key);
        if (horizons.containsKey(id)) {
          sweepFrom = Keys.endOf(keyOf(Progress.WAITING, id).toByteArray());
          break;
        }
        tables.delete(Table.PROGRESS, row.key());
      }
      work += rows.size();
    }
    return work;
  }

  /** Notes that some instance has begun to wait, or has got further. */
  void noteChange() {
    pauseMs = LEAST_PAUSE_MS;
  }

  private void setHorizon(InstanceId id, long epoch) {
    horizons.put(id, epoch);
    noteChange();
    var value = new ByteWriter(Long.BYTES);
    value.writeVarint(epoch);
    tables.put(Table.PROGRESS, keyOf(Progress.HORIZON, id).toByteArray(), value.toByteArray());
  }

  private static byte[] firstKey() {
    return Progress.WAITING.beginKey(0).toByteArray();
  }

  private static ByteWriter keyOf(Progress kind, InstanceId id) {
    ByteWriter key = kind.beginKey(0);
    InstanceKeys.write(key, id);
    return key;
  }
}
