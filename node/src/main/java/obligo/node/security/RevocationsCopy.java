package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import obligo.formats.DurableFiles;
import obligo.formats.SecretFiles;
import obligo.model.BadInput;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's {@link RevokedTokens} in its data folder, as a file of tokens that grants none.
 * Every other process has them too, so this one works on if its disk will not.
 */
public final class RevocationsCopy {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationsCopy.class);

  private final Path file;
  private final RevokedTokens revoked;
  private String savedDigest = "";
  private volatile Optional<String> complaint = Optional.empty();

  /** Adds to the set what the folder has. */
  public RevocationsCopy(Path dataFolder, RevokedTokens revoked) {
    this.file = dataFolder.resolve("revoked-tokens");
    this.revoked = revoked;
    try {
      if (Files.exists(file)) {
        revoked.addAll(Tokens.revokedIn(SecretFiles.read(file)));
      }
    } catch (BadInput e) {
      LOG.warn("Revocations of tokens are taken from the other processes: {}", e.getMessage());
    }
  }

  public synchronized void saveIfChanged() {
    String digest = revoked.digest();
    try {
      if (!digest.equals(savedDigest)) {
        DurableFiles.replaceSecret(file, Tokens.textOf(Map.of(), revoked.all()));
        savedDigest = digest;
        complaint = Optional.empty();
      }
    } catch (IOException e) {
      complaint = Optional.of(file + " cannot be written: " + e);
    }
  }

  public Optional<String> complaint() {
    return complaint;
  }
}
