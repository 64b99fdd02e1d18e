package obligo.verdicts.triggers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the rules whose conditions hold in given cells, without looking at the others: a segment
 * tree over one axis, whose segments hold sieves over the later axes. Immutable.
 */
final class Sieve {
  /** A rule that is already in this many sieves is checked directly, to bound the memory. */
  private static final int MAX_COPIES = 256;

  private static final int SHORT_LIST = 32;
  private static final Candidate[] NO_CANDIDATES = {};
  private static final Split[] NO_SPLITS = {};

  /** The cells of one axis in which a rule is triggered. */
  record Condition(int axis, int[] edges) {}

  /**
   * A rule with the conditions that are still to be checked, by ascending axis.
   *
   * @param copies in how many sieves of this depth the rule is
   */
  record Candidate(int rule, List<Condition> conditions, int copies) {}

  /**
   * The candidates whose first condition is on one axis.
   *
   * @param starts the first cell of each stretch in which none of these conditions changes
   * @param stretches the stretch of each cell up to the last start, or empty if they are too many
   * @param sieves for each stretch, the sieves of the segments that cover it
   */
  private record Split(int axis, int[] starts, int[] stretches, Sieve[][] sieves) {
    int stretch(int cell) {
      return stretches.length == 0
          ? stretchOf(starts, cell)
          : stretches[Math.min(cell, stretches.length - 1)];
    }
  }

  private final int[] passed;
  private final Candidate[] checked;
  private final Split[] splits;

  Sieve(List<Candidate> candidates) {
    IntArrayList done = new IntArrayList();
    List<Candidate> crowded = new ArrayList<>();
    Map<Integer, List<Candidate>> byAxis = new TreeMap<>();
    for (Candidate candidate : candidates) {
      if (candidate.conditions.isEmpty()) {
        done.add(candidate.rule);
      } else if (candidate.copies > MAX_COPIES) {
        crowded.add(candidate);
      } else {
        int axis = candidate.conditions.getFirst().axis;
        byAxis.computeIfAbsent(axis, _ -> new ArrayList<>()).add(candidate);
      }
    }
    passed = done.toIntArray();
    checked = crowded.toArray(NO_CANDIDATES);
    splits =
        byAxis.entrySet().stream()
            .map(entry -> split(entry.getKey(), entry.getValue()))
            .toList()
            .toArray(NO_SPLITS);
  }

  /**
   * Adds the triggered rules to {@code found}, in no order. Raises {@code floors} just so far that
   * they trigger the same rules as {@code cells}: they say less, and so take fewer bits.
   */
  void sift(int[] cells, int[] floors, IntArrayList found) {
    for (int rule : passed) {
      found.add(rule);
    }
    for (Candidate candidate : checked) {
      if (holds(candidate, cells, floors)) {
        found.add(candidate.rule);
      }
    }
    for (Split split : splits) {
      int stretch = split.stretch(cells[split.axis]);
      floors[split.axis] = Math.max(floors[split.axis], split.starts[stretch]);
      for (Sieve sieve : split.sieves[stretch]) {
        sieve.sift(cells, floors, found);
      }
    }
  }

  private static boolean holds(Candidate candidate, int[] cells, int[] floors) {
    for (Condition condition : candidate.conditions) {
      floors[condition.axis] = cells[condition.axis];
      if (!Axis.contains(condition.edges, cells[condition.axis])) {
        return false;
      }
    }
    return true;
  }

  /** The last stretch that starts at or before the cell, found without a branch to mispredict. */
  private static int stretchOf(int[] starts, int cell) {
    int low = 0;
    for (int left = starts.length; left > 1; left -= left >> 1) {
      int half = left >> 1;
      low += half & ~((cell - starts[low + half]) >> 31);
    }
    return low;
  }

  private static Split split(int axis, List<Candidate> candidates) {
    IntStream edges =
        candidates.stream().flatMapToInt(each -> Arrays.stream(each.conditions.getFirst().edges));
    int[] starts = IntStream.concat(IntStream.of(0), edges).sorted().distinct().toArray();
    Map<Integer, List<Candidate>> bySegment = new TreeMap<>();
    for (Candidate candidate : candidates) {
      List<Condition> conditions = candidate.conditions;
      IntArrayList segments = segments(starts, conditions.getFirst().edges);
      var rest =
          new Candidate(
              candidate.rule,
              conditions.subList(1, conditions.size()),
              candidate.copies * segments.size());
      for (int segment : segments.toIntArray()) {
        bySegment.computeIfAbsent(segment, _ -> new ArrayList<>()).add(rest);
      }
    }
    // Segment s has the halves 2s and 2s + 1, and inherits the sieves of those above it.
    Sieve[][] paths = new Sieve[2 * starts.length][];
    paths[0] = new Sieve[0];
    for (int segment = 1; segment < paths.length; segment++) {
      List<Candidate> own = bySegment.get(segment);
      paths[segment] = own == null ? paths[segment / 2] : extend(paths[segment / 2], own);
    }
    int cells = starts[starts.length - 1] + 1;
    int[] stretches = new int[cells <= 8 * starts.length ? cells : 0];
    Arrays.setAll(stretches, cell -> stretchOf(starts, cell));
    return new Split(
        axis, starts, stretches, Arrays.copyOfRange(paths, starts.length, paths.length));
  }

  /** Adds a sieve to a path. Short lists of rules that have passed are joined, to save a visit. */
  private static Sieve[] extend(Sieve[] path, List<Candidate> candidates) {
    List<Candidate> joined = new ArrayList<>(candidates);
    int kept = path.length;
    if (kept > 0 && path[kept - 1].isShortList()) {
      for (int rule : path[--kept].passed) {
        joined.add(new Candidate(rule, List.of(), 1));
      }
    }
    Sieve[] extended = Arrays.copyOf(path, kept + 1);
    extended[kept] = new Sieve(joined);
    return extended;
  }

  private boolean isShortList() {
    return splits.length == 0 && checked.length == 0 && passed.length <= SHORT_LIST;
  }

  /** The fewest segments that together cover exactly the cells between the edges. */
  private static IntArrayList segments(int[] starts, int[] edges) {
    IntArrayList segments = new IntArrayList();
    int leaves = starts.length;
    for (int i = 0; i < edges.length; i += 2) {
      int from = leaves + stretchOf(starts, edges[i]);
      int to = leaves + (i + 1 < edges.length ? stretchOf(starts, edges[i + 1]) : leaves);
      for (; from < to; from /= 2, to /= 2) {
        if (from % 2 == 1) {
          segments.add(from++);
        }
        if (to % 2 == 1) {
          segments.add(--to);
        }
      }
    }
    return segments;
  }
}
