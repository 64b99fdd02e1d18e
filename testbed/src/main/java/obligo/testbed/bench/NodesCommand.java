package obligo.testbed.bench;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import obligo.cli.cluster.DataFolder;
import obligo.testbed.bench.drive.Assignment;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ./obligo bench nodes}. */
@Command(
    name = "nodes",
    description = {
      "Print the nodes whose traces a driver of some machines needs, with commas between them.",
      "It prints the word none if the machines have no nodes."
    },
    footer = {"", "Example:", "  ./obligo bench nodes run m1"})
final class NodesCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "DIR", description = "What ./obligo place wrote.")
  Path data = Path.of("");

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "MACHINE", description = "Whose nodes.")
  List<String> machines = new ArrayList<>();

  @Override
  public Integer call() {
    List<String> nodes = Assignment.nodesOn(new DataFolder(data).deployment(), machines);
    System.out.println(nodes.isEmpty() ? "none" : String.join(",", nodes));
    return 0;
  }
}
