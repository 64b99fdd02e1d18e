package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import obligo.formats.VerdictJson;
import obligo.model.Verdict;
import obligo.node.host.Depth;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.PartitionReplica;
import obligo.node.host.Replica;
import obligo.node.link.Traffic;
import obligo.node.report.Activity;
import obligo.node.report.ProcessReport;
import obligo.node.report.Trouble;
import obligo.node.watch.Tiers;
import obligo.sources.SourceStatus;
import obligo.sources.batches.RecordCounts;
import obligo.storage.DiskHealth;

/**
 * Answers {@code GET /metrics}. Nearly all is read when it is asked for, and costs nothing before.
 */
final class Metrics {
  private static final double MIB = 1 << 20;
  private static final String BY_RULE = "obligo_rule_verdicts_total";

  private enum Counted {
    EVENTS("obligo_events", "Events acknowledged."),
    BATCHES("obligo_batches", "Batches acknowledged."),
    RECORDS(
        "obligo_source_records",
        "Records posted since the cluster began. Late ones are saved too."),
    CENTRAL("obligo_estimated_central_bytes", "What forwarding them to a collector would cost."),
    BARE("obligo_bare_events", "Events whose payload that leaves out, since none had been seen."),
    LEAN(
        "obligo_estimated_lean_central_bytes", "What their declared fields would cost to forward."),
    MESSAGES("obligo_sent_messages", "Messages sent to other processes."),
    SEGMENTS("obligo_sent_segments", "TCP segments sent to other processes."),
    DATAGRAMS("obligo_sent_datagrams", "UDP datagrams sent to other processes."),
    FALLBACKS("obligo_link_fallbacks", "Returns to TCP because a datagram was missed or overdue."),
    BYTES("obligo_sent_bytes", "Bytes sent to other processes, as IP packets."),
    CROSS_SITE("obligo_sent_cross_site_bytes", "Those of them that went to another site."),
    UNSENT("obligo_unsent_messages", "Messages dropped for want of a connection or of room."),
    UNDELIVERED("obligo_dropped_packets", "Packets that were malformed, or found the inbox full."),
    FAILURES("obligo_monitor_failures", "Monitors that failed and were replaced."),
    MALFORMED("obligo_malformed_messages", "Times that a peer's message could not be read."),
    LATE_MATCHES("obligo_late_matches", "Matches that a watermark had denied. Each is a defect."),
    VERDICTS("obligo_verdicts", "Verdicts logged while this process led the partition."),
    CPU("process_cpu_seconds", "CPU time used.");

    final String metric;
    final String help;

    Counted(String metric, String help) {
      this.metric = metric;
      this.help = help;
    }
  }

  private enum Gauged {
    CONNECTIONS("obligo_connections", "Open connections with other processes."),
    LEADING("obligo_leading", "1 if this replica leads."),
    SERVING("obligo_serving", "1 if this replica leads, or follows a leader."),
    TROUBLE(
        "obligo_trouble", "1 for each thing that holds up verdicts. ./obligo status explains it."),
    ALERTER(
        "obligo_alerter_heard",
        "1 if ./obligo alert has lately told this process that it delivers."),
    SYNC("obligo_disk_sync_seconds", "How long a small sync takes: the median of the last few."),
    FREE("obligo_disk_free_bytes", "Free space on the disk of the data folder."),
    CLOSED("obligo_closed", "1 if the node has closed for good."),
    TERM("obligo_term", "This replica's term."),
    SAVED("obligo_saved_epoch", "The node's last whole epoch, as far as this replica knows."),
    LAG("obligo_lag_epochs", "Saved epochs that the node's monitor has not come to."),
    LATENESS("obligo_source_lateness_seconds", "How long the source waits now before it seals."),
    UNSEALED("obligo_source_unsealed_events", "Saved events whose epochs are still open."),
    SILENT("obligo_source_silent_writers", "Writers or partitions that the source waits for."),
    OPEN("obligo_open_instances", "Instances without a verdict."),
    WAITING(
        "obligo_waiting_instances",
        "Instances that wait for a node that is behind. Of stored ones, only about a thousand are counted."),
    COSTLY("obligo_costly_instances", "Instances that are late because of what their rule costs."),
    COSTLY_RULES("obligo_costly_rules", "Rules that are late because of what they cost."),
    SPOILED(
        "obligo_spoiled_streams", "Peers that are not read for now, after a malformed message."),
    LEDGER_ORIGIN(
        "obligo_ledger_origin_seconds", "When the last epoch ended, less all epochs' length."),
    VERDICT_ORIGIN(
        "obligo_verdict_origin_seconds", "The same for verdicts; the difference is their delay."),
    TIER_LEDGER_ORIGIN(
        "obligo_tier_ledger_origin_seconds",
        "A node's origin, in each lower tier that may read it."),
    TIER_VERDICT_ORIGIN(
        "obligo_tier_verdict_origin_seconds",
        "That of the verdicts that read no source with a lateness of over the tier's milliseconds."),
    RSS("process_resident_memory_bytes", "Resident memory."),
    MAX_RSS("obligo_peak_resident_memory_bytes", "The most resident memory so far."),
    HEAP("obligo_heap_used_bytes", "The heap in use, garbage included.");

