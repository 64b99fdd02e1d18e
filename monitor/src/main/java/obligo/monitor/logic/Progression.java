package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.CoreFormula.Truth.FALSE;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;
import static obligo.monitor.logic.CoreFormula.Truth.UNKNOWN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.monitor.logic.CoreFormula.Count;
import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a residual against all that is known, however many epochs that covers and in whatever
 * order the nodes have answered. It also says what the result waits for, so that nobody need look
 * at it again before then.
 */
public final class Progression {
  /**
   * For a residual with more untils than this, a look in every epoch is cheaper than cached
   * verdicts.
   */
  private static final int MOST_CACHED = 4;

  private static final int MOST_REWRITTEN = 1 << 12;

  /**
   * Unfolding nested untils can double a residual in every epoch. One that would grow beyond this
   * many literals keeps its untils whole instead. They then read further back, but a {@link
   * Timeline} judges them in time that is linear in the formula.
   */
  private static final int MOST_LITERALS = 128;

  /**
   * After so much work on one residual, the rest of its unfolding waits for a later turn. Otherwise
   * one that always grows too large would unfold its whole past in every turn, to throw it away.
   */
  private static final int MOST_UNFOLDING_WORK = 200_000;

  static final int WORK_A_LITERAL = 8;

  private final long stride;
  private final VerdictCache verdictCache = new VerdictCache();
  private final Map<VerdictCache.Situation, CoreFormula> rewritten = new HashMap<>();
  private final Awaited awaited = new Awaited();
  private final FlatEvaluator flat;
  private Knowledge knowledge = _ -> new NodeAnswer[0];
  private long anchor;
  private long work;
  private long unfoldUntilWork;
  private boolean mayUnfold = true;
  private boolean overgrown;

  /** Progresses what reads an {@link UnknownPast}, in the epochs of that. */
  private @Nullable Progression moved;

  /**
   * Knowledge stands still between two calls of {@link #begin}, and so does what follows from it.
   */
  private @Nullable Timeline timeline;

  /** Without this, each epoch of an outer until would unfold an inner one all over again. */
  private final Map<CoreFormula, CoreFormula> unfolded = new HashMap<>();

  /** Leaves no epoch in a residual that is over. */
  public Progression() {
    this(0);
  }

  /**
   * Leaves a literal as it is while it can only wait, until {@code stride} of its epochs are over.
   * So most instances go through life with the one formula that their rule has.
   */
  public Progression(long stride) {
    this.stride = stride;
    this.flat = new FlatEvaluator(stride, awaited);
  }

  /** Turns to the instances that are judged at {@code anchor}, and forgets what was awaited. */
  public void begin(Knowledge knowledge, long anchor) {
    this.knowledge = knowledge;
    begin(anchor);
  }

  /** The same with the same source of knowledge, which may now say other things. */
  public void begin(long anchor) {
    this.anchor = anchor;
    awaited.forgetFrom(0);
    if (timeline != null) {
      work += timeline.work();
      timeline = null;
      unfolded.clear();
    }
  }

  /**
   * Judges a whole formula by its {@link FlatCode}, which is several times as fast. {@code UNKNOWN}
   * means that it waits, unchanged. Null means that it must be given to {@link #progress}.
   */
  public @Nullable Truth judge(int[] code) {
    return flat.judge(code, knowledge, anchor);
  }

  /** What is left to prove. A {@link Truth} is final. */
  public CoreFormula progress(CoreFormula formula) {
    int awaitedBefore = awaited.size();
    unfoldUntilWork = work + MOST_UNFOLDING_WORK;
    CoreFormula left = step(formula);
    if (overgrown) {
      overgrown = false;
      mayUnfold = false;
      unfolded.clear();
      awaited.forgetFrom(awaitedBefore);
      left = step(formula);
      mayUnfold = true;
    }
    return left;
  }

  /** The same where the epochs before 0 are an unknown past. */
  public CoreFormula progress(CoreFormula formula, UnknownPast past) {
    if (past.isEmpty()) {
      return progress(formula);
    }
    if (moved == null) {
      moved = new Progression(stride);
    }
    long workBefore = moved.work();
    moved.begin(past.before(knowledge), anchor + past.epochs());
    CoreFormula left = moved.progress(formula);
    for (int i = 0; i < moved.awaited.size(); i++) {
      long epoch = moved.awaited.epoch(i);
      awaited.add(moved.awaited.query(i), epoch >= FOREVER ? epoch : epoch - past.epochs());
    }
    work += moved.work() - workBefore;
    return left;
  }

