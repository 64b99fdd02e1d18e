package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import obligo.model.Prefetch;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Fetch;
import obligo.monitor.obligation.Fetcher;
import obligo.monitor.obligation.Obligation;

/**
 * The candidates that wait for a word from one node. Until it comes, no watermark of that node may
 * say that their obligations have had all their matches.
 */
final class Fetches implements Fetcher {

  private static final Comparator<Candidate> IN_ORDER_OF_REQUEST =
      (one, other) ->
          one.member().order != other.member().order
              ? Integer.compare(one.member().order, other.member().order)
              : Long.compare(other.number(), one.number());

  /** The candidates of one message, each with its fetch once that has been written. */
  private static final class Batch {
    final List<Candidate> candidates = new ArrayList<>();
    final List<Fetch> fetches = new ArrayList<>();
    final WatermarkHold hold = new WatermarkHold(0, WatermarkHold.NO_TICK);

    boolean hasGuesses;

    /** A guess has been wrong, so these go without any. */
    boolean distrustsGuesses;
  }

  /** The first may come at once, and an obligation that was given back needs a round trip. */
  private static final int REVIEWS_OF_A_SHORTAGE = 2;

  private final NodeLink link;
  private final CandidateRoom room;
  private final KnownDigests known;
  private final boolean alwaysGuesses;
  private final Queue<Batch> sent = new ArrayDeque<>();
  private Batch unsent = new Batch();

  /** How many candidates those batches have. */
  private long waiting;

  /** How many more reviews it counts as short of room. */
  private int shortage;

  private double guessingBits = Feed.LONGEST_FINGERPRINT;

  /** Since the last review. */
  private long keysFetched;

  /** With {@code alwaysGuesses}, as in a test that wants wrong guesses, any fingerprint will do. */
  Fetches(NodeLink link, KnownDigests known, CandidateRoom room, boolean alwaysGuesses) {
    this.room = room;
    this.alwaysGuesses = alwaysGuesses;
    this.link = link;
    this.known = known;
  }

  /**
   * Whether a new obligation may have so many candidates. After some have been given back, none may
   * for a while, or those would come again only to be given back at the next event.
   */
  boolean admits(int candidates) {
    return shortage == 0 && room.hasRoomFor(candidates, waiting);
  }

  /**
   * Takes the candidate of a new event. If there is no room, the obligation goes back to its asker.
   * It cannot be forwarded, since the node would repeat the matches that have been fetched.
   */
  void offer(Candidate candidate) {
    if (room.hasRoomFor(1, waiting)) {
      decide(candidate);
    } else {
      shortage = REVIEWS_OF_A_SHORTAGE;
      candidate.routed().askAgain();
    }
  }

  /** Decides a candidate now if that is possible, and otherwise when its node has replied. */
  void decide(Candidate candidate) {
    if (candidate.isComplete()) {
      candidate.decide(Obligation.NO_BINDINGS);
    } else {
      enqueue(candidate);
      link.asker().subscriber().fetchFor(this);
    }
  }

  /** How long a fingerprint must be, so that no new key of a reply is likely to fit a known one. */
  double guessingBits() {
    return guessingBits;
  }

  void review(int epochs) {
    guessingBits = known.guessingBits((double) keysFetched / epochs);
    keysFetched = 0;
    shortage = Math.max(0, shortage - 1);
  }

  void forEachHold(Consumer<WatermarkHold> visitor) {
    sent.forEach(each -> visitor.accept(each.hold));
    visitor.accept(unsent.hold);
  }

  @Override
  public List<Group> take() {
    if (unsent.candidates.isEmpty()) {
      return List.of();
    }
    decideUnsent();
    Batch batch = unsent;
    unsent = new Batch();
    batch.candidates.sort(IN_ORDER_OF_REQUEST);
    List<Group> groups = new ArrayList<>();
    Fetch fetch = null;
    for (Candidate each : batch.candidates) {
      if (groups.isEmpty() || !groups.getLast().feed().equals(each.member())) {
        groups.add(new Group(each.member(), new ArrayList<>()));
        fetch = null;
      }
      if (fetch == null || fetch.number != each.number()) {
        fetch = newFetch(each, batch.distrustsGuesses);
        groups.getLast().fetches().add(fetch);
      }
      fetch.fields |= each.fields();
      batch.fetches.add(fetch);
      batch.hasGuesses |= fetch.key == Fetch.Key.GUESSED;
    }
    if (!groups.isEmpty()) {
      sent.add(batch);
    }
    return groups;
  }

