package obligo.node.host;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/** Finds the rule that fills a node. It reads three epochs, since reading one takes heap. */
final class OpenInstanceSample {
  private OpenInstanceSample() {}

  /** For the monitor's own thread. */
  static Optional<String> commonestRule(PendingInstances pending) {
    var epochs = pending.pendingEpochs();
    Map<String, Long> counts = new HashMap<>();
    IntStream.of(1, 2, 3)
        .mapToObj(quarter -> epochs.stream().skip(epochs.size() * (long) quarter / 4).findFirst())
        .flatMap(Optional::stream)
        .distinct()
        .forEach(epoch -> count(pending, epoch, counts));
    return counts.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }

  private static void count(
      PendingInstances pending, EpochInstances epoch, Map<String, Long> counts) {
    var rules = pending.rulebook().inForceAt(epoch.epoch()).ruleSet().rules();
    for (int entry = 0; entry < epoch.size(); entry++) {
      for (int slot = 0; epoch.isOpen(entry) && slot < epoch.slots(entry); slot++) {
        if (epoch.isOpen(entry, slot)) {
          counts.merge(rules.get(epoch.rule(entry, slot)).name(), 1L, Long::sum);
        }
      }
    }
  }
}
