package obligo.verdicts.triggers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.model.Prefetch;

/**
 * Finds the rules whose conditions hold for given {@linkplain PredicateClasses predicate classes},
 * without looking at the other rules. It is a segment tree over one dimension, whose segments hold
 * trees over the later dimensions. It is immutable.
 *
 * <p>It is one table of numbers, in which each part is named by where it begins. As objects, every
 * step down would miss the cache several times.
 *
 * <pre>
 * node    = count rule* count split* count candidate*      the rules that have passed come first
 * split   = dimension count (stretch* | start* stretch*)   by class, or if count &lt; 0 by first class
 * stretch = first-class count node*                        classes in which no condition changes
 * </pre>
 */
final class ConditionTree {
  /** A rule that is already in this many nodes is checked directly, to bound the memory. */
  private static final int MAX_COPIES = 256;

  private static final int SHORT_LIST = 32;

  /** A node's first so many rules are copied whether it has them or not, which takes no loop. */
  private static final int COPIED = 8;

  /** The classes of one dimension in which a rule is triggered. */
  record Condition(int dimension, int[] edges) {}

  /**
   * A rule with the conditions that are still to be checked, by ascending dimension.
   *
   * @param copies in how many nodes of this depth the rule is
   */
  record Candidate(int rule, List<Condition> conditions, int copies) {}

  private final List<Candidate> checked = new ArrayList<>();
  private final int[] table;
  private final int root;
  private final int mostFound;

  ConditionTree(List<Candidate> candidates) {
    IntArrayList out = new IntArrayList();
    root = node(candidates, out);
    table = Arrays.copyOf(out.elements(), out.size() + COPIED);
    mostFound = candidates.size();
  }

  /** How much of {@code found} {@link #findRules} may write to. */
  int room() {
    return mostFound + COPIED;
  }

  /** Loads it into the processor's cache, if so many events make that worthwhile. */
  void prefetch(int events) {
    Prefetch.table(table, events);
  }

  /**
   * Adds the triggered rules to the {@code count} in {@code found}, in no order, and returns the
   * new count. Raises {@code floors} to the lowest classes that trigger the same rules as {@code
   * classIds}. Those vary less, and so take fewer bits.
   */
  int findRules(int[] classIds, int[] floors, int[] found, int count) {
    return findRules(root, classIds, floors, found, count);
  }

  private int findRules(int node, int[] classIds, int[] floors, int[] found, int count) {
    int passed = table[node];
    System.arraycopy(table, node + 1, found, count, COPIED);
    if (passed > COPIED) {
      System.arraycopy(table, node + 1, found, count, passed);
    }
    count += passed;
    int at = node + 1 + passed;
    for (int splits = table[at++]; splits > 0; splits--) {
      int split = table[at++];
      int dimension = table[split];
      int stretch = stretch(split, classIds[dimension]);
      floors[dimension] = Math.max(floors[dimension], table[stretch]);
      for (int i = 0; i < table[stretch + 1]; i++) {
        count = findRules(table[stretch + 2 + i], classIds, floors, found, count);
      }
    }
    for (int left = table[at++]; left > 0; left--) {
      Candidate candidate = checked.get(table[at++]);
      if (holds(candidate, classIds, floors)) {
        found[count++] = candidate.rule;
      }
    }
    return count;
  }

  private int stretch(int split, int classId) {
    int count = table[split + 1];
    return count > 0
        ? table[split + 2 + Math.min(classId, count - 1)]
        : table[lastAtMost(table, split + 2, -count, classId) - count];
  }

  private static boolean holds(Candidate candidate, int[] classIds, int[] floors) {
    for (Condition condition : candidate.conditions) {
      floors[condition.dimension] = classIds[condition.dimension];
      if (!PredicateClasses.contains(condition.edges, classIds[condition.dimension])) {
        return false;
      }
    }
    return true;
  }

