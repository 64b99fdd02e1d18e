package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.Plans;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * The residuals of old instances, as a checkpoint holds them, so that a deadline of days does not
 * hold on to days of journal. A residual is as good at one time as at another, so they are written
 * a slice at a time, and the monitor goes on in between.
 *
 * <pre>
 * instances = (true epoch version index event count (false | true residual)...)... false
 * version   = false | true id        the id of its version of the rules, unless the last had it too
 * </pre>
 */
final class SavedInstances {
  /** Takes the saved instances of one triggering event, with their residuals by slot. */
  interface Loader {
    void accept(
        EpochInstances epochInstances, int entry, Event trigger, @Nullable CoreFormula[] residuals);
  }

  /** Some milliseconds' worth. */
  private static final int GROUPS_A_SLICE = 4_000;

  private final BatchBytes events;
  private final long oldBefore;
  private final long endEpoch;
  private final ByteWriter out = new ByteWriter();
  private long room;
  private long nextEpoch;
  private long versionId;
  private long lowWatermark = FOREVER;

  /**
   * Takes on the groups before {@code oldBefore}. Those of earlier checkpoints, which all lie
   * before {@code endEpoch}, stay however little room there is.
   */
  SavedInstances(BatchBytes events, long oldBefore, long endEpoch, long room) {
    this.endEpoch = endEpoch;
    this.events = events;
    this.oldBefore = oldBefore;
    this.room = room;
  }

  boolean isWhole() {
    return nextEpoch == FOREVER;
  }

  /** The groups to write next: those that it had before, and those that are worth taking on. */
  List<TriggerInstances> nextSlice(NavigableMap<Long, EventOwner.LoadedEpoch> loadedEpochs) {
    List<TriggerInstances> slice = new ArrayList<>();
    int visited = 0;
    long from = nextEpoch;
    nextEpoch = FOREVER;
    for (EventOwner.LoadedEpoch loadedEpoch :
        loadedEpochs.subMap(Math.min(from, endEpoch), true, endEpoch, false).values()) {
      // A slice ends between two epochs, so that no group is written twice.
      if (visited >= GROUPS_A_SLICE) {
        nextEpoch = loadedEpoch.epochInstances.epoch();
        break;
      }
      for (TriggerInstances each : loadedEpoch.all()) {
        visited++;
        each.isCheckpointed |= each.anchor < oldBefore && room > 0 && isWorthSaving(each);
        if (each.isCheckpointed) {
          room--;
          slice.add(each);
        }
      }
    }
    return slice;
  }

  void write(TriggerInstances old) {
    lowWatermark = Math.min(lowWatermark, old.firstRead());
    out.writeBool(true);
    out.writeVarint(old.anchor);
    out.writeBool(old.plan.version().id() != versionId);
    if (old.plan.version().id() != versionId) {
      versionId = old.plan.version().id();
      out.writeLong(versionId);
    }
    out.writeVarint(old.loadedEpoch.epochInstances.index(old.entry));
    events.writeEvent(old.trigger, out);
    out.writeVarint(old.rules.length);
    for (int slot = 0; slot < old.rules.length; slot++) {
      out.writeBool(old.rules[slot] != null);
      if (old.rules[slot] != null) {
        Residuals.save(old.residual(slot), old.plan, out);
      }
    }
  }

  /** Returns the first epoch that the instances can read. */
  long finish(ByteWriter checkpoint) {
    checkpoint.writeRaw(out);
    checkpoint.writeBool(false);
    return lowWatermark;
  }

  /** Reads the groups of a checkpoint, and gives those that the pending set still has open. */
  static void load(
      ByteReader in, PendingInstances pending, Plans plans, BatchBytes events, Loader loader) {
    long versionId = 0;
    while (in.readBool()) {
      long epoch = in.readVarint();
      versionId = in.readBool() ? in.readLong() : versionId;
      if (versionId != plans.rulebook().inForceAt(epoch).id()) {
        return; // A restore has changed the rules of this epoch, and so of all that follow.
      }
      int index = in.readInt();
      Event trigger = events.readEvent(in);
      @Nullable CoreFormula[] residuals = new CoreFormula[in.readCount()];
      for (int slot = 0; slot < residuals.length; slot++) {
        residuals[slot] = in.readBool() ? Residuals.load(plans.inForceAt(epoch), in) : null;
      }
      EpochInstances epochInstances = pending.epochInstances(epoch);
      int entry = epochInstances == null ? -1 : entryOf(epochInstances, index);
      if (epochInstances != null && entry >= 0 && epochInstances.isOpen(entry)) {
        loader.accept(epochInstances, entry, trigger, residuals);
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

  private static int entryOf(EpochInstances epochInstances, int index) {
    int low = 0;
    int high = epochInstances.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (epochInstances.index(middle) < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return epochInstances.index(low) == index ? low : -1;
  }
}
