package obligo.monitor.owner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.Plan;
import org.jspecify.annotations.Nullable;

/**
 * The groups that a checkpoint holds and that are not in the evaluator. The journal may no longer
 * have their events, so they are kept as the checkpoint's bytes, at a tenth of their size or less.
 *
 * <pre>
 * group = index event count (rule residual)...
 * index = the event's, and from version 12 plus its delay &lt;&lt; 32
 * </pre>
 */
final class StoredGroups {
  /** A triggering event, its place in its epoch, and by rule the residuals that were open. */
  record Group(int index, int delay, Event trigger, Map<Integer, CoreFormula> residuals) {}

  private final BatchBytes events;
  private final NavigableMap<Long, Int2ObjectMap<byte[]>> byEpochAndEntry = new TreeMap<>();

  StoredGroups(BatchBytes events) {
    this.events = events;
  }

  void write(TriggerInstances group, ByteWriter out) {
    out.writeVarint(group.index() + ((long) group.delay() << Integer.SIZE));
    events.writeEvent(group.trigger, out);
    Residuals.save(group, out);
  }

  byte[] bytesOf(Group group, Plan plan) {
    var out = new ByteWriter();
    out.writeVarint(group.index + ((long) group.delay << Integer.SIZE));
    events.writeEvent(group.trigger, out);
    Residuals.saveByRule(group.residuals, plan, out);
    return out.toByteArray();
  }

  Group read(Plan plan, ByteReader in) {
    long place = in.readVarint();
    return new Group(
        (int) place,
        (int) (place >> Integer.SIZE),
        events.readEvent(in),
        Residuals.loadByRule(plan, in));
  }

  void add(TriggerInstances group) {
    var out = new ByteWriter();
    write(group, out);
    add(group.epoch(), group.entry, out.toByteArray());
  }

  void add(long epoch, int entry, byte[] group) {
    byEpochAndEntry.computeIfAbsent(epoch, _ -> new Int2ObjectOpenHashMap<>(1)).put(entry, group);
  }

  /** Null if it is not here. */
  @Nullable Group take(long epoch, int entry, Plan plan) {
    Int2ObjectMap<byte[]> ofEpoch = byEpochAndEntry.get(epoch);
    byte[] bytes = ofEpoch == null ? null : ofEpoch.remove(entry);
    if (ofEpoch != null && ofEpoch.isEmpty()) {
      byEpochAndEntry.remove(epoch);
    }
    return bytes == null ? null : read(plan, new ByteReader(bytes));
  }

  NavigableSet<Long> epochs() {
    return byEpochAndEntry.navigableKeySet();
  }

  Collection<byte[]> of(long epoch) {
    Int2ObjectMap<byte[]> ofEpoch = byEpochAndEntry.get(epoch);
    return ofEpoch == null ? List.of() : ofEpoch.values();
  }
}
