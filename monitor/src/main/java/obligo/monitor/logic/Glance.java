package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import obligo.monitor.logic.Term.Truth;
import org.jspecify.annotations.Nullable;

/**
 * A flat and, or a flat or, of claims that one witness answers. Nearly every turn in the life of
 * such a term finds that it is true, or that it can only wait. A glance tells those two cheaply,
 * and leaves all else to {@link Progression#progress}.
 */
public final class Glance {
  public static final long TRUE = -1;
  public static final long UNCLEAR = -2;

  /** A count, or else a claim over {@code operands}. */
  private record Part(Term.Claim claim, @Nullable Operands operands, boolean negated) {}

  private final Part[] parts;

  /** Whether one true part is enough. */
  private final boolean any;

  private final long first;
  private final int probe;

  private Glance(Part[] parts, boolean any, long first, int probe) {
    this.parts = parts;
    this.any = any;
    this.first = first;
    this.probe = probe;
  }

  /**
   * Null if the term is not flat.
   *
   * @param probe one of those that it reads, all of which have the same witnesses
   */
  public static @Nullable Glance at(Term term, int probe) {
    List<Term> terms =
        switch (term) {
          case Term.And(var all) -> all;
          case Term.Or(var some) -> some;
          default -> List.of(term);
        };
    Part[] parts = new Part[terms.size()];
    for (int i = 0; i < parts.length; i++) {
      boolean negated = terms.get(i) instanceof Term.Not;
      switch (terms.get(i) instanceof Term.Not(var claim) ? claim : terms.get(i)) {
        case Term.Count count -> parts[i] = new Part(count, null, negated);
        case Term.Until until -> parts[i] = new Part(until, until.operands(), negated);
        case Term.Since since -> parts[i] = new Part(since, since.operands(), negated);
        default -> {
          return null;
        }
      }
    }
    return new Glance(parts, !(term instanceof Term.And), Reach.of(term).first(), probe);
  }

  public int probe() {
    return probe;
  }

  /** See {@link Progression#glance}. */
  long take(Witness witness, long through, long anchor, long stride, Forecasts forecasts) {
    long awaited = Long.MAX_VALUE;
    for (Part part : parts) {
      boolean holds;
      long due;
      if (part.operands == null) {
        Term.Count count = (Term.Count) part.claim;
        long last = plus(anchor, count.to());
        holds =
            witness.sightings().seen(count.probe(), anchor + count.from(), last) >= count.least();
        due = holds ? -1 : last;
      } else {
        Forecast forecast = forecasts.of(part.claim, part.operands, witness, anchor);
        if (forecast == null || (forecast.truth() == Truth.UNKNOWN && forecast.due() < FOREVER)) {
          return UNCLEAR;
        }
        holds = forecast.truth() == Truth.TRUE;
        due = plus(forecast.due(), anchor);
      }
      if (due > through || due == FOREVER) {
        awaited = Math.min(awaited, due);
      } else if ((holds != part.negated) == any) {
        return any ? TRUE : UNCLEAR;
      }
    }
    if (awaited == Long.MAX_VALUE) {
      return any ? UNCLEAR : TRUE;
    }
    return through < anchor + first + stride ? awaited : UNCLEAR;
  }
}
