package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.Term.Truth.FALSE;
import static obligo.monitor.logic.Term.Truth.TRUE;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.monitor.logic.Term.Count;
import obligo.monitor.logic.Term.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a residual against all that is known, however many epochs that covers and in whatever
 * order the nodes have answered. It also says what the result waits for, so that nobody need look
 * at it again before then.
 */
public final class Progression {
  /** For a residual with more untils than this, a look in every epoch is cheaper than forecasts. */
  private static final int MOST_FORECASTS = 4;

  private static final int MOST_REWRITTEN = 1 << 12;

  /**
   * Unfolding nested untils can double a residual in every epoch. One that would grow beyond this
   * many claims keeps its untils whole instead. They then read further back, but a {@link Timeline}
   * judges them in time that is linear in the formula.
   */
  private static final int MOST_CLAIMS = 128;

  private static final int WORK_A_CLAIM = 8;

  private final long stride;
  private final Forecasts forecasts = new Forecasts();
  private final Map<Forecasts.Situation, Term> rewritten = new HashMap<>();
  private final IntArrayList awaitedProbes = new IntArrayList();
  private final LongArrayList awaitedEpochs = new LongArrayList();
  private Knowledge knowledge = _ -> new Witness[0];
  private long anchor;
  private long work;
  private boolean mayUnfold = true;
  private boolean overgrown;

  /**
   * Knowledge stands still between two calls of {@link #begin}, and so does what follows from it.
   */
  private @Nullable Timeline timeline;

  /** Without this, each epoch of an outer until would unfold an inner one all over again. */
  private final Map<Term, Term> unfolded = new HashMap<>();

  /** Leaves no epoch in a residual that is over. */
  public Progression() {
    this(0);
  }

  /**
   * Leaves a claim as it is while it can only wait, until {@code stride} of its epochs are over. So
   * most instances go through life with the one term that their rule has.
   */
  public Progression(long stride) {
    this.stride = stride;
  }

  /** Turns to the instances that are judged at {@code anchor}, and forgets what was awaited. */
  public void begin(Knowledge knowledge, long anchor) {
    this.knowledge = knowledge;
    this.anchor = anchor;
    forgetAwaitedFrom(0);
    if (timeline != null) {
      work += timeline.work();
      timeline = null;
      unfolded.clear();
    }
  }

  /** What is left to prove. A {@link Truth} is final. */
  public Term progress(Term term) {
    int awaitedBefore = awaited();
    Term left = step(term);
    if (overgrown) {
      overgrown = false;
      mayUnfold = false;
      unfolded.clear();
      forgetAwaitedFrom(awaitedBefore);
      left = step(term);
      mayUnfold = true;
    }
    return left;
  }

  /**
   * A running count of the work done. A unit is about the reading of one sighting, or some ten
   * nanoseconds, and the count is the same on any machine.
   */
  public long work() {
    return work + (timeline == null ? 0 : timeline.work());
  }

  private Term step(Term term) {
    if (overgrown) {
      return term;
    }
    work += WORK_A_CLAIM;
    return switch (term) {
      case Count count -> progressCount(count);
      case Term.Or(var terms) -> progressAll(term, terms, FALSE);
      case Term.And(var terms) -> progressAll(term, terms, TRUE);
      case Term.Not not -> progressNot(not);
      case Term.Nodes nodes -> progressNodes(nodes);
      case Term.Future future -> progressNested(future, future.operands());
      case Term.Since since -> progressNested(since, since.operands());
      case Truth truth -> truth;
    };
  }

  /**
   * How many things the residuals since {@link #begin} wait for. None of them can be decided before
   * a new sighting, or before a witness of an {@link #awaitedProbe} reaches its {@link
   * #awaitedEpoch}.
   */
  public int awaited() {
    return awaitedProbes.size();
  }

  public int awaitedProbe(int i) {
    return awaitedProbes.getInt(i);
  }

  public long awaitedEpoch(int i) {
    return awaitedEpochs.getLong(i);
  }

  @SuppressWarnings("ReferenceEquality") // Only spares building an equal term.
  private Term progressNot(Term.Not not) {
    Term left = step(not.claim());
    return left == not.claim() ? not : Terms.not(left);
  }

  @SuppressWarnings("ReferenceEquality") // Only spares building an equal term.
  private Term progressAll(Term whole, List<Term> terms, Truth neutral) {
    int awaitedBefore = awaited();
    Truth decisive = neutral == TRUE ? FALSE : TRUE;
    @Nullable List<Term> changed = null;
    for (int i = 0; i < terms.size(); i++) {
      Term left = step(terms.get(i));
      if (left == decisive) {
        // What has been unfolded may be used again, and then still waits for what it did.
        forgetAwaitedFrom(unfolded.isEmpty() ? awaitedBefore : awaited());
        return decisive;
      }
      if (changed == null && left != terms.get(i)) {
        changed = new ArrayList<>(terms);
      }
      if (changed != null) {
        changed.set(i, left);
      }
    }
    return changed == null || overgrown
        ? whole
        : weighed(Terms.join(changed, neutral), Terms.size(whole));
  }

  /** Counts the work of having simplified a term, and notes whether it has grown too large. */
  private Term weighed(Term term, int sizeBefore) {
    int size = Terms.size(term);
    work += (long) size * size;
    overgrown |= mayUnfold && size > Math.max(MOST_CLAIMS, sizeBefore);
    return term;
  }

