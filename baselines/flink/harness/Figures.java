import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import obligo.node.baseline.Baseline;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** One side's results. All are of the steady part, but for the verdicts and the peaks of memory. */
record Figures(
    String name,
    Baseline baseline,
    long verdicts,
    long wrong,
    long bytes,
    long copyBytes,
    long messages,
    double cores,
    int largestMib,
    int totalMib,
    String delay,
    String brokenDelay) {

  static Figures ofObligo(JsonNode report) {
    return new Figures(
        "Obligo (%d, %s)"
            .formatted(report.get("rules").asInt(), report.at("/settings/journal").asString()),
        new Baseline(
            report.get("events").asLong(),
            report.get("central_bytes").asLong(),
            report.get("lean_central_bytes").asLong()),
        report.at("/whole_run/instances").asLong(),
        report.get("wrong").asLong(),
        report.get("monitoring_bytes").asLong(),
        report.get("copy_bytes").asLong(),
        report.get("messages").asLong(),
        report.get("steady_cores").asDouble(),
        report.get("max_rss_mib").asInt(),
        report.get("processes").valueStream().mapToInt(it -> it.get("max_rss_mib").asInt()).sum(),
        delay(report.get("steady_delay_ms")),
        delay(report.at("/steady_delay_ms/broken")));
  }

  static String delay(Histogram millis) {
    return "%d / %d / %d"
        .formatted(
            millis.getValueAtPercentile(50), millis.getValueAtPercentile(99), millis.getMaxValue());
  }

  private static String delay(JsonNode millis) {
    return "%s / %s / %s".formatted(millis.get("p50"), millis.get("p99"), millis.get("max"));
  }

  static String table(List<Figures> sides) {
    return row(sides, "", "%s", Figures::name)
        + row(sides, "events", "%,d", it -> it.baseline.events())
        + row(sides, "verdicts checked", "%,d", Figures::verdicts)
        + row(sides, "wrong", "%,d", Figures::wrong)
        + row(sides, "bytes an event", "%.2f", it -> (double) it.bytes / it.baseline.events())
        + row(sides, "byte share", "%.1f%%", it -> 100.0 * it.bytes / it.baseline.centralBytes())
        + row(sides, "lean share", "%.1f%%", Figures::leanShare)
        + row(sides, "total share", "%.1f%%", Figures::totalShare)
        + row(sides, "message share", "%.2f%%", it -> 100.0 * it.messages / it.baseline.events())
        + row(sides, "cores", "%.2f", Figures::cores)
        + row(sides, "MiB, largest", "%,d", Figures::largestMib)
        + row(sides, "MiB, all", "%,d", Figures::totalMib)
        + row(sides, "ms p50/p99/max", "%s", Figures::delay)
        + row(sides, "  broken", "%s", Figures::brokenDelay);
  }

  private double leanShare() {
    return 100.0 * bytes / baseline.leanCentralBytes();
  }

  private double totalShare() {
    return 100.0 * (bytes + copyBytes) / baseline.centralBytes();
  }

  private static String row(
      List<Figures> sides, String label, String format, Function<Figures, Object> figure) {
    StringBuilder row = new StringBuilder("%-16s".formatted(label));
    for (Figures side : sides) {
      row.append("%26s".formatted(String.format(Locale.ROOT, format, figure.apply(side))));
    }
    return row + "\n";
  }
}
