package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.formats.Format;
import obligo.formats.PrivateFiles;
import obligo.formats.SecretFiles;
import obligo.formats.Sha256;
import obligo.model.BadInput;

/**
 * The file of bearer tokens: a line that gives its format, then one a line, as its SHA-256 and its
 * role, then a line for each that was revoked, and a line that shows that the file is whole. A
 * token is 256 random bits, so a fast hash keeps it as safe as a slow one would, and the time that
 * it takes to look a hash up tells nothing of any token.
 */
public final class Tokens {
  /** The file beside a restored cluster's tokens that has its backup's, and any that it revoked. */
  public static final String EVER_LISTED = "tokens-of-backup";

  private static final String FORMAT = "format ";
  private static final String REVOKED = "revoked ";
  private static final String END = "end";
  private static final Pattern FORMAT_LINE = Pattern.compile(FORMAT + "(\\d{1,9})\\R");
  private static final Pattern REVOKED_LINE = Pattern.compile(REVOKED + "([0-9a-f]{64})");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A copy empties the file before it fills it, which should put off no request. */
  private static final Duration TIME_TO_COPY = Duration.ofSeconds(5);

  private final Path file;
  private final WatchedSecret watched;
  private final RevokedTokens revoked = new RevokedTokens();
  private volatile Map<String, Grant> byHash;

  Tokens(Path file) {
    this.file = file;
    this.watched = new WatchedSecret(file);
    this.byHash = listed();
  }

  public Path file() {
    return file;
  }

  /** Those that the file has ever named as revoked, and any that others have added. */
  public RevokedTokens revoked() {
    return revoked;
  }

  /**
   * Reads the file again if it has changed. If it cannot be used, only the tokens whose lines can
   * still be seen in it stay, since the change may have revoked the others.
   */
  public synchronized void refresh() {
    watched.follow(this::load);
  }

  private void load() {
    String text = "";
    try {
      text = SecretFiles.read(file);
      revoked.addAll(revokedIn(text));
      if (text.endsWith("\n") || !isFresh()) {
        byHash = parse(text);
      }
      requireWhole(text);
    } catch (BadInput e) {
      if (text.endsWith("\n") || e.getCause() != null || !isFresh()) {
        byHash = stillListedIn(text);
      }
      throw e;
    }
  }

  /** To write such a file again would lose its last token in silence. */
  private void requireWholeIfThere() {
    if (Files.exists(file)) {
      requireWhole(SecretFiles.read(file));
    }
  }

  private void requireWhole(String text) {
    if (!text.endsWith("\n")) {
      throw new BadInput(file + " may be cut short, since its last line has no end");
    }
    if (versionOf(text).orElse(1) > 1 && text.lines().map(String::strip).noneMatch(END::equals)) {
      throw new BadInput(file + " is cut short, since it lacks the line \"" + END + "\"");
    }
  }

  /** What is wrong with the file. */
  public Optional<String> complaint() {
    return watched.complaint();
  }

  /**
   * Whether a token that was unknown may yet be good: the file is unusable, or has changed since.
   */
  public synchronized boolean mayBeGood(String token) {
    return !revoked.has(hash(token)) && (complaint().isPresent() || check(token).isPresent());
  }

  /** The start of a token's hash, which may be stored anywhere. */
  public static long fingerprint(String token) {
    return HexFormat.fromHexDigitsToLong(hash(token), 0, 2 * Long.BYTES);
  }

  /** Whether the token with this fingerprint was revoked, or the file is usable and lacks it. */
  public synchronized boolean isRevoked(long fingerprint) {
    refresh();
    String start = HexFormat.of().toHexDigits(fingerprint);
    return revoked.has(start)
        || (complaint().isEmpty()
            && byHash.keySet().stream().noneMatch(it -> it.startsWith(start)));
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
    requireWholeIfThere();
    var _ = edit(all -> all.put(hash(token), grant));
    return token;
  }

  /** Withdraws every token of a role, and says how many there were. */
  public int revoke(Grant grant) throws IOException {
    return revoke(grant, List.of());
  }

  /** The same but for these tokens, which must be good ones of that role. */
  public int revoke(Grant grant, List<String> kept) throws IOException {
    requireWholeIfThere();
    if (!kept.stream().allMatch(token -> check(token).equals(Optional.of(grant)))) {
      throw new BadInput(
          "a token that is to be kept is not one of " + grant.text() + ", so none was revoked");
    }
    List<String> spared = kept.stream().map(Tokens::hash).toList();
    if (Files.exists(file.resolveSibling(EVER_LISTED))) {
      Map<String, Grant> now = listed();
      var _ = new Tokens(file.resolveSibling(EVER_LISTED)).edit(all -> all.putAll(now));
    }
    return -edit(
        all -> {
          List<String> gone =
              all.keySet().stream()
                  .filter(it -> grant.equals(all.get(it)) && !spared.contains(it))
                  .toList();
          // A line that was written by hand may hold no hash, and then never granted anything.
          revoked.addAll(revokedIn(textOf(Map.of(), gone)));
          gone.forEach(all::remove);
        });
  }

