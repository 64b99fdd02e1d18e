package obligo.sources.batches;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import obligo.formats.Excerpts;

/**
 * The last epoch in which a source has passed over a record of each undeclared type, by the hash of
 * its name. A rule that such a type triggers would lack instances up to there.
 */
public final class PassedOverTypes {
  private static final int MOST = 64;
  private static final int MOST_NAMES = 20;

  /** With the dots after a cut, this is as much as a quotation shows. */
  private static final int MOST_CHARS_OF_A_NAME = 77;

  /** Stands for all that had no room. */
  private static final int OTHERS = 1;

  private final SequencedMap<Integer, Long> lastEpochs = new LinkedHashMap<>();

  /** These are never forgotten, so that {@link #OTHERS} cannot hold their rules back for ever. */
  private final Map<Integer, Long> ofDeclared = new HashMap<>();

  private final SequencedSet<String> latestNames = new LinkedHashSet<>();

  PassedOverTypes() {}

  /** Only for the operator to read. Records that are mapped have no type. */
  void noteName(String type) {
    if (!type.isEmpty()) {
      latestNames.addLast(Excerpts.of(type, MOST_CHARS_OF_A_NAME));
    }
    if (latestNames.size() > MOST_NAMES) {
      latestNames.removeFirst();
    }
  }

  public List<String> latestNames() {
    return latestNames.stream().sorted().toList();
  }

  void noteDeclared(String type) {
    latestNames.remove(type);
    ofDeclared.putIfAbsent(type.hashCode(), lastEpochOf(type, lastEpochs));
  }

  /** Any record might have given an event of a new type, had "events" had an entry for it. */
  void noteAnyUndeclared(long epoch) {
    note(OTHERS, epoch);
  }

  /** Any type that is not {@linkplain #noteDeclared declared} may be missing up to that epoch. */
  void noteUnknownThrough(long epoch) {
    note(OTHERS, epoch);
    lastEpochs.replaceAll((_, last) -> Math.max(epoch, last));
  }

  void note(int type, long epoch) {
    ofDeclared.computeIfPresent(type, (_, last) -> Math.max(epoch, last));
    lastEpochs.putLast(type, Math.max(epoch, lastEpochOf(type, lastEpochs)));
    while (lastEpochs.size() > MOST) {
      long forgotten = lastEpochs.pollFirstEntry().getValue();
      lastEpochs.putLast(OTHERS, Math.max(forgotten, lastEpochs.getOrDefault(OTHERS, forgotten)));
    }
  }

  public Map<Integer, Long> lastEpochs() {
    Map<Integer, Long> all = new HashMap<>(lastEpochs);
    all.putAll(ofDeclared);
    return Map.copyOf(all);
  }

  /** The last epoch that lacks an event of this type, or -1, by what {@link #lastEpochs} gave. */
  public static long lastEpochOf(String type, Map<Integer, Long> lastEpochs) {
    return lastEpochOf(type.hashCode(), lastEpochs);
  }

  private static long lastEpochOf(int type, Map<Integer, Long> lastEpochs) {
    return lastEpochs.getOrDefault(type, lastEpochs.getOrDefault(OTHERS, -1L));
  }
}
