package obligo.verdicts.pending;

import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.model.Epochs;

/**
 * A whole pending set as bytes, for a new monitor or a snapshot of the log. Equal sets give equal
 * bytes, so a transfer that one leader began can be finished by the next.
 *
 * <pre>
 * snapshot = next rest-from started {@link PostponedEpochs postponed} count (key length {@link CompactedEpoch epoch})...
 * </pre>
 */
public final class PendingSnapshot {
  private PendingSnapshot() {}

  /** The epochs that are compacted are not copied. */
  public static ByteRope of(PendingInstances pending) {
    var rope = new ByteRope();
    rope.write(
        out -> {
          out.writeVarint(pending.next());
          out.writeVarint(pending.restFrom());
          out.writeVarint(pending.started());
          pending.postponed().write(out);
          out.writeVarint(pending.pendingEpochs().size());
        });
    for (EpochInstances epochInstances : pending.pendingEpochs()) {
      rope.write(out -> out.writeVarint(epochInstances.key() + pending.started()));
      rope.addWithLength(epochInstances.asCompacted().bytes());
    }
    return rope;
  }

  /** Reads a snapshot into a pending set that is still empty. */
  public static void read(ByteReader in, PendingInstances pending) {
    long next = in.readAtMost(Epochs.FOREVER);
    int restFrom = (int) in.readAtMost(next == 0 ? 0 : Integer.MAX_VALUE);
    int started = (int) in.readAtMost(pending.rulebook().version());
    pending.postponed().read(in, next);
    List<EpochInstances> pendingEpochs = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      long key = in.readAtMost(next + started - 1) - started;
      long epoch = pending.epochOf(key);
      int ruleCount = pending.triggersAt(epoch).version().ruleSet().rules().size();
      pendingEpochs.add(new EpochInstances(key, epoch, CompactedEpoch.read(in, ruleCount)));
    }
    pending.adopt(next, restFrom, started, pendingEpochs);
  }
}
