package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.CoreFormula.Truth.FALSE;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;

import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link Progression}: it judges {@link FlatCode}, and allocates nothing. It never
 * rewrites a formula, so an open one is judged whole each time, and all its queries stay awaited.
 * Here {@code UNKNOWN} means "not yet", and null means that it declines. It does so if it meets a
 * gap, and once a window has to move on.
 */
final class FlatEvaluator {
  private final long stride;
  private final Awaited awaited;
  private final EpochBitmaps bitmaps = new EpochBitmaps();
  private long work;

  FlatEvaluator(long stride, Awaited awaited) {
    this.stride = stride;
    this.awaited = awaited;
  }

  long work() {
    return work + bitmaps.work();
  }

  @Nullable Truth judge(int[] code, Knowledge knowledge, long anchor) {
    int awaitedBefore = awaited.size();
    Truth truth = judge(code, 0, knowledge, anchor);
    if (truth != UNKNOWN) {
      awaited.forgetFrom(awaitedBefore);
    }
    return truth;
  }

  private @Nullable Truth judge(int[] code, int at, Knowledge knowledge, long anchor) {
    work += Progression.WORK_A_LITERAL;
    return switch (code[at]) {
      case FlatCode.AND -> judgeAll(code, at, FALSE, knowledge, anchor);
      case FlatCode.OR -> judgeAll(code, at, TRUE, knowledge, anchor);
      case FlatCode.NOT -> {
        Truth truth = judge(code, at + 1, knowledge, anchor);
        yield truth == null ? null : truth.opposite();
      }
      case FlatCode.COUNT -> judgeCount(code, at, knowledge, anchor);
      case FlatCode.UNTIL, FlatCode.SINCE -> judgeNested(code, at, knowledge, anchor);
      default -> judgeNodes(code, at, knowledge, anchor);
    };
  }

  private @Nullable Truth judgeAll(
      int[] code, int start, Truth decisive, Knowledge knowledge, long anchor) {
    int awaitedBefore = awaited.size();
    Truth all = decisive.opposite();
    for (int at = start + 2; at < code[start + FlatCode.END]; at = endOf(code, at)) {
      Truth truth = judge(code, at, knowledge, anchor);
      if (truth == null || (truth == decisive && start == 0)) {
        return truth;
      }
      all = truth == decisive || (truth == UNKNOWN && all != decisive) ? truth : all;
    }
    for (int i = awaitedBefore; all == decisive && i < awaited.size(); i++) {
      awaited.set(i, Awaited.KEPT);
    }
    return all;
  }

  private @Nullable Truth judgeCount(int[] code, int at, Knowledge knowledge, long anchor) {
    int query = code[at + FlatCode.QUERY];
    long first = Math.max(0, anchor + code[at + FlatCode.FROM]);
    long last = plus(anchor, FlatCode.last(code[at + FlatCode.TO]));
    long seen = 0;
    long through = FOREVER;
    for (NodeAnswer answer : knowledge.nodeAnswers(query)) {
      if (answer.gaps().meets(first, last)) {
        return null;
      }
      work += 1 + answer.series().size() / 4;
      seen += answer.series().seen(query, first, last);
      through = Math.min(through, answer.through());
    }
    Truth truth = seen >= code[at + FlatCode.LEAST] ? TRUE : through >= last ? FALSE : UNKNOWN;
    awaited.add(query, truth == UNKNOWN ? last : Awaited.KEPT);
    return truth == UNKNOWN && through >= first + stride ? null : truth;
  }

  private @Nullable Truth judgeNodes(int[] code, int at, Knowledge knowledge, long anchor) {
    Truth truth = bitmaps.truthOfNodes(code, at, knowledge, anchor);
    awaited.add(
        code[at + FlatCode.QUERY],
        truth == UNKNOWN ? anchor + code[at + FlatCode.TO] : Awaited.KEPT);
    return truth;
  }

  private @Nullable Truth judgeNested(int[] code, int at, Knowledge knowledge, long anchor) {
    if (!bitmaps.load(code, at, knowledge, anchor)) {
      return null;
    }
    Truth truth = bitmaps.truth();
    if (truth == UNKNOWN && bitmaps.epochsOver() > stride) {
      return null;
    }
    long due = truth == UNKNOWN ? bitmaps.due() : Awaited.KEPT;
    for (int i = 0; i < code[at + FlatCode.ATOMS]; i++) {
      awaited.add(code[FlatCode.atomOf(at, i) + FlatCode.QUERY], due);
    }
    return truth;
  }

  private static int endOf(int[] code, int start) {
    int at = code[start] == FlatCode.NOT ? start + 1 : start;
    return code[at] >= FlatCode.COUNT ? at + FlatCode.ATOM_LENGTH : code[at + FlatCode.END];
  }
}