  /**
   * A running count of the work done. A unit is about the reading of one match, or some ten
   * nanoseconds, and the count is the same on any machine.
   */
  public long work() {
    return work + flat.work() + (timeline == null ? 0 : timeline.work());
  }

  private CoreFormula step(CoreFormula formula) {
    if (overgrown) {
      return formula;
    }
    work += WORK_A_LITERAL;
    return switch (formula) {
      case Count count -> progressCount(count);
      case CoreFormula.Or(var formulas) -> progressAll(formula, formulas, FALSE);
      case CoreFormula.And(var formulas) -> progressAll(formula, formulas, TRUE);
      case CoreFormula.Not not -> progressNot(not);
      case CoreFormula.Nodes nodes -> progressNodes(nodes);
      case CoreFormula.Future future -> progressNested(future, future.operands());
      case CoreFormula.Since since -> progressNested(since, since.operands());
      case Truth truth -> truth;
    };
  }

  /** What the residuals since {@link #begin} wait for. */
  public Awaited awaited() {
    return awaited;
  }

  @SuppressWarnings("ReferenceEquality") // Only spares building an equal formula.
  private CoreFormula progressNot(CoreFormula.Not not) {
    CoreFormula left = step(not.literal());
    return left == not.literal() ? not : Formulas.not(left);
  }

  @SuppressWarnings("ReferenceEquality") // Only spares building an equal formula.
  private CoreFormula progressAll(CoreFormula whole, List<CoreFormula> formulas, Truth neutral) {
    int awaitedBefore = awaited.size();
    Truth decisive = neutral == TRUE ? FALSE : TRUE;
    @Nullable List<CoreFormula> changed = null;
    for (int i = 0; i < formulas.size(); i++) {
      CoreFormula left = step(formulas.get(i));
      if (left == decisive) {
        // What has been unfolded may be used again, and then still waits for what it did.
        awaited.forgetFrom(unfolded.isEmpty() ? awaitedBefore : awaited.size());
        return decisive;
      }
      if (changed == null && left != formulas.get(i)) {
        changed = new ArrayList<>(formulas);
      }
      if (changed != null) {
        changed.set(i, left);
      }
    }
    return changed == null || overgrown
        ? whole
        : weighed(Formulas.join(changed, neutral), Formulas.size(whole));
  }

  /** Counts the work of having simplified a formula, and notes whether it has grown too large. */
  private CoreFormula weighed(CoreFormula formula, int sizeBefore) {
    int size = Formulas.size(formula);
    work += (long) size * size;
    overgrown |= mayUnfold && size > Math.max(MOST_LITERALS, sizeBefore);
    return formula;
  }

  private CoreFormula progressCount(Count count) {
    long first = Math.max(0, anchor + count.from());
    long last = plus(anchor, count.to());
    if (last < 0) {
      return FALSE;
    }
    NodeAnswer[] nodeAnswers = knowledge.nodeAnswers(count.query());
    if (seen(nodeAnswers, count.query(), first, last) >= count.least()) {
      return TRUE;
    }
    long through = Math.min(last, through(nodeAnswers));
    CoreFormula rest = FALSE;
    if (through < last) {
      awaited.add(count.query(), last);
      if (through < first + stride) {
        return count;
      }
      long missing = count.least() - seen(nodeAnswers, count.query(), first, through);
      rest = new Count(count.query(), through + 1 - anchor, count.to(), missing);
    }
    for (NodeAnswer nodeAnswer : nodeAnswers) {
      if (nodeAnswer.gaps().meets(first, through)) {
        return Formulas.or(UNKNOWN, rest);
      }
    }
    return rest;
  }

  private CoreFormula progressNodes(CoreFormula.Nodes nodes) {
    Truth truth = timeline().truthAt(nodes, anchor);
    if (truth != UNKNOWN || through(knowledge.nodeAnswers(nodes.query())) >= anchor + nodes.at()) {
      return truth;
    }
    awaited.add(nodes.query(), anchor + nodes.at());
    return nodes;
  }

