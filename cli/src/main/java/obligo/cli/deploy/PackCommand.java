package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import obligo.cli.Subcommand;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.model.BadInput;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.FolderOrigin;
import picocli.CommandLine.Command;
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

  @Override
  public Integer call() throws IOException {
    Path root = file.toAbsolutePath().normalize().resolveSibling("");
    Parcel parcel = Parcel.of(file, machine);
    // A folder that has been used may hold another machine's keys.
    if (DurableFiles.exists(target)) {
      throw new BadInput(target + " is there already; name a new folder");
    }
    parcel.unpackInto(target);
    for (ProcessSpec process : DeploymentFile.read(file).processesOn(machine)) {
      moveIfRestored(Path.of(process.data()), root);
    }
    System.out.println(target.resolve(file.getFileName()));
    return 0;
  }

  /** It is moved, so that no later pack holds data that the cluster has left behind. */
  private void moveIfRestored(Path data, Path root) throws IOException {
    if (data.startsWith(root) && FolderOrigin.isUnusedCopy(data)) {
      Folders.move(data, target.resolve(root.relativize(data)));
      System.err.println("the restored data of " + data.getFileName() + " has moved to " + target);
    }
  }
}
