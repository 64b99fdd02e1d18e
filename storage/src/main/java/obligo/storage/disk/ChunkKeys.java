package obligo.storage.disk;

import java.util.BitSet;
import java.util.function.LongConsumer;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.VerdictProbe;
import org.jspecify.annotations.Nullable;

/** Gives the {@linkplain VerdictProbe keys} of a chunk's unmet verdicts, with few repeats. */
final class ChunkKeys implements VerdictSink {
  private static final int REMEMBERED = 1 << 12;

  private final LongConsumer out;
  private final long[] recent = new long[REMEMBERED];
  private final BitSet isUsed = new BitSet(REMEMBERED);

  ChunkKeys(LongConsumer out) {
    this.out = out;
  }

  @Override
  public void accept(
      int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
    give(VerdictProbe.keyOfRule(rule));
    give(VerdictProbe.keyOfInstance(node, epoch, index));
    Event trigger = evidence == null ? null : evidence.trigger();
    if (trigger != null) {
      for (long word : trigger.words()) {
        give(VerdictProbe.keyOfWord(word));
      }
      for (String text : trigger.texts()) {
        give(VerdictProbe.keyOfText(text));
      }
    }
  }

  private void give(long key) {
    int slot = Math.floorMod(key, REMEMBERED);
    if (recent[slot] != key || !isUsed.get(slot)) {
      recent[slot] = key;
      isUsed.set(slot);
      out.accept(key);
    }
  }
}