  /** Among so many ascending numbers from a place on, found without a branch to mispredict. */
  private static int lastAtMost(int[] numbers, int from, int count, int classId) {
    int low = from;
    for (int left = count; left > 1; left -= left >> 1) {
      int half = left >> 1;
      low += half & ~((classId - numbers[low + half]) >> 31);
    }
    return low;
  }

  private static int stretchOf(int[] starts, int classId) {
    return lastAtMost(starts, 0, starts.length, classId);
  }

  private int node(List<Candidate> candidates, IntArrayList out) {
    IntArrayList passed = new IntArrayList();
    IntArrayList crowded = new IntArrayList();
    Map<Integer, List<Candidate>> byDimension = new TreeMap<>();
    for (Candidate candidate : candidates) {
      if (candidate.conditions.isEmpty()) {
        passed.add(candidate.rule);
      } else if (candidate.copies > MAX_COPIES) {
        crowded.add(checked.size());
        checked.add(candidate);
      } else {
        int dimension = candidate.conditions.getFirst().dimension;
        byDimension.computeIfAbsent(dimension, _ -> new ArrayList<>()).add(candidate);
      }
    }
    IntArrayList splits = new IntArrayList();
    byDimension.forEach((dimension, alike) -> splits.add(split(dimension, alike, out)));
    int node = out.size();
    for (IntArrayList part : List.of(passed, splits, crowded)) {
      out.add(part.size());
      out.addAll(part);
    }
    return node;
  }

  /** Of the candidates whose first condition is on this dimension. */
  private int split(int dimension, List<Candidate> candidates, IntArrayList out) {
    IntStream edges =
        candidates.stream().flatMapToInt(each -> Arrays.stream(each.conditions.getFirst().edges));
    int[] starts = IntStream.concat(IntStream.of(0), edges).sorted().distinct().toArray();
    int[][] paths = paths(starts, candidates, out);
    int[] stretches = new int[starts.length];
    for (int i = 0; i < starts.length; i++) {
      stretches[i] = out.size();
      out.add(starts[i]);
      out.add(paths[starts.length + i].length);
      out.addElements(out.size(), paths[starts.length + i]);
    }
    int split = out.size();
    int classIds = starts[starts.length - 1] + 1;
    out.add(dimension);
    if (classIds <= 8 * starts.length) {
      out.add(classIds);
      IntStream.range(0, classIds)
          .forEach(classId -> out.add(stretches[stretchOf(starts, classId)]));
    } else {
      out.add(-starts.length);
      out.addElements(out.size(), starts);
      out.addElements(out.size(), stretches);
    }
    return split;
  }

  /** Segment s has the halves 2s and 2s + 1, and inherits the nodes of those above it. */
  private int[][] paths(int[] starts, List<Candidate> candidates, IntArrayList out) {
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
    int[][] paths = new int[2 * starts.length][];
    paths[0] = new int[0];
    for (int segment = 1; segment < paths.length; segment++) {
      List<Candidate> own = bySegment.get(segment);
      paths[segment] = own == null ? paths[segment / 2] : extend(paths[segment / 2], own, out);
    }
    return paths;
  }

  /** Adds a node to a path. Short lists of rules that have passed are joined, to save a visit. */
  private int[] extend(int[] path, List<Candidate> candidates, IntArrayList out) {
    List<Candidate> joined = new ArrayList<>(candidates);
    int kept = path.length;
    if (kept > 0 && isShortList(path[kept - 1], out)) {
      int node = path[--kept];
      for (int i = 1; i <= out.getInt(node); i++) {
        joined.add(new Candidate(out.getInt(node + i), List.of(), 1));
      }
    }
    int[] extended = Arrays.copyOf(path, kept + 1);
    extended[kept] = node(joined, out);
    return extended;
  }

  private static boolean isShortList(int node, IntArrayList out) {
    int passed = out.getInt(node);
    return passed <= SHORT_LIST
        && out.getInt(node + 1 + passed) == 0
        && out.getInt(node + 2 + passed) == 0;
  }

  /** The fewest segments that together cover exactly the classes between the edges. */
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
