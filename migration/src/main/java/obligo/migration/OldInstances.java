package obligo.migration;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.Format;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * The instances in a node's checkpoint of the old core. Journals may have dropped their triggers,
 * and all that their residuals no longer read. The pending set says which of them are still open.
 *
 * <pre>
 * instances = [2 late] (true epoch version index trigger count (rule residual)...)... false
 * late      = the late events of other nodes, with their length
 * version   = false | true id        the id of its version of the rules, unless the last had it too
 * index     = the trigger's, plus its delay &lt;&lt; 32
 * </pre>
 */
public final class OldInstances {
  private static final int LATE = 2;

  private record Position(long epoch, int index) {}

  private record Group(
      Event trigger, int delay, int version, Map<Integer, OldFormula> residualsByRule) {}

  private record Remainder(int version, int rule, OldFormula residual) {}

  private final OldResiduals residuals;
  private final Map<Position, Group> groups = new HashMap<>();
  private final Map<Remainder, RulePlan> plans = new HashMap<>();
  private long end;
  private byte[] lateEvents = {};

  /** With no instances. */
  public OldInstances(Rulebook rulebook) {
    residuals = new OldResiduals(rulebook);
  }

  /**
   * There are none if neither checkpoint is the old core's.
   *
   * @param ofJournal the journal's checkpoint, if it has replicas. Otherwise the log has them
   */
  public static OldInstances read(
      Optional<byte[]> ofLog, Optional<byte[]> ofJournal, Rulebook rulebook) {
    var instances = new OldInstances(rulebook);
    open(ofLog)
        .or(() -> open(ofJournal).map(in -> skipToInstances(in, rulebook)))
        .ifPresent(in -> instances.readGroups(in, rulebook));
    return instances;
  }

  /** The epoch after that of the last one, or 0. */
  public long end() {
    return end;
  }

  /** Those of other nodes, which their residuals may have counted. */
  public byte[] lateEvents() {
    return lateEvents;
  }

  /** The event at this position, if it triggered any of them. */
  public @Nullable Event trigger(long epoch, int index) {
    Group group = groupAt(epoch, index);
    return group == null ? null : group.trigger;
  }

  /** By how many epochs that event came late, or 0. */
  public int delay(long epoch, int index) {
    Group group = groupAt(epoch, index);
    return group == null ? 0 : group.delay;
  }

  /** If an instance is one of these, a plan of its rule that proves only what is left of it. */
  public Optional<RulePlan> remainderOf(long epoch, int index, RulePlan rule) {
    Group group = groupAt(epoch, index);
    OldFormula residual = group == null ? null : group.residualsByRule.get(rule.number());
    if (group == null || residual == null) {
      return Optional.empty();
    }
    return Optional.of(
        plans.computeIfAbsent(
            new Remainder(group.version, rule.number(), residual),
            _ -> rule.proving(residuals.translate(residual, group.version, rule))));
  }

  /** Frees their memory, once each is decided or in the store. */
  public void forget() {
    groups.clear();
    plans.clear();
    lateEvents = new byte[0];
  }

  private @Nullable Group groupAt(long epoch, int index) {
    return epoch < end ? groups.get(new Position(epoch, index)) : null;
  }

  private static Optional<ByteReader> open(Optional<byte[]> checkpoint) {
    return checkpoint.filter(Format.CHECKPOINT::isFormatOf).map(Format.CHECKPOINT::open);
  }

  /** After the states come two lists that only the old core's restores of the log read. */
  private static ByteReader skipToInstances(ByteReader in, Rulebook rulebook) {
    var _ = OldStates.read(in, rulebook.version(1).ruleSet().states().size());
    for (int left = in.readCount(); left > 0; left--) {
      var _ = in.readVarint();
      var _ = in.readVarint();
    }
    for (int left = in.readCount(); left > 0; left--) {
      var _ = in.readVarint();
      var _ = in.readBytes();
    }
    return in;
  }

  private void readGroups(ByteReader in, Rulebook rulebook) {
    BatchBytes events = BatchBytes.stored(rulebook.firstSchema());
    Map<OldFormula, OldFormula> shared = new HashMap<>();
    long versionId = 0;
    for (int tag = in.readBelow(LATE + 1); tag != 0; tag = in.readBelow(LATE)) {
      if (tag == LATE) {
        lateEvents = in.readBytes();
        continue;
      }
      long epoch = in.readVarint();
      versionId = in.readBool() ? in.readLong() : versionId;
      Rulebook.Version version = rulebook.inForceAt(epoch);
      if (versionId != version.id()) {
        return; // A restore has changed the rules of this epoch, and so of all that follow.
      }
      end = Math.max(end, epoch + 1);
      long place = in.readVarint();
      int delay = (int) (place >> Integer.SIZE);
      var position = new Position(epoch, (int) place);
      Event trigger = events.readEvent(in);
      Group group =
          groups.computeIfAbsent(
              position, _ -> new Group(trigger, delay, version.number(), new HashMap<>()));
      for (int left = in.readCount(); left > 0; left--) {
        int rule = in.readInt();
        OldFormula residual = residuals.numberingOf(version.number()).read(in);
        group.residualsByRule.put(rule, shared.computeIfAbsent(residual, _ -> residual));
      }
    }
    in.expectEnd();
  }
}