    final String metric;
    final String help;

    Gauged(String metric, String help) {
      this.metric = metric;
      this.help = help;
    }
  }

  private final Host host;
  private final AnswerLimit scrapes = AnswerLimit.of("the metrics");
  private final Histogram acknowledgements =
      Histogram.builder()
          .name("obligo_acknowledgement_seconds")
          .help("From the start of a request of batches or events to its acknowledgement.")
          .classicOnly()
          .classicUpperBounds(.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5)
          .withoutExemplars()
          .build();
  private final Counter refusals =
      Counter.builder()
          .name("obligo_refused_requests")
          .help("Requests of batches or events that were not acknowledged, by HTTP status.")
          .labelNames("status")
          .withoutExemplars()
          .build();

  Metrics(Host host) {
    this.host = host;
  }

  void acknowledged(long nanos) {
    acknowledgements.observe(nanos / 1e9);
  }

  void refused(int status) {
    refusals.labelValues(String.valueOf(status)).inc();
  }

  void scrape(Request request) throws IOException {
    ProcessReport report = host.report(Depth.GLANCE);
    scrapes.answer(
        () -> request.prepare(200, PrometheusTextFormatWriter.CONTENT_TYPE, textOf(report)));
  }

  private String textOf(ProcessReport report) {
    Reading reading = new Reading();
    reading.process(report, new Tiers(host.cluster().sources()));
    host.replicas().forEach(reading::replica);
    host.diskHealth().ifPresent(reading::disk);
    reading.add(Gauged.ALERTER, host.alerter().isFresh() ? 1 : 0);
    List<MetricSnapshot> all =
        new ArrayList<>(List.of(acknowledgements.collect(), refusals.collect()));
    reading.counters.values().forEach(counter -> all.add(counter.build()));
    reading.gauges.values().forEach(gauge -> all.add(gauge.build()));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
    return text.toString(UTF_8) + reading.byRule;
  }

  /** The samples of one scrape. */
  private static final class Reading {
    final Map<Counted, CounterSnapshot.Builder> counters = new EnumMap<>(Counted.class);
    final Map<Gauged, GaugeSnapshot.Builder> gauges = new EnumMap<>(Gauged.class);

    /**
     * Thousands of series, written by hand because the library makes kilobytes of garbage for each.
     * Their labels are numbers and NAMEs, which need no escapes.
     */
    final StringBuilder byRule = new StringBuilder();

