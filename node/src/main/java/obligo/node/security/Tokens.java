package obligo.node.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import obligo.formats.DurableFiles;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import obligo.node.deployment.WatchedFile;

/**
 * The file of bearer tokens: one a line, as its SHA-256 and its role. A token is 256 random bits,
 * so a fast hash keeps it as safe as a slow one would.
 */
public final class Tokens {
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Entry(byte[] hash, Grant grant) {}

  private final Path file;
  private final WatchedFile watched;
  private volatile List<Entry> entries = List.of();

  Tokens(Path file) {
    this.file = file;
    this.watched = new WatchedFile(file);
    reload();
  }

  public Path file() {
    return file;
  }

  /** Reads the file again if it has changed. If it is malformed, the tokens stay as they were. */
  public synchronized void refresh() {
    if (watched.changed()) {
      reload();
    }
  }

  private void reload() {
    List<Entry> read = new ArrayList<>();
    try {
      for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
        if (!line.isBlank()) {
          String[] words = line.strip().split(" +", 2);
          read.add(new Entry(words[0].getBytes(US_ASCII), Grant.parse(words[words.length - 1])));
        }
      }
    } catch (IOException | BadInput e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
    entries = List.copyOf(read);
  }

  /** Makes a token. Only its hash is kept, so this is the one chance to see it. */
  public String issue(Grant grant) throws IOException {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
    List<Entry> more = new ArrayList<>(entries);
    more.add(new Entry(hash(token), grant));
    save(more);
    return token;
  }

  /** Withdraws every token of a role, and says how many there were. */
  public int revoke(Grant grant) throws IOException {
    int before = entries.size();
    save(entries.stream().filter(entry -> !entry.grant().equals(grant)).toList());
    return before - entries.size();
  }

  /** What a token grants. The time taken does not depend on how nearly it matches. */
  public Optional<Grant> check(String token) {
    byte[] hash = hash(token);
    Grant found = null;
    for (Entry entry : entries) {
      if (MessageDigest.isEqual(hash, entry.hash())) {
        found = entry.grant();
      }
    }
    return Optional.ofNullable(found);
  }

  private void save(List<Entry> all) throws IOException {
    DurableFiles.replaceSecret(
        file,
        all.stream()
            .map(entry -> new String(entry.hash(), US_ASCII) + " " + entry.grant().text() + "\n")
            .collect(Collectors.joining()));
    entries = List.copyOf(all);
  }

  private static byte[] hash(String token) {
    return HexFormat.of().formatHex(Sha256.of(token)).getBytes(US_ASCII);
  }
}
