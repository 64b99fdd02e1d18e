package obligo.sources.writers;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import obligo.formats.ByteReader;
import obligo.sources.SavedMap;

/**
 * Notices when a writer loses the token with which it has lately posted. Its posts then get status
 * 401, which counts only for a token that this source has seen in use, since a stranger could send
 * just the same. A token is known by a fingerprint, which grants nothing, and time by the
 * {@linkplain Hold#stampMs stamp}.
 *
 * <p>Several programs may post from one address, so a writer may have several tokens at once. Each
 * that is lost needs a new one of its own.
 *
 * <pre>
 * key   = writer " " fingerprint " " standing. Before version 13, only the writer
 * value = fingerprint
 * </pre>
 */
public final class TokenWatch {
  private static final int TAG = 7;
  private static final int MOST_USES = 2000;

  /** Of writers that have gone quiet. Each is in every seal, and addresses may come and go. */
  private static final int MOST_QUIET_USES = 200;

  private static final long LATELY_MS = 60_000;

  /** Their names are saved. A post puts its token in use again, whatever it was. */
  private enum Standing {
    IN_USE,
    /** Its writer has since come with a new one, unless that was another at the same address. */
    REPLACED,
    /** It was revoked or refused while it was in use. */
    LOST,
    /** It has not been used lately. If it comes again, it is not a new one. */
    IDLE
  }

  private record Use(String writer, long token, Standing standing) {
    static Use of(Map.Entry<String, Long> saved) {
      String[] parts = saved.getKey().split(" ", -1);
      return new Use(
          parts[0],
          saved.getValue(),
          parts.length == 3 ? Standing.valueOf(parts[2]) : Standing.IN_USE);
    }

    String key() {
      return writer + " " + HexFormat.of().toHexDigits(token) + " " + standing;
    }
  }

  public final SavedMap<Long> byWriter =
      new SavedMap<>(TAG, (token, out) -> out.writeLong(token), ByteReader::readLong);

  /** An inherited token counts as used when this leader first looks at it. */
  private final Map<Use, Long> usedMs = new HashMap<>();

  /** Returns whether an earlier token of the writer was revoked before it came with this one. */
  public boolean posted(String writer, long token, LongPredicate isRevoked, long stampMs) {
    var use = new Use(writer, token, Standing.IN_USE);
    if (usedMs.replace(use, stampMs) != null) {
      return false;
    }
    List<Use> earlier = usesOf(writer).stream().filter(it -> !isIdle(it, stampMs)).toList();
    List<Use> inUse = having(earlier, it -> it.standing == Standing.IN_USE && it.token != token);
    List<Use> revoked = having(inUse, it -> isRevoked.test(it.token));
    revoked.forEach(it -> change(it, Standing.LOST, stampMs));
    if (usesOf(writer).stream().noneMatch(it -> it.token == token)) {
      Optional<Use> lost = usesOf(writer).stream().filter(TokenWatch::isLost).findFirst();
      lost.map(List::of).orElse(inUse).forEach(it -> change(it, Standing.REPLACED, stampMs));
    }
    having(usesOf(writer), it -> it.token == token).forEach(this::remove);
    if (byWriter.view().size() < MOST_USES) {
      add(use, stampMs);
    }
    return !revoked.isEmpty();
  }

  /** A neighbour at its address is known again by its next post. */
  public void left(String writer) {
    having(usesOf(writer), it -> it.standing == Standing.IN_USE)
        .forEach(it -> change(it, Standing.IDLE, lastUsedMs(it)));
  }

  /** The writers that have lost their tokens since it was last asked. */
  public List<String> newlyLockedOut(LongPredicate isRevoked, long stampMs) {
    retireIdle(isRevoked, stampMs);
    List<Use> inUse = having(uses(), it -> it.standing == Standing.IN_USE);
    Set<Long> revoked = revokedAmong(inUse, isRevoked);
    // One that has a good token too may have gone over to that. If not, a refusal will show it.
    Set<String> letIn = writersOf(having(inUse, it -> !revoked.contains(it.token)));
    List<Use> lost = having(inUse, it -> revoked.contains(it.token) && !letIn.contains(it.writer));
    lost.forEach(it -> change(it, Standing.LOST, stampMs));
    return lost.stream().map(Use::writer).distinct().toList();
  }

