package obligo.testbed.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * How the verdicts that came compare with the right ones.
 *
 * @param expected every instance of the run so far
 * @param steadyExpected those of them that start in the steady part
 * @param mistaken verdicts that are not the right one
 * @param extra verdicts of instances that do not exist
 * @param repeated second verdicts, and any for a node's epoch that has had all of its own
 * @param early right verdicts that came before they were decidable, by the driver's clock
 * @param examples the first few of what is amiss
 */
public record Findings(
    long expected,
    long steadyExpected,
    long met,
    long broken,
    long undecided,
    long mistaken,
    long missing,
    long extra,
    long repeated,
    long early,
    List<String> examples) {
  static final int MOST_EXAMPLES = 20;
  public static final Findings NONE = new Findings(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());

  public long wrong() {
    return mistaken + missing + extra + repeated;
  }

  public long right() {
    return met + broken + undecided;
  }

  public Findings plus(Findings other) {
    return new Findings(
        expected + other.expected,
        steadyExpected + other.steadyExpected,
        met + other.met,
        broken + other.broken,
        undecided + other.undecided,
        mistaken + other.mistaken,
        missing + other.missing,
        extra + other.extra,
        repeated + other.repeated,
        early + other.early,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MOST_EXAMPLES).toList());
  }
}