    void process(ProcessReport report, Tiers tiers) {
      add(Counted.CPU, report.cpuS());
      add(Gauged.RSS, report.rssMib() * MIB);
      add(Gauged.MAX_RSS, report.maxRssMib() * MIB);
      add(
          Gauged.HEAP,
          (double) (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()));
      traffic("monitoring", report.monitoring());
      traffic("copy", report.copy());
      report.replicas().forEach(this::standing);
      report.troubles().stream()
          .filter(trouble -> !trouble.has(Trouble.Cause.NO_ALERTER))
          .map(trouble -> List.of("cause", trouble.cause(), "subject", trouble.subject()))
          .distinct()
          .forEach(labels -> add(Gauged.TROUBLE, 1, labels.toArray(String[]::new)));
      Activity activity = report.activity();
      if (activity != null) {
        activity
            .nodes()
            .forEach(node -> intake(node, tiers.lowerFrom(Tiers.ofNode(node.node(), report))));
        activity.partitions().forEach(this::output);
      }
    }

    private void intake(Activity.Intake node, List<Long> tiers) {
      add(Counted.CENTRAL, node.centralBytes(), "node", node.node());
      add(Counted.BARE, node.bareEvents(), "node", node.node());
      add(Counted.LEAN, node.leanCentralBytes(), "node", node.node());
      if (node.originMs() != null) {
        add(Gauged.LEDGER_ORIGIN, node.originMs() / 1e3, "node", node.node());
        for (Long tier : tiers) {
          add(
              Gauged.TIER_LEDGER_ORIGIN,
              node.originMs() / 1e3,
              "node",
              node.node(),
              "tier",
              tier.toString());
        }
      }
    }

    /** With no recent verdict the origins are NaN, as a summary's quantiles would be. */
    private void output(Activity.Output log) {
      Activity.Percentiles origins = log.origins();
      String partition = String.valueOf(log.partition());
      Map<String, ToLongFunction<Activity.Percentiles>> statistics =
          Map.of("p99", Activity.Percentiles::p99, "max", Activity.Percentiles::max);
      statistics.forEach(
          (name, statistic) -> {
            double seconds = origins == null ? Double.NaN : statistic.applyAsLong(origins) / 1e3;
            add(Gauged.VERDICT_ORIGIN, seconds, "partition", partition, "statistic", name);
            for (Activity.Tier each : log.lowerTiers()) {
              String[] labels = {
                "partition", partition, "statistic", name, "tier", "" + each.tier()
              };
              add(Gauged.TIER_VERDICT_ORIGIN, statistic.applyAsLong(each.origins()) / 1e3, labels);
            }
          });
    }

    private void traffic(String kind, Traffic traffic) {
      add(Counted.MESSAGES, traffic.messages(), "kind", kind);
      add(Counted.SEGMENTS, traffic.segments(), "kind", kind);
      add(Counted.DATAGRAMS, traffic.datagrams(), "kind", kind);
      add(Counted.FALLBACKS, traffic.fallbacks(), "kind", kind);
      add(Counted.BYTES, traffic.bytes(), "kind", kind);
      add(Counted.CROSS_SITE, traffic.crossSiteBytes(), "kind", kind);
      add(Counted.UNSENT, traffic.dropped(), "kind", kind);
      add(Gauged.CONNECTIONS, traffic.connections(), "kind", kind);
    }

    private void standing(ProcessReport.Replica replica) {
      String name = replica.name();
      add(Gauged.LEADING, replica.leading() ? 1 : 0, "replica", name);
      add(Gauged.TERM, replica.term(), "replica", name);
      ProcessReport.Lead lead = replica.lead();
      if (lead == null) {
        return;
      }
      add(Gauged.OPEN, lead.openInstances(), "owner", name);
      if (lead.position() != null) {
        add(Gauged.LAG, Math.max(0, lead.savedThrough() - lead.progressedThrough()), "node", name);
      }
      if (lead.source() != null) {
        source(name, lead.source());
      }
      add(Gauged.COSTLY_RULES, lead.costly().size(), "owner", name);
      lead.costly()
          .forEach((rule, instances) -> add(Gauged.COSTLY, instances, "owner", name, "rule", rule));
      for (ProcessReport.Wait wait : lead.waits()) {
        long instances = wait.instances().values().stream().mapToLong(Long::longValue).sum();
        add(Gauged.WAITING, instances, "owner", name, "node", wait.node());
      }
    }

