package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.formats.PrivateFiles;
import obligo.formats.Sha256;
import obligo.model.BadInput;
import obligo.node.deployment.WatchedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of bearer tokens: a line that gives its format, and then one a line, as its SHA-256 and
 * its role. A token is 256 random bits, so a fast hash keeps it as safe as a slow one would, and
 * the time that it takes to look a hash up tells nothing of any token.
 */
public final class Tokens {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final String FORMAT = "format ";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A copy empties the file before it fills it, and a ledger that is refused meanwhile stops. */
  private static final Duration TIME_TO_COPY = Duration.ofSeconds(5);

  private final Path file;
  private final WatchedFile watched;
  private volatile Map<String, Grant> byHash;
  private boolean inDoubt;

  Tokens(Path file) {
    this.file = file;
    this.watched = new WatchedFile(file);
    try {
      byHash = parse(text());
    } catch (IOException | BadInput e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
  }

  public Path file() {
    return file;
  }

  /**
   * Reads the file again if it has changed. If it cannot be used, only the tokens whose lines can
   * still be seen in it stay, since the change may have revoked the others.
   */
  public synchronized void refresh() {
    if (!watched.changed()) {
      return;
    }
    String text = "";
    try {
      text = text();
      if (!text.endsWith("\n") && isFresh()) {
        watched.readAgain();
      } else {
        byHash = parse(text);
        inDoubt = false;
      }
    } catch (IOException | BadInput e) {
      if (!inDoubt) {
        LOG.error("Tokens may be refused until {} is mended: {}", file, e.toString());
      }
      inDoubt = true;
      byHash = stillListedIn(text);
      watched.readAgain();
    }
  }

  /**
   * Whether a token that was unknown may yet be good: the file is unusable, or has changed since.
   */
  public synchronized boolean mayBeGood(String token) {
    return inDoubt || check(token).isPresent();
  }

  private Map<String, Grant> stillListedIn(String text) {
    Set<String> lines = text.lines().collect(Collectors.toSet());
    return byHash.entrySet().stream()
        .filter(token -> lines.contains(lineOf(token)))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static String lineOf(Map.Entry<String, Grant> token) {
    return token.getKey() + " " + token.getValue().text();
  }

  /** Makes a token. Only its hash is kept, so this is the one chance to see it. */
  public String issue(Grant grant) throws IOException {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
    var _ = edit(all -> all.put(hash(token), grant));
    return token;
  }

  /** Withdraws every token of a role, and says how many there were. */
  public int revoke(Grant grant) throws IOException {
    return -edit(all -> all.values().removeIf(grant::equals));
  }

  public Optional<Grant> check(String token) {
    return Optional.ofNullable(byHash.get(hash(token)));
  }

  /** Commands that run side by side take turns. Returns how many tokens it added. */
  private int edit(Consumer<Map<String, Grant>> change) throws IOException {
    Path turn = PrivateFiles.createFolders(file.resolveSibling("")).resolve("tokens.lock");
    try (var lock = PrivateFiles.open(turn);
        var _ = lock.lock()) {
      Map<String, Grant> all = parse(text());
      int before = all.size();
      change.accept(all);
      DurableFiles.replaceSecret(
          file,
          all.entrySet().stream()
              .map(Tokens::lineOf)
              .collect(
                  Collectors.joining("\n", FORMAT + Format.TOKEN_FILE.version() + "\n", "\n")));
      byHash = all;
      return all.size() - before;
    }
  }

  private String text() throws IOException {
    return Files.notExists(file) ? "\n" : Files.readString(file);
  }

  private boolean isFresh() throws IOException {
    Instant written = Files.getLastModifiedTime(file).toInstant();
    return Duration.between(written, Instant.now()).abs().compareTo(TIME_TO_COPY) < 0;
  }

  private static Map<String, Grant> parse(String text) {
    Map<String, Grant> all = new LinkedHashMap<>();
    Matcher format = Pattern.compile(FORMAT + "(\\d{1,9})\\R").matcher(text);
    // A file that was written by hand may leave its format out.
    boolean given = format.lookingAt();
    Format.TOKEN_FILE.require(given ? Integer.parseInt(format.group(1)) : 1);
    text.lines()
        .skip(given ? 1 : 0)
        .filter(line -> !line.isBlank())
        .map(line -> line.strip().split(" +", 2))
        .forEach(words -> all.put(words[0], Grant.parse(words[words.length - 1])));
    return all;
  }

  private static String hash(String token) {
    return HexFormat.of().formatHex(Sha256.of(token));
  }
}
