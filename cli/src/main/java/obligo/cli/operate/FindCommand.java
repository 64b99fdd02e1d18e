package obligo.cli.operate;

import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Function;
import obligo.cli.Subcommand;
import obligo.cli.TypedTime;
import obligo.node.inquiry.Findings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo find}. */
@Command(
    name = "find",
    description = "Find the events that have a value, their instances, and the verdicts of those.",
    footer = {
      "",
      "Examples:",
      "  ./obligo find 6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10 --data DIR",
      "  ./obligo find 4200 --node r000 --from 14:00 --to 14:05 --data DIR"
    })
public final class FindCommand implements Subcommand {
  @Parameters(paramLabel = "VALUE", description = "The value of any field, such as an id.")
  String value = "";

  @Option(names = "--node", paramLabel = "NODE,...", description = "Search only these nodes.")
  @Nullable String nodes;

  @Option(
      names = {"--from", "--since"},
      paramLabel = "WHEN",
      description = "Search from then on: the last 14:00, an ISO 8601 time, 15m ago, or an epoch.")
  @Nullable String from;

  @Option(
      names = {"--to", "--until"},
      paramLabel = "WHEN",
      description = "Search before that time, or through that epoch.")
  @Nullable String to;

  @Option(names = "--limit", paramLabel = "N", description = "The newest N events. Default: 20.")
  @Nullable Integer limit;

  @Mixin InquiryOptions inquiry = new InquiryOptions();

  @Override
  public Integer call() throws IOException {
    bound("from", "since", from, it -> TypedTime.start("--from", it));
    bound("to", "until", to, it -> TypedTime.end("--to", it, Objects.toString(from, "")));
    inquiry
        .with("key", value)
        .with("node", nodes)
        .with("limit", limit)
        .print("/v1/instances", Findings.class, InquiryText::of);
    return 0;
  }

  private void bound(
      String asEpoch, String asTime, @Nullable String typed, Function<String, Instant> parse) {
    if (typed == null || typed.matches("[0-9]+")) {
      inquiry.with(asEpoch, typed);
    } else {
      inquiry.with(asTime, parse.apply(typed));
    }
  }
}
