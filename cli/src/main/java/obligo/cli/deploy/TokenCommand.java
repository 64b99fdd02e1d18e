package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.cli.Subcommand;
import obligo.formats.SecretFiles;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo token}. */
@Command(
    name = "token",
    description = "Print a new token for a role. Only its hash is kept.",
    footer = {"", "Example:", "  ./obligo token cluster/deployment.json ledger:r000 > r000.token"})
public final class TokenCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "ROLE", description = "operator, reader or ledger:NODE.")
  String role = "";

  @Option(names = "--revoke", description = "Withdraw all of the role's tokens instead.")
  boolean revoke;

  @Option(
      names = "--keep",
      paramLabel = "FILE",
      description = "With --revoke, spare the token in this file, such as the old one's successor.")
  List<Path> keep = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Deployment deployment = DeploymentFile.read(file);
    Grant grant = Grant.parse(role);
    if (grant instanceof Grant.Ledger(String node) && deployment.names().number(node).isEmpty()) {
      throw new BadInput("the deployment has no node named " + node);
    }
    if (!revoke && !keep.isEmpty()) {
      throw new BadInput("--keep goes with --revoke");
    }
    List<String> kept = keep.stream().map(it -> SecretFiles.read(it).strip()).toList();
    Tokens tokens = Secrets.of(deployment).tokens();
    System.out.println(revoke ? tokens.revoke(grant, kept) + " revoked" : tokens.issue(grant));
    System.err.println("if there are other machines, copy " + tokens.file() + " to each");
    return 0;
  }
}
