package obligo.cli.traffic;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import obligo.cli.trace.Trace;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.node.baseline.TraceBaseline;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.link.WireCosts;
import obligo.sources.settings.Sources;
import obligo.storage.journal.CopySize;

/**
 * The bytes that some epochs of a sample would send between a deployment's sites: as the copies of
 * each kind of journal, or to a collector in the site where that is cheapest.
 */
public final class SiteTraffic {
  /** The numbers of an append and of its frame. */
  private static final int CALL_HEAD_BYTES = 20;

  /** The last packet of an append is acknowledged by its reply. */
  private static final int REPLY_BYTES = WireCosts.BY_CONNECTION_BYTES - 58;

  /** What one follower of a node is sent and answers, and what a collector would be sent. */
  private record Weights(long copyBytes, Baseline baseline) {}

  private final Deployment deployment;
  private final double seconds;
  private final boolean hasRecords;
  private final List<Weights> nodes;

  private SiteTraffic(
      Deployment deployment, double seconds, boolean hasRecords, List<Weights> nodes) {
    this.deployment = deployment;
    this.seconds = seconds;
    this.hasRecords = hasRecords;
    this.nodes = nodes;
  }

  /** For at most so many epochs after the warm-up. */
  public static SiteTraffic of(
      WorkloadFolder folder, Deployment deployment, int warmupEpochs, int mostEpochs)
      throws IOException {
    RuleSet rules = folder.ruleSet();
    Sources sources = Sources.of(folder);
    var vocabulary = new Vocabulary(rules.schema(), rules.topology(), true);
    try (var trace = new Trace(folder, vocabulary, EpochOffset.NONE)) {
      List<Scale> scales = trace.ledgers().stream().map(Scale::new).toList();
      long from = scales.stream().mapToLong(Scale::epoch).min().orElseThrow();
      from += from == Long.MAX_VALUE ? 0 : warmupEpochs;
      var window = new Window(from, from + Math.min(mostEpochs, Long.MAX_VALUE - from));
      List<Weights> nodes =
          IntStream.range(0, scales.size())
              .parallel()
              .mapToObj(node -> scales.get(node).weigh(folder, sources, node, window))
              .toList();
      long end = scales.stream().mapToLong(scale -> scale.end).max().orElseThrow();
      double epochs = Math.max(1, Math.min(end, window.end) - from);
      return new SiteTraffic(
          deployment, epochs * rules.epochMillis() / 1000, !sources.isEmpty(), nodes);
    }
  }

  private record Window(long from, long end) {
    boolean has(long epoch) {
      return epoch >= from && epoch < end;
    }
  }

  /** Weighs one node's batches, each as a request of its own. */
  private static final class Scale {
    private final Iterator<Batch> ledger;
    private final List<Batch> ahead = new ArrayList<>();
    private long end;

    Scale(Iterator<Batch> ledger) {
      this.ledger = ledger;
    }

    /** That of the next batch, or the greatest long if there is none. */
    long epoch() {
      if (ahead.isEmpty() && ledger.hasNext()) {
        ahead.add(ledger.next());
      }
      return ahead.isEmpty() ? Long.MAX_VALUE : ahead.getFirst().epoch();
    }

    Weights weigh(WorkloadFolder folder, Sources sources, int node, Window window) {
      var copies = new CopySize(folder.ruleSet().schema());
      var collector = new Collector(folder.ruleSet());
      long copyBytes = 0;
      Baseline declared = Baseline.ZERO;
      while (epoch() < window.end) {
        Batch batch = ahead.removeFirst();
        end = batch.next().epoch();
        int length = CALL_HEAD_BYTES + (int) copies.of(List.of(batch));
        if (window.has(batch.epoch())) {
          copyBytes += callBytes(length);
          // A source saves its events in a post, before the seal that names them again.
          boolean hasPost = sources.nodes().contains(node) && !batch.events().isEmpty();
          copyBytes += hasPost ? callBytes(CALL_HEAD_BYTES) : 0;
          batch.events().forEach(event -> collector.add(event, (_, _) -> {}));
          declared = declared.plus(collector.send(node, batch.epoch()));
        }
      }
      return new Weights(copyBytes, sources.isEmpty() ? whole(folder, node, window) : declared);
    }

