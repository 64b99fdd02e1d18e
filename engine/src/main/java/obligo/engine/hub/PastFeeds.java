package obligo.engine.hub;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Serves the late searches of a {@link Flow} that are older than what its rendezvous has kept. The
 * members feed their epochs once more, in {@link Pass}es. Searches wait while one is being fed, and
 * the next takes the earliest, so that all routers serve the same owners, and those catch up with
 * the others.
 *
 * <p>The searches are in place before the first key comes, so a pass needs no room for keys. But
 * owners ask only a few epochs at a time. So it goes on as far as its room lasts, or until the keys
 * that are kept already, and stays for their next searches.
 *
 * <p>A pass never costs more than forwarding has, or would have.
 */
final class PastFeeds {
  /** A row costs about so many times as much to forward as to feed. */
  static final int PRICE_OF_A_COPY = 4;

  /** To begin a pass is taken to cost as much as feeding so many epochs. */
  private static final int START_EPOCHS = 16;

  /** With no room, a pass still takes the searches that end within so many epochs of its first. */
  private static final int LEAST_EPOCHS = 64;

  /** How often searches that must wait are looked at. */
  static final int LOOK_AGAIN_MS = 100;

  /** A search that has waited so long goes before earlier ones, whose owners may lag for good. */
  private static final long LONGEST_WAIT_MS = 60_000;

  /**
   * What a flow knows of its feeds.
   *
   * @param reachedByMost no search waits for members to feed a later epoch, which may be to come
   * @param keptFrom searches that begin in this epoch or later need no pass
   * @param rowsAnEpoch what all members feed together
   * @param epochsThatFit in all its passes together
   */
  record Terms(
      long present, long reachedByMost, long keptFrom, double rowsAnEpoch, long epochsThatFit) {}

  /** It equals only itself. */
  private static final class Waiting {
    final Search search;
    final long from;
    final long to;
    final long sinceMs;

    Waiting(Search search, long sinceMs) {
      this.search = search;
      from = search.firstEpoch();
      to = search.lastEpoch();
      this.sinceMs = sinceMs;
    }
  }

  private final Agenda agenda;
  private final LongFunction<Rendezvous> opener;
  private final Consumer<Rendezvous> retirer;
  private final List<Waiting> waiting = new ArrayList<>();

  /** The newest is the last. */
  private final List<Pass> passes = new ArrayList<>();

  private long lookAtMs = Long.MIN_VALUE;

  /** What forwarding has lately cost, in fed rows. */
  private double wasted;

  private long wastedAt;

