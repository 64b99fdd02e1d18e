package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import obligo.cli.Subcommand;
import obligo.formats.DurableFiles;
import obligo.model.BadInput;
import obligo.node.deployment.DeploymentFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo pack}. */
@Command(
    name = "pack",
    description = {
      "Copy the files that one machine needs into a folder.",
      "It gets its own processes' keys, and neither the authority's key nor any token but those for Kafka.",
      "After a restore, its processes' data is moved there too."
    },
    footer = {"", "Example:", "  ./obligo pack cluster/deployment.json m1 for-m1"})
public final class PackCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "MACHINE", description = "The machine's name in it.")
  String machine = "";

  @Parameters(index = "2", paramLabel = "DIR", description = "A folder that is not there yet.")
  Path target = Path.of("");

  @Option(
      names = "--without-data",
      description = "After a restore, leave out the data, as for a machine that has it already.")
  boolean withoutData;

  @Override
  public Integer call() throws IOException {
    Path root = file.toAbsolutePath().normalize().resolveSibling("");
    Parcel parcel = Parcel.of(file, machine);
    // A folder that has been used may hold another machine's keys.
    if (DurableFiles.exists(target)) {
      throw new BadInput(target + " is there already; name a new folder");
    }
    var restored = new RestoredData(root, DeploymentFile.read(file), machine);
    if (withoutData) {
      parcel.unpackInto(target);
    } else {
      restored.packWith(parcel, target);
    }
    System.out.println(target.resolve(file.getFileName()));
    return 0;
  }
}