    private void source(String node, SourceStatus source) {
      RecordCounts records = source.records();
      add(Counted.RECORDS, records.saved(), "node", node, "outcome", "saved");
      add(Counted.RECORDS, records.late(), "node", node, "outcome", "late");
      add(Counted.RECORDS, records.repeated(), "node", node, "outcome", "repeated");
      add(Counted.RECORDS, records.passedOver(), "node", node, "outcome", "passed_over");
      add(
          Counted.RECORDS,
          records.bad() == null ? 0 : records.bad().count(),
          "node",
          node,
          "outcome",
          "bad");
      add(Gauged.LATENESS, source.latenessMs() / 1e3, "node", node);
      add(Gauged.SILENT, source.silentWriters(), "node", node);
      add(Gauged.UNSEALED, source.unsealedEvents(), "node", node);
    }

    void disk(DiskHealth disk) {
      add(Gauged.SYNC, disk.syncTime().toNanos() / 1e9);
      add(Gauged.FREE, disk.freeBytes());
    }

    void replica(Replica replica) {
      add(Gauged.SERVING, replica.serving() ? 1 : 0, "replica", replica.name());
      add(Counted.FAILURES, replica.monitorFailures(), "replica", replica.name());
      add(Counted.MALFORMED, replica.malformedMessages(), "replica", replica.name());
      add(Counted.LATE_MATCHES, replica.lateMatches(), "replica", replica.name());
      add(Gauged.SPOILED, replica.spoiledStreams(), "replica", replica.name());
      add(Counted.UNDELIVERED, replica.droppedPackets(), "replica", replica.name());
      switch (replica) {
        case JournalReplica journal -> {
          var saved = journal.savedHere();
          add(Gauged.SAVED, saved.wholeEpochs() - 1, "node", journal.name());
          add(Gauged.CLOSED, saved.closed() ? 1 : 0, "node", journal.name());
          add(Counted.EVENTS, journal.events(), "node", journal.name());
          add(Counted.BATCHES, journal.batches(), "node", journal.name());
        }
        case PartitionReplica partition ->
            verdicts(String.valueOf(partition.number()), partition.verdictsByRule());
        default -> {}
      }
    }

    private void verdicts(String partition, Map<String, long[]> counts) {
      for (Verdict verdict : Verdict.values()) {
        String word = VerdictJson.word(verdict);
        long total = 0;
        for (var rule : counts.entrySet()) {
          long count = rule.getValue()[verdict.ordinal()];
          total += count;
          if (count > 0) {
            addByRule(partition, rule.getKey(), word, count);
          }
        }
        add(Counted.VERDICTS, total, "partition", partition, "verdict", word);
      }
    }

    private void addByRule(String partition, String rule, String verdict, long count) {
      if (byRule.isEmpty()) {
        byRule.append("# HELP " + BY_RULE + " Verdicts logged while it led, by rule.\n");
        byRule.append("# TYPE " + BY_RULE + " counter\n");
      }
      byRule.append(BY_RULE + "{partition=\"").append(partition).append("\",rule=\"").append(rule);
      byRule.append("\",verdict=\"").append(verdict).append("\"} ").append(count).append(".0\n");
    }

    private void add(Counted kind, Number value, String... labels) {
      counters
          .computeIfAbsent(kind, _ -> CounterSnapshot.builder().name(kind.metric).help(kind.help))
          .dataPoint(
              CounterDataPointSnapshot.builder()
                  .value(value.doubleValue())
                  .labels(Labels.of(labels))
                  .build());
    }

    private void add(Gauged kind, Number value, String... labels) {
      gauges
          .computeIfAbsent(kind, _ -> GaugeSnapshot.builder().name(kind.metric).help(kind.help))
          .dataPoint(
              GaugeDataPointSnapshot.builder()
                  .value(value.doubleValue())
                  .labels(Labels.of(labels))
                  .build());
    }
  }
}
