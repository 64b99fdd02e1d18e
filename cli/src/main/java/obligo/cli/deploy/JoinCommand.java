package obligo.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import obligo.cli.Subcommand;
import obligo.cli.cluster.DataFolder;
import obligo.formats.DurableFiles;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ./obligo join}. */
@Command(
    name = "join",
    description = {
      "On a new machine: take its files from ./obligo invite, and run its processes until interrupted.",
      "It reads the token from standard input. From then on, ./obligo machine starts them."
    },
    footer = {"", "Example:", "  ./obligo join /var/lib/obligo"})
public final class JoinCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "Where its files and data go.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    var run = new MachineCommand();
    run.deployment = new DataFolder(folder).deploymentFile();
    run.restart = true;
    if (DurableFiles.exists(run.deployment)) {
      throw new BadInput(folder + " has joined a cluster already. Start it with ./obligo machine");
    }
    PrivateFiles.createFolders(folder);
    System.err.println("Enter the token:");
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var invitation = Invitation.parse(input.lines().findFirst().orElse(""));
    System.err.println("waiting for ./obligo invite to call " + invitation);
    invitation.accept(bytes -> run.machine = save(Parcel.parse(bytes)));
    return run.call();
  }

  private String save(Parcel parcel) {
    try {
      parcel.unpackInto(folder);
      return parcel.machine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
