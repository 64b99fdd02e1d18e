package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import obligo.formats.DurableFiles;
import obligo.formats.SecretFiles;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;

/**
 * Replaces the authority and every certificate, in steps. A process at one step accepts those at
 * the next, so each step must reach everybody before the next is taken. A step can be repeated.
 */
public record Rotation(Secrets secrets, List<ProcessSpec> processes) {

  /** Adds a second authority, which signs nothing yet. */
  public void begin() throws IOException {
    Authority present = Authority.open(secrets);
    if (!isUnderWay()) {
      String next = Authority.create(secrets, nextKey());
      DurableFiles.replaceSecret(secrets.authorityCertificate(), present.certificatePem() + next);
    }
    new RevocationList(secrets).publish();
  }

  /** Gives every process a new key, certified by the second authority. */
  public void issue() throws IOException {
    if (!isUnderWay()) {
      throw new BadInput("no rotation has begun. Run this with --rotate begin first");
    }
    if (DurableFiles.exists(nextKey())) {
      DurableFiles.replaceSecret(
          secrets.formerAuthorityKey(), SecretFiles.read(secrets.authorityKey()));
      Files.move(nextKey(), secrets.authorityKey(), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(secrets.folder());
    }
    secrets.certify(notSignedBy(Authority.open(secrets)));
  }

  /** Drops the first authority, and with it everything that it signed. */
  public void finish() throws IOException {
    Authority present = Authority.open(secrets);
    if (DurableFiles.exists(nextKey()) || !notSignedBy(present).isEmpty()) {
      throw new BadInput(
          "the new authority has yet to certify the processes. Run this with --rotate issue first");
    }
    DurableFiles.replaceSecret(secrets.authorityCertificate(), present.certificatePem());
    new RevocationList(secrets).publish();
    Files.deleteIfExists(secrets.formerAuthorityKey());
  }

  private boolean isUnderWay() {
    return secrets.trust().authorities().size() > 1;
  }

  private Path nextKey() {
    return secrets.nextAuthorityKey();
  }

  private List<ProcessSpec> notSignedBy(Authority authority) {
    return processes.stream()
        .filter(
            process -> {
              Path file = secrets.identity(process.name());
              return !Files.exists(file) || !authority.hasSigned(Pem.certificate(file));
            })
        .toList();
  }
}
