package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.Term.Truth.UNKNOWN;

import obligo.monitor.logic.Term.Truth;

/**
 * What a claim comes to if nothing more is sighted. Knowledge never undoes a truth, so the claim
 * has this truth once all its witnesses have reached {@code due}, and none before one has.
 *
 * @param due counted from the instance's own epoch; {@code -FOREVER} if the sightings alone decide
 */
record Forecast(Truth truth, long due) {
  static Forecast of(Term.Count count, Witness only, long anchor) {
    long seen =
        only.sightings().seen(count.probe(), anchor + count.from(), plus(anchor, count.to()));
    return seen >= count.least()
        ? new Forecast(Truth.TRUE, -FOREVER)
        : new Forecast(Truth.FALSE, count.to());
  }

  /** Depends on the sightings and the gaps, but not on the progress marks. */
  static Forecast ignoringMarks(Term claim, Operands operands, Knowledge knowledge, long anchor) {
    long beforeAll = anchor + Reach.of(claim).first() - 1;
    Forecast forecast =
        from(
            beforeAll,
            claim,
            operands,
            new Timeline(probe -> unmarked(knowledge.witnesses(probe))),
            anchor);
    return anchor + forecast.due == beforeAll ? new Forecast(forecast.truth, -FOREVER) : forecast;
  }

  /** Finds the first epoch, from {@code earliest} on, at which the claim is decided or final. */
  static Forecast from(
      long earliest, Term claim, Operands operands, Timeline timeline, long anchor) {
    Reach reach = Reach.of(claim);
    long latest =
        reach.bounded()
            ? anchor + reach.last()
            : lastHeard(operands, timeline.knowledge(), anchor) + 2 * reach.span() + 1;
    Truth truth = timeline.quietThrough(latest).truthAt(claim, anchor);
    if (truth == UNKNOWN) {
      return new Forecast(UNKNOWN, reach.last());
    }
    // Nearly always it is the end of the claim's own window, so the search looks there first.
    long likely = claim instanceof Term.Until until ? plus(anchor, until.to()) : latest;
    // With no deadline it is mostly soon, so then the search begins with short strides.
    long stride = reach.bounded() ? FOREVER : 1;
    for (; earliest < latest; stride = Math.min(2 * stride + 1, FOREVER)) {
      long middle =
          earliest <= likely && likely <= latest
              ? Math.min(likely, latest - 1)
              : earliest + Math.min(stride, (latest - earliest) / 2);
      if (timeline.quietThrough(middle).proves(claim, truth, anchor)) {
        latest = middle;
      } else {
        earliest = middle + 1;
      }
    }
    return new Forecast(truth, latest - anchor);
  }

  /** An epoch after which nothing is known that would make one quiet epoch differ from the next. */
  private static long lastHeard(Operands operands, Knowledge knowledge, long anchor) {
    long last = anchor;
    for (int probe : operands.probes) {
      for (Witness witness : knowledge.witnesses(probe)) {
        EpochSet gaps = witness.gaps();
        last = Math.max(last, witness.through() < FOREVER ? witness.through() : anchor);
        if (!gaps.isEmpty()) {
          long end = gaps.end(gaps.runs() - 1);
          last = Math.max(last, end < FOREVER ? end : gaps.start(gaps.runs() - 1));
        }
        Sightings sightings = witness.sightings();
        for (int i = 0; i < sightings.size(); i++) {
          last = Math.max(last, sightings.epoch(i));
        }
      }
    }
    return last;
  }

  private static Witness[] unmarked(Witness[] witnesses) {
    record Unmarked(long through, EpochSet gaps, Sightings sightings) implements Witness {}
    Witness[] unmarked = new Witness[witnesses.length];
    for (int i = 0; i < unmarked.length; i++) {
      unmarked[i] = new Unmarked(-1, witnesses[i].gaps(), witnesses[i].sightings());
    }
    return unmarked;
  }
}
