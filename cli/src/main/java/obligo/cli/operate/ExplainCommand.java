package obligo.cli.operate;

import static obligo.model.VerdictSink.NONE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import obligo.cli.FirstEpochOption;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.Epochs;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Investigation;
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
      "  ./obligo explain one_primary_7 --epoch 250 --data DIR",
      "  ./obligo explain RULE --node till --epoch 0 --index 1 --folder shop"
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

  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description = "Rules and a trace to backtest, in place of a cluster.")
  @Nullable Path folder;

  @Mixin FirstEpochOption firstEpoch = new FirstEpochOption();

  @Mixin InquiryOptions inquiry = new InquiryOptions();

  @Override
  public Integer call() throws IOException {
    if (folder != null) {
      WorkloadFolder loaded = UsersFolder.load(folder);
      EpochOffset offset = firstEpoch.offset(loaded.ruleSet());
      inquiry.print(
          BacktestSources.explain(loaded, offset, wanted(loaded, offset)), InquiryText::of);
      return 0;
    }
    inquiry
        .with("rule", rule)
        .with("node", node)
        .with("epoch", epoch)
        .with("index", index)
        .print("/v1/explain", Explanation.class, InquiryText::of);
    return 0;
  }

  private Investigation.Wanted wanted(WorkloadFolder among, EpochOffset offset) {
    if (epoch != null && (epoch < offset.firstEpoch() || epoch > Epochs.MAX)) {
      throw new BadInput("there is no epoch " + epoch);
    }
    if (node == null && index == null) {
      return new Investigation.Wanted(rule, NONE, Optional.ofNullable(epoch), NONE);
    }
    if (node == null || index == null) {
      throw new BadInput("give both --node and --index, or neither");
    }
    String name = node;
    int number =
        among
            .ruleSet()
            .topology()
            .number(name)
            .orElseThrow(() -> new BadInput("there is no node " + Json.quote(name)));
    return new Investigation.Wanted(rule, number, Optional.ofNullable(epoch), index);
  }
}
