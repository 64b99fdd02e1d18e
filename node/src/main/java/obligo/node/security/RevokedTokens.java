package obligo.node.security;

import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import obligo.formats.Sha256;

/**
 * The hashes of the tokens that a process knows to be revoked. The set only grows, so two can be
 * merged in any order, and no old file or absent process can undo a revocation.
 */
public final class RevokedTokens {
  private final NavigableSet<String> hashes = new ConcurrentSkipListSet<>();
  private volatile String digest = "";

  public synchronized void addAll(Collection<String> more) {
    if (hashes.addAll(more)) {
      digest = HexFormat.of().formatHex(Sha256.of(String.join(" ", hashes)), 0, 16);
    }
  }

  public List<String> all() {
    return List.copyOf(hashes);
  }

  /** Two sets are equal if these are. */
  public String digest() {
    return digest;
  }

  /** Whether one of the hashes begins so. */
  boolean has(String start) {
    String next = hashes.ceiling(start);
    return next != null && next.startsWith(start);
  }
}
