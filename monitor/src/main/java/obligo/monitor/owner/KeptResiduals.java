package obligo.monitor.owner;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongSupplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.Plan;
import org.jspecify.annotations.Nullable;

/**
 * How far groups that take turns had come when they left memory, so that they need not ask about
 * the same epochs again. It only saves work: a group that is not here starts from its rules.
 */
final class KeptResiduals {
  /** Groups of one epoch that leave together mostly have the same residuals, and share them. */
  private static final class Shared {
    final byte[] bytes;
    int holders;

    Shared(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  private static final class OfEpoch {
    @Nullable Shared[] byEntry = {};
    int size;
  }

  private static final int BYTES_AN_EPOCH = 72;
  private static final int BYTES_OF_THE_OBJECTS = 40;

  /** They may take this part of the room for open instances. */
  private static final int ROOM_PART = 8;

  private final LongSupplier roomBytes;
  private final Long2ObjectMap<OfEpoch> byEpoch = new Long2ObjectOpenHashMap<>();
  private Shared last = new Shared(new byte[0]);
  private long bytes;

  KeptResiduals(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  long bytes() {
    return bytes;
  }

  /** Whether it would keep those of this group now. A part that travels has no residual here. */
  boolean hasRoomFor(TriggerInstances group) {
    return bytes < roomBytes.getAsLong() / ROOM_PART
        && group.isRewritten()
        && !group.hasTravellingParts();
  }

  /** The group must have been {@linkplain #take taken} since it was last added. */
  void add(TriggerInstances group) {
    var out = new ByteWriter();
    Residuals.save(group, out);
    byte[] residuals = out.toByteArray();
    last = Arrays.equals(residuals, last.bytes) ? last : new Shared(residuals);
    bytes += last.holders++ == 0 ? bytesOf(last) : 0;

    OfEpoch ofEpoch = byEpoch.computeIfAbsent(group.epoch(), _ -> new OfEpoch());
    bytes -= ofEpoch.size++ == 0 ? 0 : bytesOf(ofEpoch);
    if (group.entry >= ofEpoch.byEntry.length) {
      ofEpoch.byEntry = Arrays.copyOf(ofEpoch.byEntry, group.loadedEpoch.epochInstances.size());
    }
    ofEpoch.byEntry[group.entry] = last;
    bytes += bytesOf(ofEpoch);
  }

  /** Forgets an entry's residuals, and returns them by rule. Empty if it has none. */
  Map<Integer, CoreFormula> take(long epoch, int entry, Plan plan) {
    OfEpoch ofEpoch = byEpoch.get(epoch);
    Shared kept =
        ofEpoch == null || entry >= ofEpoch.byEntry.length ? null : ofEpoch.byEntry[entry];
    if (ofEpoch == null || kept == null) {
      return Map.of();
    }
    ofEpoch.byEntry[entry] = null;
    bytes -= --kept.holders == 0 ? bytesOf(kept) : 0;
    if (--ofEpoch.size == 0) {
      byEpoch.remove(epoch);
      bytes -= bytesOf(ofEpoch);
    }
    return Residuals.loadByRule(plan, new ByteReader(kept.bytes));
  }

  private static long bytesOf(Shared shared) {
    return BYTES_OF_THE_OBJECTS + (long) shared.bytes.length;
  }

  private static long bytesOf(OfEpoch ofEpoch) {
    return BYTES_AN_EPOCH + Footprint.ofReferences(ofEpoch.byEntry.length);
  }
}
