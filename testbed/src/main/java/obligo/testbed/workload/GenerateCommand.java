package obligo.testbed.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.cli.Subcommand;
import obligo.model.BadInput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ./obligo generate}. */
@Command(
    name = "generate",
    description = "Write a synthetic workload out as a folder.",
    footer = {
      "",
      "Example:",
      "  ./obligo generate --workload meridian --nodes 10 --rate 2000 --seconds 10 /tmp/small"
    })
public final class GenerateCommand implements Subcommand {
  @Mixin SizingOptions options = new SizingOptions();

  @Parameters(paramLabel = "FOLDER", description = "Where to write it.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    Sizing sizing = options.sizing();
    if (Files.exists(folder.resolve("trace")) || Files.exists(folder.resolve("rules.obl"))) {
      throw new BadInput(folder + " already holds a workload; remove it, or name another folder");
    }
    Meridian workload = new Meridian(sizing);
    Folders.writeRules(workload, folder);
    AtomicInteger written = new AtomicInteger();
    int step = Math.ceilDiv(sizing.nodes(), 10);
    Folders.writeTrace(
        workload,
        folder,
        () -> {
          int nodes = written.incrementAndGet();
          if (nodes % step == 0 || nodes == sizing.nodes()) {
            System.err.printf("wrote %d of %d nodes%n", nodes, sizing.nodes());
          }
        });
    return 0;
  }
}
