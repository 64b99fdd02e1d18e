package obligo.engine.hub;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves the late searches of a {@link Flow} that are older than what its rendezvous has kept. The
 * members feed their epochs once more, in <b>passes</b>: each is a {@link Rendezvous} with a last
 * epoch. Searches wait while a pass is being fed, and the next one takes all that have waited near
 * its epochs. They are in place before its first key comes, so a pass needs no room for keys. If it
 * has room, it also feeds the epochs that their owners will ask about next.
 *
 * <p>Searches are forwarded until that has cost as much as a pass would.
 */
final class PastFeeds {
  /** A row costs about so many times as much to forward as to feed. */
  static final int PRICE_OF_A_COPY = 4;

  /** Owners that catch up are about so many epochs apart. */
  private static final int LEAST_AHEAD = 16;

  private static final int MOST_AHEAD = 256;

  /** A pass that waits for the present is followed by another no sooner than this. */
  private static final long APART_MS = 1_000;

  /** A pass holds up no other once its members have been silent for so long, and ends if unused. */
  private static final long QUIET_MS = 2_000;

  private record Waiting(Search search, long from, long to) {}

  private final Agenda agenda;
  private final LongFunction<Rendezvous> opener;
  private final Consumer<Rendezvous> retirer;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private @Nullable Pass pass;

  /** A pass takes the searches within so many epochs. Beyond the least, it feeds them anyway. */
  private long ahead = MOST_AHEAD / 2;

  /** What forwarding has lately cost, in fed rows. */
  private double wasted;

  private long wastedAt;

  /** What the last pass was fed of its first epoch. For a state that is every key which is set. */
  private long rowsToBegin;

  private final class Pass {
    final Rendezvous rendezvous;
    final long from;
    final long to;

    /** It has been fed once most members have reached this epoch. */
    final long target;

    final long beganMs;
    long epochsFed;
    long activeAtMs;
    long copiesSaved;

    Pass(long from, long to, long present, long nowMs) {
      rendezvous = opener.apply(to);
      this.from = from;
      this.to = to;
      target = Math.min(to, present);
      beganMs = nowMs;
      activeAtMs = nowMs;
    }

    /** Returns the rows that it cannot serve. */
    Search take(Search search, long nowMs) {
      if (search.firstEpoch() <= to && search.lastEpoch() >= from) {
        rendezvous.include(search.place(), from);
      }
      Search rest = search.offerTo(rendezvous);
      copiesSaved += search.copies() - rest.copies();
      activeAtMs = rest.copies() < search.copies() ? nowMs : activeAtMs;
      return rest;
    }

    boolean isQuiet(long nowMs) {
      long fed = rendezvous.epochsFedThrough(target);
      activeAtMs = fed > epochsFed ? nowMs : activeAtMs;
      epochsFed = fed;
      return nowMs >= activeAtMs + QUIET_MS;
    }

    boolean makesWay(long nowMs) {
      boolean isOver = rendezvous.isIdle() || nowMs >= beganMs + APART_MS;
      return isQuiet(nowMs) || (isOver && rendezvous.haveMostReached(target));
    }
  }

  /**
   * @param opener makes a rendezvous that is fed through an epoch
   * @param retirer takes one that is given no more searches
   */
  PastFeeds(Agenda agenda, LongFunction<Rendezvous> opener, Consumer<Rendezvous> retirer) {
    this.agenda = agenda;
    this.opener = opener;
    this.retirer = retirer;
  }

  /** Its batch is told nothing until it has been {@linkplain #serve served}. */
  void add(Search search, long nowMs) {
    Search rest = pass == null ? search : pass.take(search, nowMs);
    if (!rest.isEmpty()) {
      rest.batch().holdAnswers();
      waiting.add(new Waiting(rest, rest.firstEpoch(), rest.lastEpoch()));
    }
  }

  boolean isAnyWaiting() {
    return !waiting.isEmpty();
  }

  /**
   * Gives waiting searches their routes, unless a pass is being fed.
   *
   * @param keptFrom searches that begin in this epoch or later need no pass
   * @param rowsAnEpoch what all members feed together
   */
  void serve(long nowMs, long present, long keptFrom, double rowsAnEpoch) {
    while (!waiting.isEmpty() && (pass == null || pass.makesWay(nowMs))) {
      List<Waiting> near = takeNear(waiting.element());
      long from = near.stream().mapToLong(Waiting::from).min().orElse(0);
      long to = near.stream().mapToLong(Waiting::to).max().orElse(0);
      long copies = near.stream().mapToLong(each -> each.search.copies()).sum();
      long epochs = LEAST_AHEAD + Math.max(0, Math.min(to, present) - from);
      long toBegin = pass == null ? rowsToBegin : pass.rendezvous.rowsToBegin();
      wasted = Math.max(0, wasted - rowsAnEpoch * (double) (present - wastedAt));
      wasted += (double) (PRICE_OF_A_COPY * copies);
      wastedAt = present;
      if (copies > 0
          && wasted + (double) (gainOfThePass() - toBegin) >= rowsAnEpoch * (double) epochs) {
        endPass();
        wasted = 0;
        long spare = Math.clamp(keptFrom - from, 0, ahead - LEAST_AHEAD);
        long last = Math.max(to, Math.min(to + spare, present));
        pass = new Pass(Math.max(0, from - (ahead - LEAST_AHEAD) / 8), last, present, nowMs);
        for (Waiting each : near) {
          pass.take(each.search, nowMs).forward(agenda);
        }
      } else {
        near.forEach(each -> each.search.forward(agenda));
      }
      for (Waiting each : near) {
        each.search.batch().releaseAnswers();
        agenda.wake(each.search.batch());
      }
    }
  }

  /** Takes out those that share epochs with one, or nearly, and drops those that are cancelled. */
  private List<Waiting> takeNear(Waiting first) {
    List<Waiting> near = new ArrayList<>();
    agenda.chargeLooks(waiting.size());
    waiting.removeIf(
        each ->
            each.search.batch().hasEnded()
                || (each.to >= first.from - ahead
                    && each.from <= first.to + ahead
                    && near.add(each)));
    return near;
  }

  /** A backlog that one pass has paid for is likely to go on. */
  private long gainOfThePass() {
    return pass == null
        ? 0
        : Math.max(0, PRICE_OF_A_COPY * pass.copiesSaved - pass.rendezvous.rowsFed());
  }

  private void endPass() {
    if (pass != null) {
      rowsToBegin = pass.rendezvous.rowsToBegin();
      ahead =
          Math.clamp(pass.rendezvous.isCramped() ? ahead / 2 : 2 * ahead, LEAST_AHEAD, MOST_AHEAD);
      retirer.accept(pass.rendezvous);
      pass = null;
    }
  }

  void join() {
    if (pass != null) {
      pass.rendezvous.join();
    }
  }

  long bytes() {
    return pass == null ? 0 : pass.rendezvous.bytes();
  }

  /** Keeps at most so many bytes, and ends a pass that is of no more use. It follows a join. */
  void trim(long mostBytes, long nowMs) {
    if (pass != null) {
      pass.rendezvous.trim(0, mostBytes);
      if (waiting.isEmpty() && pass.isQuiet(nowMs)) {
        endPass();
      }
    }
  }
}
