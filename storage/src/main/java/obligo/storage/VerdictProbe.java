package obligo.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Set;
import obligo.model.Verdict;

/**
 * What a reader wants of a partition, in the terms that its index knows.
 *
 * @param alternatives if there are any, a verdict must have all the keys of one of them. Only
 *     broken and undecided verdicts have keys: those of their rule, of their instance, and of each
 *     word and text of their trigger
 */
public record VerdictProbe(
    Set<Verdict> kinds, long fromEpoch, long throughEpoch, List<List<Long>> alternatives) {
  public static final Set<Verdict> UNMET = Set.of(Verdict.BROKEN, Verdict.UNDECIDED);

  public VerdictProbe {
    if (kinds.contains(Verdict.MET) && !alternatives.isEmpty()) {
      throw new IllegalArgumentException("met verdicts have no keys");
    }
  }

  public VerdictProbe(Set<Verdict> kinds, long fromEpoch, long throughEpoch) {
    this(kinds, fromEpoch, throughEpoch, List.of());
  }

  /** Whether it wants verdicts of that epoch and kind, whatever their keys. */
  public boolean covers(long epoch, Verdict kind) {
    return epoch >= fromEpoch && epoch <= throughEpoch && kinds.contains(kind);
  }

  public static long keyOfRule(int rule) {
    return mix(1, rule);
  }

  public static long keyOfInstance(int node, long epoch, int index) {
    return mix(mix(mix(2, node), epoch), index);
  }

  public static long keyOfWord(long word) {
    return mix(3, word);
  }

  public static long keyOfText(String text) {
    long key = 4;
    for (int at = 0; at < text.length(); at++) {
      key = mix(key, text.charAt(at));
    }
    return key;
  }

  private static long mix(long key, long more) {
    return HashCommon.murmurHash3(HashCommon.mix(key) + more);
  }
}
