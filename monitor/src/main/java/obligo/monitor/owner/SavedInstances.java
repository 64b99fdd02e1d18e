package obligo.monitor.owner;

import static java.util.Objects.requireNonNullElse;
import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.NavigableMap;
import obligo.engine.late.LateMatches;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.monitor.plan.Plans;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * The residuals of old instances, as a checkpoint holds them, so that a deadline of days does not
 * hold on to days of journal. A residual is as good at one time as at another, so they are written
 * a slice at a time, and the monitor goes on in between.
 *
 * <pre>
 * instances = [2 late] (true epoch version {@link StoredGroups group})... false
 * late      = the {@linkplain LateMatches#toBytes late events}, with their length
 * version   = false | true id        the id of its version of the rules, unless the last had it too
 * </pre>
 */
final class SavedInstances {
  /** Some milliseconds' worth. */
  private static final int GROUPS_A_SLICE = 4_000;

  private static final int LATE = 2;

  private final Plans plans;
  private final NavigableMap<Long, EventOwner.LoadedEpoch> loadedEpochs;
  private final StoredGroups stored;
  private final long oldBefore;
  private final long endEpoch;
  private final long mostBytes;
  private final ByteWriter out = new ByteWriter();
  private long nextEpoch;
  private long versionId;
  private long lowWatermark = FOREVER;

  /**
   * Takes on the groups before {@code oldBefore}, until it has written so many bytes. Those of
   * earlier checkpoints, which all lie before {@code endEpoch}, stay however little room there is.
   */
  SavedInstances(
      Plans plans,
      NavigableMap<Long, EventOwner.LoadedEpoch> loadedEpochs,
      StoredGroups stored,
      long oldBefore,
      long endEpoch,
      long mostBytes) {
    this.plans = plans;
    this.loadedEpochs = loadedEpochs;
    this.stored = stored;
    this.oldBefore = oldBefore;
    this.endEpoch = endEpoch;
    this.mostBytes = mostBytes;
  }

  /** Writes the groups of some more epochs. Returns whether those were the last. */
  boolean writeSlice(InstanceEvaluator evaluator) {
    // A slice ends between two epochs, so that no group is written twice.
    for (int visited = 0; visited < GROUPS_A_SLICE; ) {
      long epoch = firstFrom(nextEpoch);
      if (epoch >= endEpoch) {
        return true;
      }
      nextEpoch = epoch + 1;
      EventOwner.LoadedEpoch loadedEpoch = loadedEpochs.get(epoch);
      List<TriggerInstances> groups = loadedEpoch == null ? List.of() : loadedEpoch.all();
      // Progress moves their windows on, so that they read as little of the past as they can.
      groups.stream().filter(this::belongs).forEach(evaluator::wake);
      evaluator.progress(Long.MAX_VALUE);
      groups.stream().filter(each -> each.isLive && belongs(each)).forEach(this::write);
      for (byte[] group : stored.of(epoch)) {
        lowWatermark = Math.min(lowWatermark, plans.firstReadFrom(epoch));
        writeHead(epoch);
        out.writeRaw(group, 0, group.length);
      }
      visited += groups.size() + stored.of(epoch).size();
    }
    return false;
  }

  private long firstFrom(long epoch) {
    return Math.min(
        requireNonNullElse(loadedEpochs.ceilingKey(epoch), FOREVER),
        requireNonNullElse(stored.epochs().ceiling(epoch), FOREVER));
  }

  private boolean belongs(TriggerInstances group) {
    return group.isCheckpointed
        || (group.anchor < oldBefore && out.size() < mostBytes && isWorthSaving(group));
  }

  private void write(TriggerInstances old) {
    old.isCheckpointed = true;
    lowWatermark = Math.min(lowWatermark, old.firstRead());
    writeHead(old.epoch());
    stored.write(old, out);
  }

  private void writeHead(long epoch) {
    long id = plans.rulebook().inForceAt(epoch).id();
    out.writeBool(true);
    out.writeVarint(epoch);
    out.writeBool(id != versionId);
    if (id != versionId) {
      versionId = id;
      out.writeLong(id);
    }
  }

  /** Returns the first epoch that the instances can read. */
  long finish(ByteWriter checkpoint, LateMatches late) {
    byte[] lateEvents = out.size() == 0 ? new byte[0] : late.toBytes();
    if (lateEvents.length > 0) {
      checkpoint.writeVarint(LATE);
      checkpoint.writeBytes(lateEvents);
    }
    checkpoint.writeRaw(out);
    checkpoint.writeBool(false);
    return lowWatermark;
  }

  /** Reads the groups of a checkpoint, and stores those that the pending set still has open. */
  static void load(
      ByteReader in, PendingInstances pending, Plans plans, StoredGroups stored, LateMatches late) {
    long versionId = 0;
    EntriesByEvent entries = null;
    for (int tag = in.readBelow(LATE + 1); tag != 0; tag = in.readBelow(LATE)) {
      if (tag == LATE) {
        late.inherit(in.readBytes());
        continue;
      }
      long epoch = in.readVarint();
      versionId = in.readBool() ? in.readLong() : versionId;
      if (versionId != plans.rulebook().inForceAt(epoch).id()) {
        return; // A restore has changed the rules of this epoch, and so of all that follow.
      }
      int start = in.position();
      StoredGroups.Group group = stored.read(plans.inForceAt(epoch), in);
      EpochInstances epochInstances = pending.epochInstances(epoch);
      if (epochInstances == null) {
        continue;
      }
      if (entries == null || entries.epoch() != epoch) {
        entries = new EntriesByEvent(epochInstances);
      }
      for (int entry : entries.of(group.index(), group.residuals().keySet())) {
        stored.add(epoch, entry, in.bytesSince(start));
      }
    }
  }

  /**
   * A subformula would be asked again from its start. And a group that waits for a node that is far
   * behind belongs in the journal, which cannot be trimmed until that node is back in any case.
   */
  private static boolean isWorthSaving(TriggerInstances group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (each.obligation.isParked && !each.isReleased) {
        return false;
      }
    }
    return !group.hasTravellingParts();
  }
}
