package obligo.cli.alert;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.cli.ConnectionOptions;
import obligo.cli.Subcommand;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.model.Names;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo alert}. */
@Command(
    name = "alert",
    description = "Tell Alertmanager of broken rules and stalled nodes, until interrupted.",
    footer = {
      "",
      "Example:",
      "  ./obligo alert --data /tmp/obligo --alertmanager http://localhost:9093 \\",
      "    --cursor-file alerts.json"
    })
public final class AlertCommand implements Subcommand {
  @Mixin ConnectionOptions cluster = new ConnectionOptions();

  @Option(
      names = "--alertmanager",
      required = true,
      paramLabel = "URL",
      description = "Once for each of its replicas.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--cursor-file",
      required = true,
      paramLabel = "FILE",
      description = "Where delivery resumes from. It is made if it is not there.")
  Path file = Path.of("");

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Where a new cursor file begins. Default: the start of the log.")
  @Nullable String after;

  @Option(
      names = "--console",
      paramLabel = "URL",
      description =
          "Where people open the console, for the alerts' links. Default: the first process.")
  @Nullable String console;

  @Option(names = "--label", paramLabel = "NAME=VALUE", description = "Goes on every alert.")
  Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--quiet-seconds",
      paramLabel = "N",
      description =
          "A rule unbroken for so long, and at least a minute, is resolved. Keep it above Alertmanager's group_interval. Default: ${DEFAULT-VALUE}.")
  int quietSeconds = 300;

  @Option(
      names = "--stalled-epochs",
      paramLabel = "N",
      description = "A node further behind is stalled. Default: ${DEFAULT-VALUE}.")
  int stalledEpochs = 50;

  @Option(
      names = "--look-seconds",
      paramLabel = "N",
      description = "How often to look for stalls. Default: ${DEFAULT-VALUE}.")
  int lookSeconds = 10;

  @Override
  public Integer call() throws IOException, InterruptedException {
    check();
    String firstUrl = cluster.endpoints().urls().getFirst().toString();
    String consoleUrl = (console == null ? firstUrl : console).replaceFirst("/*$", "");
    Bookmark from = Bookmark.read(file).orElseGet(() -> new Bookmark(after, List.of()));
    var timing =
        new Alerter.Timing(
            Duration.ofSeconds(quietSeconds), Duration.ofSeconds(lookSeconds), stalledEpochs);
    try (var alertmanagers = new Alertmanagers(urls, labels)) {
      System.err.printf(
          "alerting from %s. Ctrl-C stops it%n",
          from.after().map(cursor -> "cursor " + cursor).orElse("the start of the log"));
      new Alerter(cluster::endpoints, alertmanagers, timing, consoleUrl).run(from, file);
    }
    return 0;
  }

  private void check() {
    if (quietSeconds < 1 || stalledEpochs < 1 || lookSeconds < 1 || lookSeconds > 60) {
      throw new BadInput("seconds and epochs are at least 1, and --look-seconds is at most 60");
    }
    if (Files.isDirectory(file) || !Files.isWritable(file.toAbsolutePath().resolveSibling(""))) {
      throw new BadInput("cannot write the cursor file " + file);
    }
    // Alertmanager refuses all alerts of a request in which one has a malformed link.
    if (console != null
        && !console.matches("https?://([\\w.-]+|\\[[0-9a-fA-F:]+])(:[0-9]+)?(/[\\w./~-]*)?")) {
      throw new BadInput("--console must be a URL such as https://obligo.example.com:4000");
    }
    for (String name : labels.keySet()) {
      if (!Names.isValid(name)) {
        throw new BadInput(Json.quote(name) + " cannot be the name of a label");
      }
    }
  }
}
