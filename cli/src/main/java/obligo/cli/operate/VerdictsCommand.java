package obligo.cli.operate;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import obligo.cli.ConnectionOptions;
import obligo.cli.StandardOutput;
import obligo.cli.Subcommand;
import obligo.cli.TypedTime;
import obligo.client.Subscriber;
import obligo.formats.InertOutput;
import obligo.formats.VerdictQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo verdicts}. */
@Command(
    name = "verdicts",
    description = "Print the verdict log, one JSON object a line.",
    footer = {"", "Example:", "  ./obligo verdicts --data /tmp/obligo --follow --only broken"})
public final class VerdictsCommand implements Subcommand {
  @Mixin ConnectionOptions cluster = new ConnectionOptions();

  @Option(names = "--follow", description = "Go on printing verdicts as they are logged.")
  boolean follow;

  @Option(names = "--after", paramLabel = "CURSOR", description = "Resume after this verdict.")
  String after = "";

  @Option(names = "--only", paramLabel = "VERDICT", description = "met, broken or undecided.")
  List<String> only = new ArrayList<>();

  @Option(names = "--rule", paramLabel = "NAME", description = "Only this rule's.")
  List<String> rules = new ArrayList<>();

  @Option(names = "--node", paramLabel = "NAME", description = "Only those that it triggered.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only instances from then on: the last 14:00, an ISO 8601 time, or 15m ago.")
  String since = "";

  @Option(names = "--until", paramLabel = "TIME", description = "Only instances before then.")
  String until = "";

  @Override
  public Integer call() throws IOException {
    VerdictQuery query =
        VerdictQuery.parse(
            Map.of(
                "follow", String.valueOf(follow),
                "after", after,
                "since", since.isEmpty() ? "" : TypedTime.start("--since", since).toString(),
                "until", until.isEmpty() ? "" : TypedTime.end("--until", until, since).toString(),
                "only", String.join(",", only),
                "rule", String.join(",", rules),
                "node", String.join(",", nodes)));
    Consumer<String> warnings = System.err::println;
    try (var subscriber = new Subscriber(cluster.endpoints(), query, warnings)) {
      // System.out would hide that its reader has gone, and "--follow | head" would never end.
      subscriber.printTo(new InertOutput(new FileOutputStream(FileDescriptor.out)));
    } catch (UncheckedIOException e) {
      if (!StandardOutput.readerHasLeft(e)) {
        throw e;
      }
    }
    return 0;
  }
}