  private Term progressCount(Count count) {
    long first = Math.max(0, anchor + count.from());
    long last = plus(anchor, count.to());
    if (last < 0) {
      return FALSE;
    }
    Witness[] witnesses = knowledge.witnesses(count.probe());
    if (seen(witnesses, count.probe(), first, last) >= count.least()) {
      return TRUE;
    }
    long through = Math.min(last, through(witnesses));
    Term rest = FALSE;
    if (through < last) {
      await(count.probe(), last);
      if (through < first + stride) {
        return count;
      }
      long missing = count.least() - seen(witnesses, count.probe(), first, through);
      rest = new Count(count.probe(), through + 1 - anchor, count.to(), missing);
    }
    for (Witness witness : witnesses) {
      if (witness.gaps().meets(first, through)) {
        return Terms.or(UNKNOWN, rest);
      }
    }
    return rest;
  }

  private Term progressNodes(Term.Nodes nodes) {
    Truth truth = timeline().truthAt(nodes, anchor);
    if (truth != UNKNOWN || through(knowledge.witnesses(nodes.probe())) >= anchor + nodes.at()) {
      return truth;
    }
    await(nodes.probe(), anchor + nodes.at());
    return nodes;
  }

  private Term progressNested(Term.Claim claim, Operands operands) {
    long through = FOREVER;
    long furthest = -1;
    for (int probe : operands.probes) {
      long mark = through(knowledge.witnesses(probe));
      through = Math.min(through, mark);
      furthest = Math.max(furthest, mark);
    }
    Forecast forecast = forecasts.of(claim, operands, knowledge, anchor);
    if (forecast != null) {
      long due = plus(forecast.due(), anchor);
      if (through >= due) {
        return forecast.truth();
      }
      if (furthest < due && through < anchor + Reach.first(claim) + stride) {
        awaitAll(operands, due);
        return claim;
      }
      if (furthest == through) {
        return rewriteOnce(claim, operands, through, due);
      }
    }
    return rewrite(claim, operands, through);
  }

  /** A checkpoint moves the windows of all old instances on, and those of one epoch are alike. */
  private Term rewriteOnce(Term.Claim claim, Operands operands, long through, long due) {
    Forecasts.Situation situation = forecasts.situation(claim, through - anchor);
    Term left = mayUnfold ? rewritten.get(situation) : null;
    if (left != null) {
      awaitAll(operands, due);
      return left;
    }
    left = rewrite(claim, operands, through);
    if (rewritten.size() == MOST_REWRITTEN) {
      rewritten.clear();
    }
    if (mayUnfold && !overgrown) {
      rewritten.put(situation, left);
    }
    return left;
  }

  private Term rewrite(Term.Claim claim, Operands operands, long through) {
    Truth truth = timeline().truthAt(claim, anchor);
    if (truth != UNKNOWN || through >= plus(anchor, Reach.of(claim).last())) {
      return truth;
    }
    if (!mayUnfold) {
      awaitAll(operands, through + 1);
      return claim;
    }
    return claim instanceof Term.Future future
        ? unfold(new Unfolding(future, timeline(), anchor, through), operands, through)
        : awaiting(claim, operands, through);
  }

  /** {@code f until g} is {@code g or (f and next (f until g))}, for each epoch that is over. */
  private Term unfold(Unfolding unfolding, Operands operands, long through) {
    record Step(Term until, Term goal, Term hold) {}
    List<Step> steps = new ArrayList<>();
    for (;
        !overgrown && unfolding.hasSettledEpochs() && !unfolded.containsKey(unfolding.rest());
        unfolding.advance()) {
      steps.add(new Step(unfolding.rest(), step(unfolding.goalNow()), step(unfolding.holdNow())));
    }
    if (overgrown) {
      return unfolding.rest(); // It is thrown away.
    }
    Term left = unfolded.get(unfolding.rest());
    if (left == null) {
      left = awaiting(unfolding.rest(), operands, through);
      unfolded.put(unfolding.rest(), left);
    }
    for (Step step : steps.reversed()) {
      left = overgrown ? left : weighed(Terms.or(step.goal, Terms.and(step.hold, left)), 0);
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

  private Term awaiting(Term rest, Operands operands, long through) {
    if (rest instanceof Truth) {
      return rest;
    }
    if (unfolded.size() > MOST_FORECASTS) {
      awaitAll(operands, through + 1);
    } else {
      Forecast forecast = Forecast.from(through + 1, rest, operands, timeline(), anchor);
      awaitAll(operands, plus(anchor, forecast.due()));
    }
    return rest;
  }

  private long seen(Witness[] witnesses, int probe, long first, long last) {
    long seen = 0;
    for (Witness witness : witnesses) {
      work += 1 + witness.sightings().size() / 4;
      seen += witness.sightings().seen(probe, first, last);
    }
    return seen;
  }

  /** The last epoch that all these witnesses have answered for. */
  public static long through(Witness[] witnesses) {
    long through = FOREVER;
    for (Witness witness : witnesses) {
      through = Math.min(through, witness.through());
    }
    return through;
  }

  private void awaitAll(Operands operands, long epoch) {
    for (int probe : operands.probes) {
      await(probe, epoch);
    }
  }

  private void await(int probe, long epoch) {
    awaitedProbes.add(probe);
    awaitedEpochs.add(epoch);
  }

  private void forgetAwaitedFrom(int count) {
    awaitedProbes.size(count);
    awaitedEpochs.size(count);
  }
}
