package obligo.engine.durable.rows;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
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
  private final Supplier<List<NodeGaps>> allGaps;
  private @Nullable List<NodeGaps> gaps;
  private int work;

  /** The supplier gives every gap that the frontier covers, once a row needs them. */
  public GroupFrontier(int[] members, Frontier through, Supplier<List<NodeGaps>> allGaps) {
    this.through = through;
    this.allGaps = allGaps;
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

  /** The members that it has gone through since the last call. */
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
    gaps = gaps == null ? allGaps.get() : gaps;
    gaps.forEach(some -> facts.gaps(slot, some, from, to));
  }
}