  /** Withdraws every token that the other file does not list, and says how many those were. */
  public int keepOnlyThoseIn(Path other) throws IOException {
    String text = SecretFiles.read(other);
    Map<String, Grant> kept = new Tokens(other).parse(text);
    revoked.addAll(revokedIn(text));
    return -edit(all -> all.entrySet().retainAll(kept.entrySet()));
  }

  /** Withdraws every token that one file lists and a later one does not, and says how many. */
  public int withdrawThoseDropped(Path earlier, Path later) throws IOException {
    Set<String> dropped = new Tokens(earlier).parse(SecretFiles.read(earlier)).keySet();
    String text = SecretFiles.read(later);
    dropped.removeAll(new Tokens(later).parse(text).keySet());
    revoked.addAll(revokedIn(text));
    return -edit(all -> all.keySet().removeAll(dropped));
  }

  /** Whether the other file lists any of these tokens, as only one of the same cluster does. */
  public boolean sharesAnyWith(Path other) {
    return !Collections.disjoint(byHash.keySet(), new Tokens(other).byHash.keySet());
  }

  public void revokeAll() throws IOException {
    var _ = edit(Map::clear);
  }

  public Optional<Grant> check(String token) {
    String hash = hash(token);
    return revoked.has(hash) ? Optional.empty() : Optional.ofNullable(byHash.get(hash));
  }

  /** Commands that run side by side take turns. Returns how many tokens it added. */
  private int edit(Consumer<Map<String, Grant>> change) throws IOException {
    Path turn = PrivateFiles.createFolders(file.resolveSibling("")).resolve("tokens.lock");
    try (var lock = PrivateFiles.open(turn);
        var _ = lock.lock()) {
      Map<String, Grant> all = listed();
      int before = all.size();
      change.accept(all);
      all.keySet().removeIf(revoked::has);
      DurableFiles.replaceSecret(file, textOf(all, revoked.all()));
      byHash = all;
      return all.size() - before;
    }
  }

  static String textOf(Map<String, Grant> granted, Collection<String> revoked) {
    return Stream.concat(
            granted.entrySet().stream().map(Tokens::lineOf), revoked.stream().map(REVOKED::concat))
        .collect(
            Collectors.joining(
                "\n", FORMAT + Format.TOKEN_FILE.version() + "\n", "\n" + END + "\n"));
  }

  /**
   * A revocation is for good, so only a whole hash counts, whatever else is wrong with the file.
   */
  static List<String> revokedIn(String text) {
    return text.lines()
        .map(line -> REVOKED_LINE.matcher(line.strip()))
        .filter(Matcher::matches)
        .map(line -> line.group(1))
        .toList();
  }

  /**
   * There is no file until the first token is made. A process learns more from {@link #refresh}.
   */
  private Map<String, Grant> listed() {
    String text = Files.notExists(file) ? "" : SecretFiles.read(file);
    revoked.addAll(revokedIn(text));
    return parse(text);
  }

  private boolean isFresh() {
    Instant written = Instant.ofEpochMilli(file.toFile().lastModified());
    return Duration.between(written, Instant.now()).abs().compareTo(TIME_TO_COPY) < 0;
  }

  /** A line with no end grants nothing: cut short, {@code ledger:r10} would name another node. */
  private Map<String, Grant> parse(String text) {
    try {
      return grantsIn(text.substring(0, text.lastIndexOf('\n') + 1));
    } catch (BadInput e) {
      throw new BadInput(file + ": " + e.getMessage());
    }
  }

  private static Map<String, Grant> grantsIn(String text) {
    Map<String, Grant> all = new LinkedHashMap<>();
    OptionalInt version = versionOf(text);
    Format.TOKEN_FILE.require(version.orElse(1));
    text.lines()
        .skip(version.isPresent() ? 1 : 0)
        .filter(line -> !line.isBlank() && !line.strip().equals(END))
        .filter(line -> !REVOKED_LINE.matcher(line.strip()).matches())
        .map(line -> line.strip().split(" +", 2))
        .forEach(words -> all.put(words[0], Grant.parse(words[words.length - 1])));
    return all;
  }

  /** A file that its user wrote may leave its format out. */
  private static OptionalInt versionOf(String text) {
    Matcher format = FORMAT_LINE.matcher(text);
    return format.lookingAt()
        ? OptionalInt.of(Integer.parseInt(format.group(1)))
        : OptionalInt.empty();
  }

  private static String hash(String token) {
    return HexFormat.of().formatHex(Sha256.of(token));
  }
}