  /** What the last pass was fed of its first epoch. For a state that is every key which is set. */
  private long rowsToBegin;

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
    Search rest = search;
    for (Pass pass : passes) {
      rest = pass.take(rest, nowMs);
    }
    if (!rest.isEmpty()) {
      rest.batch().holdAnswers();
      waiting.add(new Waiting(rest, nowMs));
    }
  }

  boolean isAnyWaiting() {
    return !waiting.isEmpty();
  }

  boolean isActive() {
    return !waiting.isEmpty() || !passes.isEmpty();
  }

  /** See {@link Rendezvous#rate}. */
  double rate() {
    return passes.isEmpty() ? Double.NaN : passes.getLast().rendezvous.rate();
  }

  /** Whether {@link #serve} may have something to do. */
  boolean isDue(long nowMs) {
    return !waiting.isEmpty() && nowMs >= lookAtMs;
  }

  /** Gives waiting searches their routes, as far as no pass is in the way. */
  void serve(Terms terms, long nowMs) {
    boolean mayGoOn = true;
    while (mayGoOn && !waiting.isEmpty()) {
      mayGoOn =
          (passes.isEmpty() || !passes.getLast().isBeingFed(nowMs)) && serveNext(terms, nowMs);
    }
    lookAtMs = mayGoOn ? nowMs : nowMs + LOOK_AGAIN_MS;
  }

  /** False if the next searches must wait for room. */
  private boolean serveNext(Terms terms, long nowMs) {
    agenda.chargeLooks(waiting.size());
    waiting.removeIf(each -> each.search.batch().hasEnded());
    if (waiting.isEmpty()) {
      return true;
    }
    List<Waiting> near = next(terms.epochsThatFit, nowMs);
    Waiting first = near.getFirst();
    // Searches that begin a little earlier may follow, if there is room to keep keys for them.
    long from =
        Math.max(0, first.from - Math.min(START_EPOCHS, terms.epochsThatFit / START_EPOCHS));
    long to = near.stream().mapToLong(each -> each.to).max().orElseThrow();
    double waste =
        Math.max(0, wasted - terms.rowsAnEpoch * (double) (terms.present - wastedAt))
            + (double) PRICE_OF_A_COPY * near.stream().mapToLong(it -> it.search.copies()).sum();
    long paidThrough = first.from - START_EPOCHS + (long) ((waste + credit()) / terms.rowsAnEpoch);
    if (paidThrough < Math.min(to, terms.present)) {
      wasted = waste;
      wastedAt = terms.present;
      waiting.removeAll(Set.copyOf(near));
      for (Waiting each : near) {
        each.search.forward(agenda);
        release(each);
      }
      return true;
    }
    long window = near.stream().mapToLong(each -> each.to - each.from).max().orElseThrow();
    long useful = Math.min(terms.present, nextKept(first.from, terms.keptFrom) + window);
    long wanted = Math.max(to, Math.min(paidThrough, useful));
    long fitting = from + makeRoom(from, wanted - from, terms.epochsThatFit, nowMs);
    if (fitting < to && !passes.isEmpty()) {
      return false;
    }
    begin(from, to, Math.max(to, Math.min(wanted, fitting)), terms.reachedByMost, nowMs);
    return true;
  }

  /** The searches that go next, in order of their epochs, which leave no hole. */
  private List<Waiting> next(long epochsThatFit, long nowMs) {
    Waiting longest = waiting.getFirst();
    long earliest = nowMs - longest.sinceMs >= LONGEST_WAIT_MS ? longest.from : 0;
    List<Waiting> near = new ArrayList<>();
    long to = 0;
    long limit = 0;
    for (Waiting each : waiting.stream().sorted(comparingLong(it -> it.from)).toList()) {
      if (near.isEmpty() && each.from >= earliest) {
        limit = Math.max(each.from + epochsThatFit - START_EPOCHS, each.to + LEAST_EPOCHS);
      } else if (near.isEmpty() || each.from > to + START_EPOCHS || each.to > limit) {
        continue;
      }
      near.add(each);
      to = Math.max(to, each.to);
    }
    return near;
  }

  /** A backlog that the last pass has paid for is likely to go on. */
  private double credit() {
    if (passes.isEmpty()) {
      return (double) -rowsToBegin;
    }
    Rendezvous last = passes.getLast().rendezvous;
    rowsToBegin = last.rowsToBegin();
    long gain = PRICE_OF_A_COPY * passes.getLast().copiesSaved() - last.rowsFed();
    return (double) (Math.max(0, gain) - rowsToBegin);
  }

  /** The first epoch after one from which on keys are kept. */
  private long nextKept(long epoch, long keptFrom) {
    return passes.stream()
        .mapToLong(pass -> pass.rendezvous.firstEpoch())
        .filter(first -> first > epoch)
        .reduce(keptFrom, Math::min);
  }

  /** Ends passes that make way, until so many more epochs fit. Returns how many do. */
  private long makeRoom(long from, long epochs, long epochsThatFit, long nowMs) {
    long free = epochsThatFit - passes.stream().mapToLong(Pass::epochs).sum();
    for (Pass pass : List.copyOf(passes)) {
      if (free < epochs && pass.makesWayFor(from, nowMs)) {
        free += pass.epochs();
        end(pass);
      }
    }
    return free;
  }

  private void begin(long from, long needed, long to, long reachedByMost, long nowMs) {
    var pass = new Pass(opener.apply(to), from, needed, to, reachedByMost, nowMs);
    passes.add(pass);
    wasted = 0;
    List<Waiting> all = List.copyOf(waiting);
    waiting.clear();
    for (Waiting each : all) {
      Search rest = each.from > to ? each.search : pass.take(each.search, nowMs);
      if (rest.isEmpty()) {
        release(each);
      } else {
        waiting.add(new Waiting(rest, each.sinceMs));
      }
    }
  }

  private void release(Waiting served) {
    served.search.batch().releaseAnswers();
    agenda.wake(served.search.batch());
  }

  private void end(Pass pass) {
    passes.remove(pass);
    retirer.accept(pass.rendezvous);
  }

  void join() {
    passes.forEach(pass -> pass.rendezvous.join());
  }

  long bytes() {
    return passes.stream().mapToLong(pass -> pass.rendezvous.bytes()).sum();
  }

  /**
   * Keeps at most so many bytes, the newest pass's first, and ends the unused. It follows a join.
   */
  void trim(long mostBytes, long nowMs) {
    long left = mostBytes;
    for (Pass pass : List.copyOf(passes.reversed())) {
      pass.rendezvous.trim(0, left);
      left -= pass.rendezvous.bytes();
      if (pass.isUnused(nowMs)) {
        end(pass);
      }
    }
  }
}
