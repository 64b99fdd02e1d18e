package obligo.verdicts;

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
   * @param sieves for each stretch, the sieves of the segments that cover it
   */
  private record Split(int axis, int[] starts, Sieve[][] sieves) {}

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
    checked = crowded.toArray(Candidate[]::new);
    splits =
        byAxis.entrySet().stream()
            .map(entry -> split(entry.getKey(), entry.getValue()))
            .toArray(Split[]::new);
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
      int stretch = stretchOf(split.starts, cells[split.axis]);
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
      Sieve[] path = paths[segment / 2];
      List<Candidate> own = bySegment.get(segment);
      if (own != null) {
        path = Arrays.copyOf(path, path.length + 1);
        path[path.length - 1] = new Sieve(own);
      }
      paths[segment] = path;
    }
    return new Split(axis, starts, Arrays.copyOfRange(paths, starts.length, paths.length));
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
