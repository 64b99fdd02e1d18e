package obligo.verdicts.pending;

import java.util.List;
import java.util.function.ObjLongConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteRope;
import obligo.model.Epochs;

/**
 * A whole pending set as bytes, for a new monitor or a snapshot of the log. Equal sets give equal
 * bytes, so a transfer that one leader began can be finished by the next.
 *
 * <pre>
 * snapshot = next rest-from started {@link PostponedEpochs postponed} count (key length {@link CompactedEpoch epoch} [repeats])...
 * </pre>
 *
 * A hub's {@link EpochRuns runs} come first. Only they have {@code repeats}: how many epochs follow
 * the first.
 */
public final class PendingSnapshot {
  private PendingSnapshot() {}

  /** The set must have no unreported changes. The epochs that are compacted are not copied. */
  public static ByteRope of(PendingInstances pending) {
    pending.gatherRuns(); // A record that was refused may have taken epochs out of them.
    var rope = new ByteRope();
    rope.write(
        out -> {
          out.writeVarint(pending.next());
          out.writeVarint(pending.restFrom());
          out.writeVarint(pending.started());
          pending.postponed().write(out);
          out.writeVarint(
              pending.packed().epochs() + pending.runs().size() + pending.unpacked().size());
        });
    for (EpochRuns.Run run : pending.runs()) {
      rope.write(out -> out.writeVarint(run.first() + pending.started()));
      rope.addWithLength(run.each().bytes());
      rope.write(out -> out.writeVarint(run.end() - run.first() - 1));
    }
    ObjLongConsumer<byte[]> add =
        (bytes, key) ->
            rope.write(out -> out.writeVarint(key + pending.started())).addWithLength(bytes);
    long from = 0;
    for (EpochInstances epochInstances : pending.unpacked()) {
      pending.packed().forEach(from, epochInstances.key(), add);
      add.accept(epochInstances.asCompacted().bytes(), epochInstances.key());
      from = epochInstances.key();
    }
    pending.packed().forEach(from, Epochs.FOREVER, add);
    return rope;
  }

  /** Reads a snapshot into a pending set that is still empty. */
  public static void read(ByteReader in, PendingInstances pending) {
    long next = in.readAtMost(Epochs.FOREVER);
    int restFrom = (int) in.readAtMost(next == 0 ? 0 : Integer.MAX_VALUE);
    int started = (int) in.readAtMost(pending.rulebook().version());
    pending.postponed().read(in, next);
    pending.adopt(next, restFrom, started, List.of());
    long endOfRuns = 0;
    long last = Long.MIN_VALUE;
    PackedEpochs.Loader packed = pending.packed().new Loader();
    for (int left = in.readCount(); left > 0; left--) {
      long key = in.readAtMost(next + started - 1) - started;
      long epoch = pending.epochOf(key);
      int ruleCount = pending.triggersAt(epoch).version().ruleSet().rules().size();
      CompactedEpoch compacted = CompactedEpoch.read(in, ruleCount);
      if (pending.belongsInARun(key)) {
        long end = key + 1 + in.readAtMost(pending.endOfVersionAt(key) - key - 1);
        if (key < endOfRuns || !pending.belongsInARun(end - 1)) {
          throw in.bad("a run of epochs overlaps another, or is too recent");
        }
        pending.addRun(new EpochRuns.Run(key, end, compacted));
        endOfRuns = end;
        continue;
      }
      if (key <= last) {
        throw in.bad("the pending epochs are out of order");
      }
      last = key;
      if (!pending.isHub() && key >= 0 && PackedEpochs.suits(compacted)) {
        packed.add(key, compacted);
      } else {
        pending.file(new EpochInstances(key, epoch, compacted));
      }
    }
    packed.endPage();
  }
}
