package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.cli.Subcommand;
import obligo.cli.cluster.KafkaSetUp;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.security.Rotation;
import obligo.node.security.Secrets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo certs}. */
@Command(
    name = "certs",
    description = {
      "Make, revoke or rotate the certificates of a deployment's processes.",
      "With no option, it makes one for each process that has none for its host."
    },
    footer = {"", "Example:", "  ./obligo certs cluster/deployment.json"})
public final class CertsCommand implements Subcommand {
  @Parameters(paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Option(names = "--renew", paramLabel = "PROCESS", description = "Make this one's anew.")
  List<String> renew = new ArrayList<>();

  @Option(
      names = "--revoke",
      paramLabel = "PROCESS",
      description = "Withdraw all that this one was ever given, and make it a new one.")
  List<String> revoke = new ArrayList<>();

  @Option(
      names = "--rotate",
      paramLabel = "begin|issue|finish",
      description = "Take one step of replacing the authority and every certificate.")
  @Nullable Step rotate;

  /** The steps of a rotation, each with what the operator must do after it. */
  enum Step {
    BEGIN("Give ca.crt to every client too, and restart them. Then run this with --rotate issue"),
    ISSUE("Then run this with --rotate finish"),
    FINISH("Give ca.crt to every client too, which ends the rotation");

    final String next;

    Step(String next) {
      this.next = next;
    }
  }

  @Override
  public Integer call() throws IOException {
    Deployment deployment = DeploymentFile.read(file);
    Secrets secrets = Secrets.of(deployment);
    if (!revoke.isEmpty()) {
      secrets.revokeAndRenew(revoke.stream().map(deployment::process).toList());
      System.err.println(
          "revoked. Give each machine its secrets, beginning with that of "
              + String.join(", ", revoke)
              + ". Put "
              + secrets.revoked()
              + " beside each client's ca.crt, and restart the client");
      System.err.println(
          Files.exists(secrets.revocationList())
              ? "Clients that are not ours need %s, as in curl --crlfile. If one can read no such list, replace the authority with --rotate"
                  .formatted(secrets.revocationList())
              : "This authority cannot list its revocations for clients that are not ours, such as curl. To protect those, replace it with --rotate");
    }
    if (rotate != null) {
      take(rotate, new Rotation(secrets, deployment.processes()));
    }
    secrets.certify(renew.stream().map(deployment::process).toList());
    secrets.certifyMissing(deployment.processes());
    new KafkaSetUp(deployment).issueTokens();
    System.out.println(secrets.authorityCertificate());
    System.err.println("every process has a certificate; no machine needs a copy of ca.key");
    return 0;
  }

  private static void take(Step step, Rotation rotation) throws IOException {
    switch (step) {
      case BEGIN -> rotation.begin();
      case ISSUE -> rotation.issue();
      case FINISH -> rotation.finish();
    }
    System.err.println("now give each machine its secrets. " + step.next);
  }
}
