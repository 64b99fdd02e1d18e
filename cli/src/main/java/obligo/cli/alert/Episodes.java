package obligo.cli.alert;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import obligo.client.LoggedVerdict;
import obligo.formats.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * The broken verdicts up to a cursor, folded into one episode for each rule. So it takes no more
 * room however many break, and however long Alertmanager is away. Threads may share it.
 */
final class Episodes {
  /** Alertmanager is called each second, and one silent replica delays a call by up to ten. */
  private static final long LONGEST_SILENCE_MS = 20_000;

  private final Map<String, Episode> byRule = new TreeMap<>();
  private @Nullable Cursor cursor;
  private long answeredMs;

  Episodes(Bookmark bookmark) {
    cursor = bookmark.after().orElse(null);
    bookmark.episodes().forEach(episode -> byRule.put(episode.rule(), episode));
  }

  synchronized void add(LoggedVerdict verdict, long nowMs) {
    noteAnySilence(nowMs);
    byRule.merge(
        verdict.rule(),
        Episode.of(verdict, nowMs),
        (old, next) -> old.over(nowMs) ? next : old.at(nowMs).followedBy(next));
    cursor = verdict.cursor();
  }

  /** Every broken verdict before this cursor has been added, and perhaps some after it. */
  synchronized void readTo(Cursor read) {
    Cursor furthest = Optional.ofNullable(cursor).orElse(read);
    for (int partition = 0; partition < read.partitions(); partition++) {
      furthest =
          furthest.with(partition, furthest.position(partition).orLater(read.position(partition)));
    }
    cursor = furthest;
  }

  /** Goes back to the start of the log. What is unheard stays, since the log may have lost it. */
  synchronized void rewind() {
    cursor = null;
    byRule.values().removeIf(episode -> !episode.unheard());
  }

  /** Alertmanager has taken these. One that has changed since then is still unheard. */
  synchronized void heard(List<Episode> sent, long endsMs) {
    sent.stream()
        .filter(Episode::unheard)
        .forEach(episode -> byRule.replace(episode.rule(), episode, episode.endingAt(endsMs)));
  }

  /** Alertmanager is there. */
  synchronized void answered(long nowMs) {
    noteAnySilence(nowMs);
    answeredMs = nowMs;
  }

  /**
   * Alertmanager may have died before it told anybody, and it keeps no alert on disk. So an episode
   * ends only once Alertmanager has been seen to run for the whole of its life.
   */
  synchronized void lostContact() {
    byRule.replaceAll((_, episode) -> episode.endingAt(null));
  }

  private void noteAnySilence(long nowMs) {
    // An end that was reckoned before the clock was set back is as wrong as that clock.
    if (Math.abs(nowMs - answeredMs) > LONGEST_SILENCE_MS) {
      lostContact();
    }
  }

  /** Forgets what is over, and gives the rest. */
  synchronized Bookmark bookmark(long nowMs) {
    noteAnySilence(nowMs);
    byRule.values().removeIf(episode -> episode.over(nowMs));
    byRule.replaceAll((_, episode) -> episode.at(nowMs));
    return new Bookmark(cursor == null ? null : cursor.toString(), List.copyOf(byRule.values()));
  }
}