  @Override
  public void replied(boolean guessesHold) {
    Batch batch = sent.remove();
    count(-batch.candidates.size());
    prefetch(batch);
    if (batch.hasGuesses) {
      known.checked(guessesHold);
    }
    long originMs = link.policy().originMs();
    for (int i = 0; i < batch.candidates.size(); i++) {
      Candidate each = batch.candidates.get(i);
      link.policy().setOrigin(each.originMs());
      Fetch fetch = batch.fetches.get(i);
      if (fetch.isGone) {
        each.member().cannotFetchThrough(fetch.number);
        each.routed().askAgain();
      } else if (fetch.key == Fetch.Key.GUESSED && !guessesHold) {
        unsent.distrustsGuesses = true;
        link.policy().setUrgent();
        decide(each);
      } else {
        if (fetch.key == Fetch.Key.WANTED) {
          known.add(fetch.high, fetch.low);
        }
        each.event().setKey(fetch.high, fetch.low);
        each.decide(fetch.row);
      }
    }
    if (!unsent.candidates.isEmpty()) {
      decideUnsent();
    }
    link.policy().setOrigin(originMs);
  }

  /** The node has forgotten which events its feeds' numbers stood for. */
  void restarted() {
    sent.add(unsent);
    sent.forEach(batch -> batch.candidates.forEach(each -> each.routed().askAgain()));
    sent.clear();
    count(-waiting);
    unsent = new Batch();
  }

  /** Leaves only those that still need a fetch. */
  private void decideUnsent() {
    Batch before = unsent;
    count(-before.candidates.size());
    prefetch(before);
    unsent = new Batch();
    unsent.distrustsGuesses = before.distrustsGuesses;
    for (Candidate each : before.candidates) {
      link.policy().setOrigin(each.originMs());
      if (each.isComplete()) {
        each.decide(Obligation.NO_BINDINGS);
      } else if (!each.member().canFetch(each.number())) {
        each.routed().askAgain();
      } else if (!each.routed().asked.isOver()) {
        enqueue(each);
      }
    }
  }

  private void prefetch(Batch batch) {
    long read = 0;
    for (int i = 0; i < batch.candidates.size(); i++) {
      read += batch.candidates.get(i).prefetch();
    }
    for (int i = 0; i < batch.candidates.size(); i++) {
      read += known.prefetch(batch.candidates.get(i).event().high());
    }
    Prefetch.keep(read);
  }

  /** It holds back whichever came last, its epoch or its obligation, so that all before goes on. */
  private void enqueue(Candidate candidate) {
    unsent.candidates.add(candidate);
    count(1);
    long epoch = candidate.event().epoch();
    if (candidate.isNewEvent() && epoch > link.publishedEpoch()) {
      unsent.hold.add(WatermarkHold.NO_TICK, FOREVER, epoch - 1);
    } else {
      unsent.hold.add(candidate.routed().tick, candidate.routed().asked.due(), FOREVER);
    }
  }

  private void count(long change) {
    waiting += change;
    room.add(change);
  }

  private Fetch newFetch(Candidate candidate, boolean distrustsGuesses) {
    FedEvent event = candidate.event();
    var fetch = new Fetch(candidate.number());
    fetch.high = event.high();
    fetch.low = event.low();
    if (!event.hasWholeKey()) {
      fetch.fedBits = event.bits();
      boolean mayGuess =
          !distrustsGuesses && (alwaysGuesses || fetch.fedBits >= guessingBits - 1.5);
      fetch.key = mayGuess && known.guess(fetch) ? Fetch.Key.GUESSED : Fetch.Key.WANTED;
      keysFetched++;
      candidate.member().countFetchedKey();
    }
    return fetch;
  }
}
