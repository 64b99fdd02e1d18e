package obligo.cli.operate;

import java.io.IOException;
import obligo.cli.Subcommand;
import obligo.node.inquiry.Explanation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo explain}. */
@Command(
    name = "explain",
    description = "Tell an instance's story: who was asked what, and how the formula shrank.",
    footer = {
      "",
      "Examples:",
      "  ./obligo explain hold_settled --node r000 --epoch 17 --index 0 --data DIR",
      "  ./obligo explain one_primary_7 --epoch 250 --data DIR"
    })
public final class ExplainCommand implements Subcommand {
  @Parameters(paramLabel = "RULE", description = "The instance's rule.")
  String rule = "";

  @Option(names = "--node", paramLabel = "NODE", description = "Where its event was saved.")
  @Nullable String node;

  @Option(names = "--epoch", paramLabel = "N", description = "Its epoch.")
  @Nullable Long epoch;

  @Option(names = "--index", paramLabel = "N", description = "Its event's place in that epoch.")
  @Nullable Integer index;

  @Mixin InquiryOptions inquiry = new InquiryOptions();

  @Override
  public Integer call() throws IOException {
    inquiry
        .with("rule", rule)
        .with("node", node)
        .with("epoch", epoch)
        .with("index", index)
        .print("/v1/explain", Explanation.class, InquiryText::of);
    return 0;
  }
}
