package obligo.testbed.bench.drive;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import obligo.language.RuleSet;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.testbed.workload.Sheet;

/** Weighs epochs on whichever cores are free. */
final class Weigher {
  private final RuleSet rules;

  /** Making one reads every rule, and the common pool's threads forget their thread-locals. */
  private final Deque<Collector> idle = new ConcurrentLinkedDeque<>();

  Weigher(RuleSet rules) {
    this.rules = rules;
  }

  CompletableFuture<Baseline> weigh(Sheet sheet) {
    return CompletableFuture.supplyAsync(
        () -> {
          Collector collector =
              Objects.requireNonNullElseGet(idle.poll(), () -> new Collector(rules));
          Baseline weight = sheet.weigh(collector);
          idle.push(collector);
          return weight;
        });
  }
}
