package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Plans;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * The last residuals of long-open instances that have been decided. A restore of the log can open
 * them again, and by then the journals may have dropped their events. So checkpoints keep them for
 * as long as journals keep the epochs that decided them.
 *
 * <pre>
 * decided = count (end length instance...)...         one part for each checkpoint, oldest first
 * instance = epoch id length {@link StoredGroups group}        the id is that of its version
 * </pre>
 */
final class DecidedInstances {
  /** Instances that were decided before the journal had the epoch {@code end}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(long end, byte[] instances) {}

  private final SavedEpochs journal;
  private final Plans plans;
  private final StoredGroups stored;
  private final long mostBytes;
  private final Deque<Part> parts = new ArrayDeque<>();
  private ByteWriter recent = new ByteWriter();
  private long bytesOfParts;

  /** Beyond {@code mostBytes} the oldest are dropped, since the newest copy is the likeliest. */
  DecidedInstances(SavedEpochs journal, Plans plans, StoredGroups stored, long mostBytes) {
    this.journal = journal;
    this.plans = plans;
    this.stored = stored;
    this.mostBytes = mostBytes;
  }

  long bytes() {
    return bytesOfParts + recent.size();
  }

  /** Takes an instance that is about to be decided. */
  void add(TriggerInstances group, int slot) {
    if (group.isCheckpointed && wants(group.anchor)) {
      var residual = Map.of(group.ruleNumber(slot), group.residual(slot));
      var instance = new StoredGroups.Group(group.index(), group.trigger, residual);
      add(group.anchor, stored.bytesOf(instance, group.plan));
    }
  }

  /** Takes a group of which some instances have been decided. */
  void add(long epoch, byte[] group) {
    if (wants(epoch)) {
      recent.writeVarint(epoch);
      recent.writeLong(plans.rulebook().inForceAt(epoch).id());
      recent.writeBytes(group);
      dropWhatIsNotWanted();
    }
  }

  void save(ByteWriter out) {
    if (recent.size() > 0) {
      append(new Part(journal.next(), recent.toByteArray()));
      recent = new ByteWriter();
    }
    dropWhatIsNotWanted();
    out.writeVarint(parts.size());
    for (Part part : parts) {
      out.writeVarint(part.end);
      out.writeBytes(part.instances);
    }
  }

  void load(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      append(new Part(in.readVarint(), in.readBytes()));
    }
  }

  /** Stores those that the pending set has open, beside the residuals that their groups have. */
  void reopen(PendingInstances pending) {
    Map<Long, EntriesByEvent> entries = new HashMap<>();
    for (Part part : parts.reversed()) {
      for (var in = new ByteReader(part.instances); in.hasMore(); ) {
        long epoch = in.readVarint();
        long versionId = in.readLong();
        byte[] bytes = in.readBytes();
        EpochInstances open = pending.epochInstances(epoch);
        if (open != null && versionId == plans.rulebook().inForceAt(epoch).id()) {
          StoredGroups.Group group = stored.read(plans.inForceAt(epoch), new ByteReader(bytes));
          EntriesByEvent ofEpoch = entries.computeIfAbsent(epoch, _ -> new EntriesByEvent(open));
          for (int entry : ofEpoch.of(group.index(), group.residuals().keySet())) {
            stored.complete(epoch, entry, group, plans.inForceAt(epoch));
          }
        }
      }
    }
  }

  /**
   * The first epoch that an open instance reads which is too brief to be kept here. A restore would
   * begin it again from its rule. A full disk cannot keep epochs for that.
   */
  long firstReadByBrief(PendingInstances pending) {
    if (journal.retention() == 0 || journal.isShortOfRoom()) {
      return FOREVER;
    }
    for (EpochInstances open : pending.pendingEpochs()) {
      if (isBrief(open.epoch())) {
        return plans.firstReadFrom(open.epoch());
      }
    }
    return FOREVER;
  }

  /** A closed node's epochs stand still, so its instances would be brief for ever. */
  private boolean isBrief(long epoch) {
    return !journal.closed() && journal.next() - epoch <= SavedEpochs.retentionMarginOf(journal);
  }

  /** Journals keep the events of the younger ones. */
  private boolean wants(long epoch) {
    return journal.retention() > 0 && !isBrief(epoch) && recent.size() < mostBytes;
  }

  /** A journal that has caught up keeps more than its retention. */
  private boolean isBeyondAnyCopy(Part part) {
    return journal.next() - part.end > journal.retention() && part.end < journal.released();
  }

  private void append(Part part) {
    parts.add(part);
    bytesOfParts += part.instances.length;
  }

  private void dropWhatIsNotWanted() {
    while (!parts.isEmpty() && (bytes() > mostBytes || isBeyondAnyCopy(parts.element()))) {
      bytesOfParts -= parts.remove().instances.length;
    }
  }
}
