package obligo.language;

import java.util.Map;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;

/**
 * How far the ledgers were when a change of the rules was made. It is logged with the change, but
 * is no part of what the operator asked for.
 *
 * @param present the first epoch that no ledger or source had begun. It is {@code FOREVER} if the
 *     change adds no state, or those are to begin with its version, which then starts no earlier
 * @param sparedFrom for each node that was far behind, the first epoch whose instances the change
 *     does not abandon
 * @param overrules whether it abandons rules and was logged before format level 6. The log then
 *     made undecided what owners had decided before they heard of it, and a replay must do the same
 */
public record Circumstances(long present, Map<Integer, Long> sparedFrom, boolean overrules) {
  public static final Circumstances NONE = new Circumstances(Epochs.FOREVER, Map.of());

  public Circumstances(long present, Map<Integer, Long> sparedFrom) {
    this(present, sparedFrom, false);
  }

  boolean spares(int owner, long epoch) {
    return epoch >= sparedFrom.getOrDefault(owner, Long.MAX_VALUE);
  }

  void write(ByteWriter out) {
    out.writeVarint(present);
    out.writeVarint(sparedFrom.size());
    new TreeMap<>(sparedFrom)
        .forEach(
            (node, epoch) -> {
              out.writeVarint(node);
              out.writeVarint(epoch);
            });
  }

  /** Reads the end of a revision, which may leave out the nodes, or everything. */
  static Circumstances read(ByteReader in, boolean abandons) {
    long present = in.hasMore() ? in.readAtMost(Epochs.FOREVER) : Epochs.FOREVER;
    if (!in.hasMore()) {
      return new Circumstances(present, Map.of(), abandons);
    }
    Map<Integer, Long> sparedFrom = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      sparedFrom.put(in.readInt(), in.readAtMost(Epochs.FOREVER));
    }
    return new Circumstances(present, Map.copyOf(sparedFrom));
  }
}
