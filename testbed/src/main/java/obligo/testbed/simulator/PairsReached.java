package obligo.testbed.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import obligo.engine.paths.WorkPath;
import obligo.testbed.oracle.CrossedCase.Focus;
import obligo.testbed.oracle.RuleForm;

/**
 * Counts the runs in which a form of rule has met a path. A run counts only if all its rules have
 * that form, since the path could otherwise be another rule's.
 */
final class PairsReached {
  private record Pair(Focus focus, WorkPath path) {
    /**
     * A global rule runs at a hub, which has none of a node's paths and routes its own questions.
     * Keepers and the window serve only groups. A rule with steps is left to catch-up, which asks a
     * single node directly, and its questions are too urgent to be relayed.
     */
    boolean isPossible() {
      boolean isGlobal = focus.form() == RuleForm.GLOBAL;
      boolean hasSteps = focus.form() == RuleForm.STEPS;
      return switch (path) {
        case LIVE -> !isGlobal && !hasSteps;
        case CATCH_UP, STORE, TOTALS -> !isGlobal;
        case KEEPERS, WINDOW -> !isGlobal && focus.isAtAGroup();
        case LANES -> !isGlobal && (focus.isAtAGroup() || !hasSteps);
        case RELAYS -> !hasSteps;
        case INDEX_ON_DISK -> true;
      };
    }

    @Override
    public String toString() {
      return "%s at a %s on %s"
          .formatted(focus.form(), focus.isAtAGroup() ? "group" : "node", path)
          .toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Pair, Integer> runs = new HashMap<>();

  void add(Focus focus, Set<WorkPath> paths) {
    paths.forEach(path -> runs.merge(new Pair(focus, path), 1, Integer::sum));
  }

  /** The pairs that could be reached, and were not. */
  private List<String> missed() {
    return possible().filter(pair -> !runs.containsKey(pair)).map(Pair::toString).toList();
  }

  String summary() {
    List<String> missed = missed();
    return missed.isEmpty()
        ? "each of the %d pairs of a form and a path was reached, in at least %d runs"
            .formatted(possible().count(), possible().mapToInt(runs::get).min().orElseThrow())
        : "%d of the %d pairs of a form and a path were not reached: %s"
            .formatted(missed.size(), possible().count(), String.join(", ", missed));
  }

  private static Stream<Pair> possible() {
    return Focus.all()
        .flatMap(focus -> Stream.of(WorkPath.values()).map(path -> new Pair(focus, path)))
        .filter(Pair::isPossible);
  }
}