  /**
   * An idle token is remembered, or it would pass for the successor of one that is lost later. Of
   * the writers that have gone quiet, the one that has been so for longest is forgotten first.
   */
  private void retireIdle(LongPredicate isRevoked, long stampMs) {
    List<Use> uses = uses();
    Set<String> active = writersOf(having(uses, it -> !isIdle(it, stampMs)));
    List<Use> idle =
        uses.stream()
            .filter(it -> isIdle(it, stampMs))
            .sorted(Comparator.comparingLong(this::lastUsedMs))
            .toList();
    Set<Long> revoked = revokedAmong(idle, isRevoked);
    Predicate<Use> isQuiet = it -> !active.contains(it.writer) && !revoked.contains(it.token);
    int tooMany = having(idle, isQuiet).size() - MOST_QUIET_USES;
    for (Use use : idle) {
      if ((isQuiet.test(use) && tooMany-- > 0)
          || revoked.contains(use.token)
          || byWriter.view().size() > MOST_USES / 2) {
        remove(use);
      } else if (use.standing != Standing.IDLE) {
        change(use, Standing.IDLE, lastUsedMs(use));
      }
    }
  }

  private long lastUsedMs(Use use) {
    return usedMs.getOrDefault(use, 0L);
  }

  private static Set<Long> revokedAmong(List<Use> uses, LongPredicate isRevoked) {
    return uses.stream()
        .map(Use::token)
        .distinct()
        .filter(isRevoked::test)
        .collect(Collectors.toSet());
  }

  private static Set<String> writersOf(List<Use> uses) {
    return uses.stream().map(Use::writer).collect(Collectors.toSet());
  }

  /**
   * Some process has answered a post with status 401. Its file of tokens may differ from the
   * leader's. Returns whether the writer has thereby lost a token that it was using.
   */
  public boolean isLostBy(RefusedToken refusal, long stampMs) {
    Optional<Use> use = find(refusal, Standing.IN_USE, stampMs);
    use.ifPresent(it -> change(it, Standing.LOST, stampMs));
    return use.isPresent();
  }

  /**
   * Whether a token that seemed replaced is still sent from the same address, where it may have
   * been shared. A name does not count, since a thief of the token could give that too.
   */
  public boolean isStillSent(RefusedToken refusal, long stampMs) {
    Optional<Use> use =
        find(refusal, Standing.REPLACED, stampMs).filter(_ -> refusal.isAnAddress());
    use.ifPresent(it -> usedMs.put(it, stampMs));
    return use.isPresent();
  }

  public boolean isLockedOut(String writer) {
    return usesOf(writer).stream().anyMatch(TokenWatch::isLost);
  }

  /** An operator has given up whoever has no good token. */
  public void forgetLost() {
    having(uses(), it -> it.standing != Standing.IN_USE).forEach(this::remove);
  }

  private Optional<Use> find(RefusedToken refusal, Standing standing, long stampMs) {
    return Optional.of(new Use(refusal.writer(), refusal.token(), standing))
        .filter(it -> usesOf(it.writer).contains(it) && !isIdle(it, stampMs));
  }

  private List<Use> uses() {
    return byWriter.view().entrySet().stream().map(Use::of).toList();
  }

  /** No name or address has a character that sorts before "!". */
  private List<Use> usesOf(String writer) {
    return byWriter.view().subMap(writer, writer + "!").entrySet().stream().map(Use::of).toList();
  }

  private static List<Use> having(List<Use> uses, Predicate<Use> test) {
    return uses.stream().filter(test).toList();
  }

  private void change(Use use, Standing standing, long stampMs) {
    remove(use);
    add(new Use(use.writer, use.token, standing), stampMs);
  }

  private void add(Use use, long stampMs) {
    byWriter.put(use.key(), use.token);
    usedMs.put(use, stampMs);
  }

  private void remove(Use use) {
    byWriter.remove(use.key());
    if (Objects.equals(byWriter.view().get(use.writer), use.token)) {
      byWriter.remove(use.writer);
    }
    usedMs.remove(use);
  }

  private static boolean isLost(Use use) {
    return use.standing == Standing.LOST;
  }

  /** A token that is lost is waited for as long as it takes. */
  private boolean isIdle(Use use, long stampMs) {
    return use.standing == Standing.IDLE
        || (!isLost(use) && stampMs - usedMs.computeIfAbsent(use, _ -> stampMs) > LATELY_MS);
  }
}
