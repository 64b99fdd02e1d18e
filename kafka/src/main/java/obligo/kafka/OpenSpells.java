package obligo.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * The last spells in which a topic's brokers answered, and no trouble was seen. They bound an
 * outage more closely than a node's own answers do, which are slower and stop while it has no
 * leader.
 */
final class OpenSpells {
  private static final int MOST = 16;

  private record Spell(Moment firstAnswered, Moment lastAsked, boolean followsTrouble) {}

  private final Deque<Spell> spells = new ArrayDeque<>();
  private boolean isInTrouble;

  synchronized void noteAnswer(Moment asked, Moment answered) {
    if (isInTrouble || spells.isEmpty()) {
      spells.add(new Spell(answered, asked, isInTrouble));
    } else {
      Spell last = spells.removeLast();
      spells.add(new Spell(last.firstAnswered, asked, last.followsTrouble));
    }
    if (spells.size() > MOST) {
      spells.removeFirst();
    }
    isInTrouble = false;
  }

  synchronized void noteTrouble() {
    isInTrouble = true;
  }

  /** When they were last open, but for spells so short that a producer may have missed them. */
  synchronized Optional<Moment> lastCalm(long retryMs) {
    return spells.reversed().stream()
        .filter(it -> !it.followsTrouble || it.lastAsked.leastMsAfter(it.firstAnswered) > retryMs)
        .map(Spell::lastAsked)
        .findFirst();
  }

  /** How long ago they first answered after the last trouble, or 0. */
  synchronized long backForMs(Moment now) {
    return isInTrouble || spells.isEmpty()
        ? 0
        : Math.max(0, now.leastMsAfter(spells.getLast().firstAnswered));
  }
}