  private CoreFormula progressNested(CoreFormula.TemporalLiteral literal, Operands operands) {
    long through = FOREVER;
    long furthest = -1;
    for (int query : operands.queries) {
      long watermark = through(knowledge.nodeAnswers(query));
      through = Math.min(through, watermark);
      furthest = Math.max(furthest, watermark);
    }
    CachedVerdict cachedVerdict = verdictCache.of(literal, operands, knowledge, anchor);
    if (cachedVerdict != null) {
      long due = plus(cachedVerdict.due(), anchor);
      if (through >= due) {
        return cachedVerdict.truth();
      }
      if (furthest < due && through < anchor + Reach.first(literal) + stride) {
        awaitAll(operands, due);
        return literal;
      }
      if (furthest == through) {
        return rewriteOnce(literal, operands, through, due);
      }
    }
    return rewrite(literal, operands, through);
  }

  /** A checkpoint moves the windows of all old instances on, and those of one epoch are alike. */
  private CoreFormula rewriteOnce(
      CoreFormula.TemporalLiteral literal, Operands operands, long through, long due) {
    VerdictCache.Situation situation = verdictCache.situation(literal, through - anchor);
    CoreFormula left = mayUnfold ? rewritten.get(situation) : null;
    if (left != null) {
      awaitAll(operands, due);
      return left;
    }
    left = rewrite(literal, operands, through);
    if (rewritten.size() == MOST_REWRITTEN) {
      rewritten.clear();
    }
    if (mayUnfold && !overgrown) {
      rewritten.put(situation, left);
    }
    return left;
  }

  private CoreFormula rewrite(
      CoreFormula.TemporalLiteral literal, Operands operands, long through) {
    Truth truth = timeline().truthAt(literal, anchor);
    if (truth != UNKNOWN || through >= plus(anchor, Reach.of(literal).last())) {
      return truth;
    }
    if (!mayUnfold) {
      awaitAll(operands, through + 1);
      return literal;
    }
    return literal instanceof CoreFormula.Future future
        ? unfold(new Unfolding(future, timeline(), anchor, through), operands, through)
        : awaiting(literal, operands, through);
  }

  /** {@code f until g} is {@code g or (f and next (f until g))}, for each epoch that is over. */
  private CoreFormula unfold(Unfolding unfolding, Operands operands, long through) {
    record Step(CoreFormula until, CoreFormula goal, CoreFormula hold) {}
    List<Step> steps = new ArrayList<>();
    for (;
        !overgrown
            && work < unfoldUntilWork
            && unfolding.hasSettledEpochs()
            && !unfolded.containsKey(unfolding.rest());
        unfolding.advance()) {
      steps.add(new Step(unfolding.rest(), step(unfolding.goalNow()), step(unfolding.holdNow())));
    }
    if (overgrown) {
      return unfolding.rest(); // It is thrown away.
    }
    CoreFormula left = unfolded.get(unfolding.rest());
    if (left == null) {
      left = awaiting(unfolding.rest(), operands, through);
      unfolded.put(unfolding.rest(), left);
    }
    for (Step step : steps.reversed()) {
      left = overgrown ? left : weighed(Formulas.or(step.goal, Formulas.and(step.hold, left)), 0);
      unfolded.put(step.until, left);
    }
    return left;
  }

  private Timeline timeline() {
    if (timeline == null) {
      timeline = new Timeline(knowledge);
    }
    return timeline;
  }

  private CoreFormula awaiting(CoreFormula rest, Operands operands, long through) {
    if (rest instanceof Truth) {
      return rest;
    }
    if (unfolded.size() > MOST_CACHED) {
      awaitAll(operands, through + 1);
    } else {
      CachedVerdict cachedVerdict =
          CachedVerdict.from(through + 1, rest, operands, timeline(), anchor);
      awaitAll(operands, plus(anchor, cachedVerdict.due()));
    }
    return rest;
  }

  private long seen(NodeAnswer[] nodeAnswers, int query, long first, long last) {
    long seen = 0;
    for (NodeAnswer nodeAnswer : nodeAnswers) {
      work += 1 + nodeAnswer.series().size() / 4;
      seen += nodeAnswer.series().seen(query, first, last);
    }
    return seen;
  }

  /** The last epoch that all these node answers have answered for. */
  public static long through(NodeAnswer[] nodeAnswers) {
    long through = FOREVER;
    for (NodeAnswer nodeAnswer : nodeAnswers) {
      through = Math.min(through, nodeAnswer.through());
    }
    return through;
  }

  private void awaitAll(Operands operands, long epoch) {
    for (int query : operands.queries) {
      awaited.add(query, epoch);
    }
  }
}
