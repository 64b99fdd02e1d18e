package obligo.cli.author;

import static obligo.cli.Words.counted;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import obligo.cli.Words;
import obligo.cli.traffic.DiskPrediction;
import obligo.cli.traffic.TrafficPrediction;
import obligo.cli.traffic.TrafficPrediction.JoinCost;

/** What {@code check --plan --sample} prints after the plan. */
final class PredictionText {
  private final TrafficPrediction predicted;
  private final StringBuilder out = new StringBuilder();

  private PredictionText(TrafficPrediction predicted) {
    this.predicted = predicted;
  }

  /** Lists the joins of these rules, or all joins if there are none. The dearest come last. */
  static String of(TrafficPrediction predicted, List<String> rules) {
    var text = new PredictionText(predicted);
    text.line(
        "%nPredicted from %,d events in %d epochs, after %d epochs of warm-up:%n",
        predicted.baseline().events(), predicted.epochs(), predicted.warmupEpochs());
    text.line("%11s %9s %13s", "bytes/event", "kB/s", "obligations/s");
    double otherBytes = 0;
    for (JoinCost cost : predicted.joins()) {
      if (rules.isEmpty() || !Collections.disjoint(rules, cost.rules())) {
        text.join(cost);
      } else {
        otherBytes += cost.bytes();
      }
    }
    if (otherBytes > 0) {
      text.row(otherBytes, "", "the joins of other rules");
    }
    text.row(predicted.verdictBytes(), "", "verdicts, on their way to the log");
    text.row(predicted.watermarkBytes(), "", "watermarks and acknowledgements");
    text.row(predicted.headerBytes(), "", "the headers of packets");
    text.total();
    text.sites();
    text.disk();
    return text.out.toString();
  }

  private void join(JoinCost cost) {
    List<String> rules = cost.rules();
    row(
        cost.bytes(),
        String.format(Locale.ROOT, "%,.0f", cost.obligations() / predicted.seconds()),
        "%s (%s%s)"
            .formatted(
                cost.description(),
                rules.getFirst(),
                rules.size() == 1 ? "" : " and " + counted(rules.size() - 1, "other rule")));
  }

  private void total() {
    double bytes = predicted.totalBytes();
    row(
        bytes,
        "",
        String.format(
            Locale.ROOT,
            "in all, in %,.0f messages a second: %.1f%% of the bytes of central forwarding",
            predicted.messages() / predicted.seconds(),
            100 * bytes / Math.max(1, predicted.baseline().centralBytes())));
  }

  private void sites() {
    String table = predicted.sites().text(OptionalDouble.of(predicted.crossSiteBytes()));
    out.append(table.isEmpty() ? "" : "\n" + table);
  }

  private void disk() {
    DiskPrediction disk = predicted.disk();
    if (!disk.equals(DiskPrediction.NONE)) {
      line("%nDisk for long rules at these rates, for one replica of every node:%n");
      diskRow(disk.instances(), "open instances, if each stays open until its deadline");
      diskRow(disk.instancesADay(), "more each day, if no instance without a deadline is settled");
      diskRow(disk.lookBacks(), "journals and filed events, for look-backs");
    }
  }

  private void diskRow(double bytes, String what) {
    if (bytes > 0) {
      line("%11s  %s", Words.size(bytes), what);
    }
  }

  private void row(double bytes, String obligations, String what) {
    line(
        "%11.3f %,9.1f %13s  %s",
        bytes / Math.max(1, predicted.baseline().events()),
        bytes / 1000 / predicted.seconds(),
        obligations,
        what);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void line(String format, Object... values) {
    out.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
