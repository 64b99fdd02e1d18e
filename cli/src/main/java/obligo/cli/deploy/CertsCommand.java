package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.cli.Subcommand;
import obligo.cli.cluster.KafkaSetUp;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.security.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo certs}. */
@Command(
    name = "certs",
    description =
        "Make a deployment's authority, and a certificate for each process that has none for its host.",
    footer = {"", "Example:", "  ./obligo certs cluster/deployment.json"})
public final class CertsCommand implements Subcommand {
  @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Option(names = "--renew", paramLabel = "PROCESS", description = "Make this one's anew.")
  List<String> renew = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Deployment deployment = DeploymentFile.read(file);
    Secrets secrets = Secrets.of(deployment);
    secrets.certify(renew.stream().map(deployment::process).toList());
    secrets.certifyMissing(deployment.processes());
    new KafkaSetUp(deployment).issueTokens();
    System.out.println(secrets.authorityCertificate());
    System.err.println("every process has a certificate; no machine needs a copy of ca.key");
    return 0;
  }
}
