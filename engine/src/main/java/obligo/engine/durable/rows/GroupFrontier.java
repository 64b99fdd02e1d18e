package obligo.engine.durable.rows;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import obligo.logic.Facts;
import obligo.logic.LateNodes;
import obligo.logic.NodeGaps;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import org.jspecify.annotations.Nullable;

/**
 * All that some rows know of a group at one moment, besides their matches: how far each member has
 * come, and its gaps and its close. It is worked out once, so that a row's judgement does not go
 * through the members. It leaves nothing out. It is an error to use it after further answers.
 */
public final class GroupFrontier {
  private final Frontier through;
  private final LateNodes late;
  private final LongFunction<List<Gap>> gapsFrom;
  private @Nullable NodeGaps gaps;
  private int work;

  /** The gaps have been read from this epoch on. */
  private long firstRead;

  /** That of the first row which asked for them. */
  private long firstWanted;

  /** The function gives every gap that reaches an epoch, or a later one. */
  public GroupFrontier(int[] members, Frontier through, LongFunction<List<Gap>> gapsFrom) {
    this.through = through;
    this.gapsFrom = gapsFrom;
    work = members.length;
    late =
        through.least() == through.most()
            ? LateNodes.NONE
            : LateNodes.of(
                Arrays.stream(members)
                    .filter(node -> through.at(node) < through.most())
                    .mapToObj(node -> new LateNodes.Late(node, through.at(node))));
  }

  /** What a frontier covers of some gaps. */
  public static List<Gap> covered(List<Gap> gaps, Frontier through) {
    return gaps.stream()
        .filter(gap -> gap.from() <= through.at(gap.node()))
        .map(gap -> new Gap(gap.node(), gap.from(), Math.min(gap.to(), through.at(gap.node()))))
        .toList();
  }

  public Frontier through() {
    return through;
  }

  /** The members and gaps that it has gone through since the last call. */
  public int takeWork() {
    int done = work;
    work = 0;
    return done;
  }

  /** Tells a slot how far each member has answered, up to the last epoch that it has asked. */
  public void copyEpochsTo(Facts facts, int slot, long to) {
    facts.heard(slot, Math.min(to, through.most()), late);
  }

  public void copyGapsTo(Facts facts, int slot, long from, long to) {
    if (gaps == null || from < firstRead) {
      // Each reading at least doubles the span, so rows in any order cost few of them.
      firstWanted = gaps == null ? from : firstWanted;
      firstRead = from - (firstWanted - from);
      var all = new NodeGaps.Builder();
      for (Gap gap : gapsFrom.apply(firstRead)) {
        all.add(gap.node(), gap.from(), gap.to());
        work++;
      }
      gaps = all.build();
    }
    facts.gaps(slot, gaps, from, to);
  }
}
