package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;

import obligo.monitor.logic.CoreFormula.Truth;

/**
 * What a literal comes to if nothing more is matched. Knowledge never undoes a truth, so the
 * literal has this truth once all its node answers have reached {@code due}, and none before one
 * has.
 *
 * @param due counted from the instance's own epoch; {@code -FOREVER} if the matches alone decide
 */
record CachedVerdict(Truth truth, long due) {
  static CachedVerdict of(CoreFormula.Count count, NodeAnswer only, long anchor) {
    long seen = only.series().seen(count.query(), anchor + count.from(), plus(anchor, count.to()));
    return seen >= count.least()
        ? new CachedVerdict(Truth.TRUE, -FOREVER)
        : new CachedVerdict(Truth.FALSE, count.to());
  }

  /** Depends on the matches and the gaps, but not on the watermarks. */
  static CachedVerdict ignoringMarks(
      CoreFormula literal, Operands operands, Knowledge knowledge, long anchor) {
    long beforeAll = anchor + Reach.of(literal).first() - 1;
    CachedVerdict cachedVerdict =
        from(
            beforeAll,
            literal,
            operands,
            new Timeline(query -> unmarked(knowledge.nodeAnswers(query))),
            anchor);
    return anchor + cachedVerdict.due == beforeAll
        ? new CachedVerdict(cachedVerdict.truth, -FOREVER)
        : cachedVerdict;
  }

  /** Finds the first epoch, from {@code earliest} on, at which the literal is decided or final. */
  static CachedVerdict from(
      long earliest, CoreFormula literal, Operands operands, Timeline timeline, long anchor) {
    Reach reach = Reach.of(literal);
    long latest =
        reach.bounded()
            ? anchor + reach.last()
            : lastHeard(operands, timeline.knowledge(), anchor) + 2 * reach.span() + 1;
    Truth truth = timeline.quietThrough(latest).truthAt(literal, anchor);
    if (truth == UNKNOWN) {
      return new CachedVerdict(UNKNOWN, reach.last());
    }
    // Nearly always it is the end of the literal's own window, so the search looks there first.
    long likely = literal instanceof CoreFormula.Until until ? plus(anchor, until.to()) : latest;
    // With no deadline it is mostly soon, so then the search begins with short strides.
    long stride = reach.bounded() ? FOREVER : 1;
    for (; earliest < latest; stride = Math.min(2 * stride + 1, FOREVER)) {
      long middle =
          earliest <= likely && likely <= latest
              ? Math.min(likely, latest - 1)
              : earliest + Math.min(stride, (latest - earliest) / 2);
      if (timeline.quietThrough(middle).proves(literal, truth, anchor)) {
        latest = middle;
      } else {
        earliest = middle + 1;
      }
    }
    return new CachedVerdict(truth, latest - anchor);
  }

  /** An epoch after which nothing is known that would make one quiet epoch differ from the next. */
  private static long lastHeard(Operands operands, Knowledge knowledge, long anchor) {
    long last = anchor;
    for (int query : operands.queries) {
      for (NodeAnswer nodeAnswer : knowledge.nodeAnswers(query)) {
        EpochSet gaps = nodeAnswer.gaps();
        last = Math.max(last, nodeAnswer.through() < FOREVER ? nodeAnswer.through() : anchor);
        if (!gaps.isEmpty()) {
          long end = gaps.end(gaps.runs() - 1);
          last = Math.max(last, end < FOREVER ? end : gaps.start(gaps.runs() - 1));
        }
        MatchSeries series = nodeAnswer.series();
        for (int i = 0; i < series.size(); i++) {
          last = Math.max(last, series.epoch(i));
        }
      }
    }
    return last;
  }

  private static NodeAnswer[] unmarked(NodeAnswer[] nodeAnswers) {
    record Unmarked(long through, EpochSet gaps, MatchSeries series) implements NodeAnswer {}
    NodeAnswer[] unmarked = new NodeAnswer[nodeAnswers.length];
    for (int i = 0; i < unmarked.length; i++) {
      unmarked[i] = new Unmarked(-1, nodeAnswers[i].gaps(), nodeAnswers[i].series());
    }
    return unmarked;
  }
}
