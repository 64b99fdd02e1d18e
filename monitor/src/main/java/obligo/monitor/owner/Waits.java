package obligo.monitor.owner;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A census of the instances that wait for nodes that are behind. */
public final class Waits {
  /** A mark that is this many epochs late is later than the promise allows. */
  static final int LATE_EPOCHS = 5;

  private final SortedMap<Source, Map<String, Long>> bySource =
      new TreeMap<>(Comparator.comparingInt(Source::node));

  /** For each node, the number of instances by the name of their rule. */
  public SortedMap<Source, Map<String, Long>> bySource() {
    return bySource;
  }

  void add(Source source, String rule, long instances) {
    if (instances > 0) {
      bySource.computeIfAbsent(source, _ -> new TreeMap<>()).merge(rule, instances, Long::sum);
    }
  }
}
