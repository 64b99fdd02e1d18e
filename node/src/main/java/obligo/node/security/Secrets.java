package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.DurableFiles;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;

/**
 * A deployment's folder of secrets. A process needs the authority's certificate, its own identity
 * and the hashes of the tokens. The authority's key is needed only to make identities.
 */
public record Secrets(Path folder) {
  /** The secrets of a deployment whose paths are absolute. */
  public static Secrets of(Deployment deployment) {
    return new Secrets(Path.of(deployment.secrets()));
  }

  /** What clients trust, in PEM. It is not secret. */
  public Path authorityCertificate() {
    return folder.resolve("ca.crt");
  }

  Path authorityKey() {
    return folder.resolve("ca.key");
  }

  /** A process's key and certificate, in PEM. */
  public Path identity(String process) {
    return folder.resolve("processes").resolve(process + ".pem");
  }

  public Tokens tokens() {
    return new Tokens(folder.resolve("tokens"));
  }

  /** Makes the authority if there is none, and an identity for each process that has none. */
  public void certifyMissing(List<ProcessSpec> processes) throws IOException {
    certify(processes.stream().filter(process -> !Files.exists(identity(process.name()))).toList());
  }

  /** Gives these processes new identities, for their present hosts. */
  public void certify(List<ProcessSpec> processes) throws IOException {
    if (processes.isEmpty()) {
      return;
    }
    Authority authority = Authority.openOrCreate(this);
    for (ProcessSpec process : processes) {
      DurableFiles.replaceSecret(identity(process.name()), authority.issue(process));
    }
  }
}