    private static long callBytes(int length) {
      return (long) length
          + MeteredNetwork.Framing.ofConnection(length).overheadBytes()
          + REPLY_BYTES;
    }

    private static Baseline whole(WorkloadFolder folder, int node, Window window) {
      String name = folder.topology().nodes().get(node);
      return TraceBaseline.byEpoch(folder, name, window.end).entrySet().stream()
          .filter(epoch -> window.has(epoch.getKey()))
          .map(Map.Entry::getValue)
          .reduce(Baseline.ZERO, Baseline::plus);
    }
  }

  /** Of all nodes. With plain records, it counts only their declared fields. */
  public Baseline baseline() {
    return nodes.stream().map(Weights::baseline).reduce(Baseline.ZERO, Baseline::plus);
  }

  public long copyBytes(JournalMode journal) {
    Function<String, List<String>> seats =
        journal == deployment.settings().journal()
            ? deployment.nodes().stream()
                    .collect(toMap(Deployment.Node::name, Deployment.Node::seats))
                ::get
            : Placement.journalSeats(deployment.processes(), journal);
    return IntStream.range(0, nodes.size())
        .mapToLong(
            node ->
                nodes.get(node).copyBytes
                    * followersAbroad(deployment, seats.apply(deployment.nodes().get(node).name())))
        .sum();
  }

  static long followersAbroad(Deployment deployment, List<String> seats) {
    String home = deployment.process(seats.getFirst()).site();
    return seats.stream().filter(seat -> !deployment.process(seat).site().equals(home)).count();
  }

  public long collectorBytes(ToLongFunction<Baseline> form) {
    Map<String, Long> bySite = new HashMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      String site = deployment.process(deployment.seats(node).getFirst()).site();
      bySite.merge(site, form.applyAsLong(nodes.get(node).baseline), Long::sum);
    }
    var sums = bySite.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return sums.getSum() - sums.getMax();
  }

  /**
   * A table, or nothing if there is one site or no event.
   *
   * @param monitoringBytes those that cross, with the verdict log's copies, if they are known
   */
  public String text(OptionalDouble monitoringBytes) {
    long sites = deployment.processes().stream().map(it -> it.site()).distinct().count();
    if (sites == 1 || baseline().events() == 0) {
      return "";
    }
    var text = new StringBuilder("Between sites:\n\n%11s %9s\n".formatted("bytes/event", "kB/s"));
    monitoringBytes.ifPresent(
        bytes -> text.append(row(bytes, "monitoring, and the copies of the verdict log")));
    for (JournalMode journal : JournalMode.values()) {
      if (journal != JournalMode.SITES || sites >= journal.seats()) {
        String name = journal.name().toLowerCase(Locale.ROOT);
        String chosen = journal == deployment.settings().journal() ? " (chosen)" : "";
        text.append(
            row((double) copyBytes(journal), "copies of events, with --journal " + name + chosen));
      }
    }
    if (!hasRecords) {
      text.append(
          row(
              (double) collectorBytes(Baseline::centralBytes),
              "a collector, in place of all that"));
    }
    text.append(
        row(
            (double) collectorBytes(Baseline::leanCentralBytes),
            "a collector of the declared fields alone"));
    if (hasRecords) {
      text.append("A source's copies also carry its records' times and ids, and more posts.\n");
    }
    return text.toString();
  }

  private String row(double bytes, String what) {
    return String.format(
        Locale.ROOT,
        "%11.3f %,9.1f  %s\n",
        bytes / baseline().events(),
        bytes / 1000 / seconds,
        what);
  }
}
