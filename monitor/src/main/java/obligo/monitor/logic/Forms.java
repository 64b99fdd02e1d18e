package obligo.monitor.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import obligo.model.Prefetch;

/**
 * The distinct terms of a plan's rules, numbered, with what every case looks up about them. They
 * are far fewer than the rules, and lie close together. Immutable.
 */
public final class Forms {
  /** So many of a form's probes are at hand. A form with more takes no {@link Glances glance}. */
  public static final int NEAR_PROBES = 3;

  /** In place of a strand, for a form that takes no glance. */
  public static final int NO_STRAND = -1;

  /** A form whose windows are longer, or that has a rarer shape, takes no glance either. */
  static final int LONGEST_SPAN = 1 << 26;

  private static final int MOST_SHAPES = Character.MAX_VALUE;

  private static final int STRAND = NEAR_PROBES;
  private static final int SHAPE = STRAND + 1;
  private static final int COUNT = SHAPE + 1;
  private static final int ROW = COUNT + 1;

  private final int[] byRule;
  private final List<Operands> wholes = new ArrayList<>();
  private final int[] rows;
  private final int probes;

  /** Takes each rule's term, how many probes there are, and the number of each probe's strand. */
  public Forms(List<Term> terms, int probes, IntUnaryOperator strandOf) {
    this.probes = probes;
    var numbers = new IdentityHashMap<Term, Integer>();
    for (Term term : terms) {
      if (numbers.putIfAbsent(term, wholes.size()) == null) {
        wholes.add(new Operands(Term.Truth.TRUE, term));
      }
    }
    byRule = terms.stream().mapToInt(numbers::get).toArray();
    rows = new int[ROW * wholes.size()];
    Map<String, Integer> shapes = new HashMap<>();
    for (int form = 0; form < wholes.size(); form++) {
      int[] read = wholes.get(form).probes;
      for (int place = 0; place < NEAR_PROBES; place++) {
        rows[ROW * form + place] = place < read.length ? read[place] : probes;
      }
      int[] strands = Arrays.stream(read).map(strandOf).distinct().toArray();
      int shape = shapes.computeIfAbsent(wholes.get(form).shape(), _ -> shapes.size() + 1);
      boolean isSmall =
          read.length <= NEAR_PROBES
              && shape <= MOST_SHAPES
              && wholes.get(form).reach().span() < LONGEST_SPAN;
      rows[ROW * form + STRAND] = isSmall && strands.length == 1 ? strands[0] : NO_STRAND;
      rows[ROW * form + SHAPE] = shape;
      rows[ROW * form + COUNT] = read.length;
    }
  }

  public int of(int rule) {
    return byRule[rule];
  }

  /** How many probes the plan has. */
  public int probes() {
    return probes;
  }

  public int probesRead(int form) {
    return rows[ROW * form + COUNT];
  }

  /** A spare one of the {@link #NEAR_PROBES} places holds {@link #probes}, which is no probe. */
  public int probe(int form, int place) {
    return place < NEAR_PROBES ? rows[ROW * form + place] : wholes.get(form).probes[place];
  }

  /** The number of the one strand that it reads, or {@link #NO_STRAND}. */
  public int strand(int form) {
    return rows[ROW * form + STRAND];
  }

  /** For so many cases. */
  public void prefetch(int cases) {
    Prefetch.table(byRule, cases);
    Prefetch.table(rows, cases);
  }

  Term term(int form) {
    return wholes.get(form).goal();
  }

  /** Positive, and the same for all forms that differ only in which probes they read. */
  int shape(int form) {
    return rows[ROW * form + SHAPE];
  }

  long firstRead(int form) {
    return wholes.get(form).reach().first();
  }
}
