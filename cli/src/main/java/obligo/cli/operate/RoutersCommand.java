package obligo.cli.operate;

import java.io.IOException;
import obligo.cli.ConnectionOptions;
import obligo.cli.Subcommand;
import obligo.client.Operator;
import obligo.node.report.ReportJson;
import obligo.node.report.RouterSetting;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo routers}. */
@Command(
    name = "routers",
    description = "Show or change how many routers of a running cluster search groups.",
    footer = {"", "Example:", "  ./obligo routers --lanes 2 --data /tmp/obligo"})
public final class RoutersCommand implements Subcommand {
  @Mixin ConnectionOptions cluster = new ConnectionOptions();

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "The lanes of each hub: 0, 1, 2, 4 or 8, or auto to follow the load.")
  @Nullable String lanes;

  @Override
  public Integer call() throws IOException {
    if (lanes != null) {
      var _ = RouterSetting.parseLanes(lanes);
    }
    var operator = new Operator(cluster.endpoints());
    RouterSetting setting =
        ReportJson.read(
            lanes == null
                ? operator.get(RouterSetting.PATH)
                : operator.post(RouterSetting.PATH, "{\"lanes\":\"" + lanes + "\"}"),
            RouterSetting.class);
    int count = RouterSetting.parseLanes(setting.lanes());
    System.out.printf(
        "hubs: %d; lanes of each: %s; routers: %s%n",
        setting.hubs(),
        setting.lanes(),
        count < 0 ? "as the load needs" : setting.hubs() * Math.max(1, count));
    return 0;
  }
}
