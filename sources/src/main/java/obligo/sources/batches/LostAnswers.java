package obligo.sources.batches;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import obligo.sources.batches.EpochPart.Timed;

/**
 * Finds the events of one epoch that may be repeats, because a post with no id or key may have lost
 * its answer and come again. Nothing tells such a post from its twin, so both are saved.
 */
final class LostAnswers {
  private final boolean isInDoubt;
  private final Set<Timed> ofEarlierPosts = new HashSet<>();
  private final Set<Timed> twins = Collections.newSetFromMap(new IdentityHashMap<>());

  /** {@code isInDoubt} says whether the epoch has such a post, and was open in a fault. */
  LostAnswers(boolean isInDoubt) {
    this.isInDoubt = isInDoubt;
  }

  /** Takes the next post's events. Equal ones within one post are no repeats. */
  void add(List<Timed> events) {
    if (isInDoubt) {
      events.stream().filter(it -> ofEarlierPosts.contains(ofAnyWriter(it))).forEach(twins::add);
      events.forEach(it -> ofEarlierPosts.add(ofAnyWriter(it)));
    }
  }

  /** A late event's original may be in any earlier epoch. */
  boolean mayRepeat(Timed event) {
    return isInDoubt && !event.restates() && (event.sinceStartNs() < 0 || twins.contains(event));
  }

  private static Timed ofAnyWriter(Timed timed) {
    return new Timed(timed.sinceStartNs(), 0, timed.event());
  }
}
