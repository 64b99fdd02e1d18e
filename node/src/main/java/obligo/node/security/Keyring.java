package obligo.node.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.formats.Revocations;
import obligo.formats.Trust;
import obligo.model.BadInput;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's identity, which follows its files while the process runs. */
public final class Keyring {
  private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);

  private final Secrets secrets;
  private final Path remembered;
  private final WatchedSecret revocations;
  private final WatchedSecret certificates;
  private final List<Consumer<Identity>> users = new CopyOnWriteArrayList<>();
  private volatile Identity identity;

  /** It keeps the revocations in the data folder too, so that no lost or old file undoes one. */
  public Keyring(Secrets secrets, String process, Path dataFolder) {
    this.secrets = secrets;
    remembered = dataFolder.resolve(Revocations.FILE);
    revocations = new WatchedSecret(secrets.revoked());
    certificates =
        new WatchedSecret(
            secrets.identity(process), secrets.authorityCertificate(), secrets.revoked());
    Revocations known = Revocations.read(secrets.revoked()).plus(Revocations.read(remembered));
    identity = Identity.load(secrets, process, secrets.trust(known));
  }

  public Identity identity() {
    return identity;
  }

  public void onChange(Consumer<Identity> user) {
    users.add(user);
  }

  /**
   * A revocation counts whatever the other files hold. Certificates that do not fit together, as in
   * the middle of a copy, change nothing.
   */
  public void reloadIfChanged() {
    revocations.follow(this::loadRevocations);
    certificates.follow(this::loadCertificates);
  }

  /** What is wrong with its files. */
  public List<String> complaints() {
    return Stream.of(revocations, certificates)
        .map(WatchedSecret::complaint)
        .flatMap(Optional::stream)
        .toList();
  }

  private void loadRevocations() {
    Revocations listed = Revocations.read(secrets.revoked());
    Revocations all = listed.plus(identity.trust().revoked());
    use(identity.with(new Trust(identity.trust().authorities(), all)));
    if (!all.equals(Revocations.read(remembered))) {
      try {
        DurableFiles.replaceSecret(remembered, all.text());
      } catch (IOException e) {
        throw new BadInput(remembered + " cannot be written: " + e, e);
      }
    }
    if (!all.equals(listed)) {
      throw new BadInput(
          secrets.revoked() + " is missing, or lacks an earlier revocation: copy it here again");
    }
  }

  private void loadCertificates() {
    Trust trust = secrets.trust(identity.trust().revoked());
    Identity fresh = Identity.load(secrets, identity.process(), trust);
    // A later generation is for this process's successor, which starts with an empty disk.
    use(fresh.generation() == identity.generation() ? fresh : identity.with(trust));
  }

  private void use(Identity fresh) {
    if (!fresh.equals(identity)) {
      users.forEach(user -> user.accept(fresh));
      identity = fresh;
      LOG.info("Now using the certificates in {}", secrets.folder());
    }
  }
}
