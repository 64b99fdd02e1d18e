package obligo.monitor.owner;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.monitor.plan.Plan;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/**
 * Open entries that have left memory because the node that they wait for is away. Their events stay
 * in the journal, and they start afresh when that node has come as far as they need.
 */
final class Shelf {
  /** Entries of one page that wait for one node. */
  static final class Bundle {
    final Page page;
    final Plan plan;
    final BitSet entries = new BitSet(0);
    long due = Long.MAX_VALUE;

    Bundle(Page page, Plan plan) {
      this.page = page;
      this.plan = plan;
    }
  }

  private final Map<Source, NavigableMap<Long, Bundle>> bySource = new LinkedHashMap<>();
  private final Waits waits = new Waits();

  long size() {
    return bySource.values().stream()
        .flatMap(bundles -> bundles.values().stream())
        .mapToLong(bundle -> bundle.entries.cardinality())
        .sum();
  }

  Map<Source, NavigableMap<Long, Bundle>> bySource() {
    return bySource;
  }

  /** Kept as entries come and go. None of their instances is decided while they are here. */
  Waits waits() {
    return waits;
  }

  void put(Case leaving, Obligation awaited) {
    var bundles = bySource.computeIfAbsent(awaited.source(), _ -> new TreeMap<>());
    Bundle bundle =
        bundles.computeIfAbsent(
            leaving.anchor(), _ -> new Bundle(leaving.sheet.page, leaving.sheet.plan));
    bundle.entries.set(leaving.entry);
    bundle.due = Math.min(bundle.due, awaited.lateAfter());

    waits.addEntry(awaited.source(), bundle.plan, bundle.page, leaving.entry, 1);
    awaited.source().awaitForShelf(bundles.firstEntry().getValue().due);
  }

  /**
   * A bundle whose node has caught up with it, oldest first.
   *
   * @param isShortOfRoom if so, none is ready whose node still has costly obligations to work off
   */
  @Nullable Bundle takeReady(boolean isShortOfRoom) {
    for (var sources = bySource.entrySet().iterator(); sources.hasNext(); ) {
      var entry = sources.next();
      Source source = entry.getKey();
      var bundles = entry.getValue();
      if (source.isDissolved()
          || (!source.congested()
              && !(isShortOfRoom && source.hasCostlyBacklog())
              && source.mark() >= bundles.firstEntry().getValue().due)) {
        Bundle ready = bundles.pollFirstEntry().getValue();

        ready.entries.stream()
            .forEach(each -> waits.addEntry(source, ready.plan, ready.page, each, -1));
        source.awaitForShelf(
            bundles.isEmpty() ? Long.MAX_VALUE : bundles.firstEntry().getValue().due);
        if (bundles.isEmpty()) {
          sources.remove();
          waits.remove(source);
        }
        return ready;
      }
    }
    return null;
  }
}
