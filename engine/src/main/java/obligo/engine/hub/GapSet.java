package obligo.engine.hub;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import obligo.protocol.Gap;

/** The gaps of several nodes. Those of one node that touch are joined. */
final class GapSet {
  private static final Comparator<Gap> ORDER =
      Comparator.comparingInt(Gap::node).thenComparingLong(Gap::to);

  private final NavigableSet<Gap> gaps = new TreeSet<>(ORDER);

  /** Adds a gap, and gives the parts of it that are new. */
  void add(Gap gap, Consumer<Gap> fresh) {
    int node = gap.node();
    long from = gap.from();
    long to = gap.to();
    long unseen = gap.from();
    for (var later = gaps.tailSet(new Gap(node, 0, from - 1), true).iterator(); later.hasNext(); ) {
      Gap known = later.next();
      if (known.node() != node || known.from() > gap.to() + 1) {
        break;
      }
      if (known.from() > unseen) {
        fresh.accept(new Gap(node, unseen, known.from() - 1));
      }
      unseen = known.to() + 1;
      from = Math.min(from, known.from());
      to = Math.max(to, known.to());
      later.remove();
    }
    if (unseen <= gap.to()) {
      fresh.accept(new Gap(node, unseen, gap.to()));
    }
    gaps.add(new Gap(node, from, to));
  }

  void forEach(Consumer<Gap> visitor) {
    if (!gaps.isEmpty()) {
      gaps.forEach(visitor);
    }
  }

  void forgetBefore(long epoch) {
    gaps.removeIf(gap -> gap.to() < epoch);
  }
}
