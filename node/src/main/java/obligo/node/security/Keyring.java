package obligo.node.security;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.node.deployment.WatchedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's identity, which follows its files while the process runs. */
public final class Keyring {
  private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);

  private final Secrets secrets;
  private final List<WatchedFile> files;
  private final List<Consumer<Identity>> users = new CopyOnWriteArrayList<>();
  private volatile Identity identity;

  public Keyring(Secrets secrets, String process) {
    this.secrets = secrets;
    this.files =
        Stream.of(secrets.identity(process), secrets.authorityCertificate(), secrets.revoked())
            .map(WatchedFile::new)
            .toList();
    this.identity = Identity.load(secrets, process);
  }

  public Identity identity() {
    return identity;
  }

  public void onChange(Consumer<Identity> user) {
    users.add(user);
  }

  /** Files that do not fit together, as in the middle of a copy, change nothing. */
  public void reloadIfChanged() {
    if (files.stream().filter(WatchedFile::changed).toList().isEmpty()) {
      return;
    }
    try {
      Identity fresh = Identity.load(secrets, identity.process());
      // A later generation is for this process's successor, which starts with an empty disk.
      use(fresh.generation() == identity.generation() ? fresh : identity.with(fresh.trust()));
    } catch (BadInput e) {
      LOG.warn("Going on with the certificates as they were: {}", e.getMessage());
    }
  }

  private void use(Identity fresh) {
    if (!fresh.equals(identity)) {
      users.forEach(user -> user.accept(fresh));
      identity = fresh;
      LOG.info("Now using the certificates in {}", secrets.folder());
    }
  }
}
