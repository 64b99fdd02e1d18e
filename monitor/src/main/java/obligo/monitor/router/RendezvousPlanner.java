package obligo.monitor.router;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.monitor.router.KnownDigests.log2;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import obligo.engine.Tuning;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one partition of the keys of one index, whether the members feed a rendezvous or are
 * each asked. It goes by measured rates alone, and never by whether anything is late.
 */
final class RendezvousPlanner {
  /** Rates are measured over so many epochs. */
  static final int WINDOW_EPOCHS = 10;

  // About what each costs, in bytes.
  private static final double ASKING_A_MEMBER = 3.3;
  private static final double FED_KEY = 2.2;

  /** What an obligation about one node saves if it meets a feed, instead of being relayed. */
  private static final double RELAYING = 6;

  /** Until a feed has been tried, each member of a group is taken to have so many keys an epoch. */
  private static final double GUESSED_KEYS = 1;

  /** A plan is given up only if it costs this many times the other, in several windows running. */
  private static final double MARGIN = 1.4;

  private static final int WINDOWS_TO_CLOSE = 12;

  /**
   * With this many bits to spare, a fed key causes as many bytes of needless fetches as it saves.
   */
  private static final int SPARE_BITS = 6;

  /** If more of its keys are fetched, a feed sends enough bits for the router to guess the rest. */
  private static final double GUESSING_PAYS_FROM = 0.2;

  private static final int FIRST_BITS = 24;
  private static final int STATE_BITS = 26;
  private static final int FIRST_EVENT_BITS = 13;

  /** Obligations of other owners may be about epochs this much earlier than any seen so far. */
  private static final int MARGIN_EPOCHS = 8;

  /**
   * One that was closed for its size stays so for this long, since its keys will hardly be fewer.
   */
  private static final int WINDOWS_BARRED = 600;

  private static final long LONGEST_COUNTED_WINDOW = 256;

  /**
   * How a window ended.
   *
   * @param epoch the one that most nodes have reached
   * @param keptEpochs see {@link obligo.monitor.obligation.Retention}
   * @param keptUp false if the router, a node or an owner was behind. Then less was asked than the
   *     events call for, so the window is no reason to close a rendezvous or to shorten its keys
   * @param servesNodes whether obligations about single nodes may come to a rendezvous
   */
  record Window(long epoch, long keptEpochs, boolean keptUp, boolean servesNodes) {}

  private Feed.Terms terms;
  private final Index index;
  private final Tuning tuning;
  private final IntFunction<NodeLink> links;
  private final CatchUpRoom room;
  private final Set<NodeSet> groups = new HashSet<>();
  private final BitSet members = new BitSet();
  private @Nullable Rendezvous rendezvous;
  private double measuredKeys = -1;
  private int eventBits = FIRST_EVENT_BITS;
  private double rivals = 1;
  private double savedBefore;
  private boolean wantsWholeKeys;
  private int windowsOpen;
  private int windowsWasted;
  private int windowsBarred;

  // In this window: the bytes that a rendezvous saves or would save, and what is asked.
  private double savedAtGroups;
  private double savedAtNodes;
  private long obligations;
  private long newKeys;
  private long epochsAsked;
  private long firstAsked = FOREVER;

  /** {@code terms} name the index and the partition. */
  RendezvousPlanner(
      Feed.Terms terms, Tuning tuning, IntFunction<NodeLink> links, CatchUpRoom room) {
    this.room = room;
    this.terms = terms;
    this.index = terms.index();
    this.tuning = tuning;
    this.links = links;
  }

  Index index() {
    return index;
  }

  /** The events an epoch of an open rendezvous, as {@link ServedIndexes} gives them. */
  int servedBits() {
    return rendezvous == null || index.ofState() || wantsWholeKeys
        ? ServedIndexes.NOT_SERVED
        : eventBits;
  }

  long prefetch(long digest, boolean looksBack) {
    return rendezvous == null ? 0 : rendezvous.prefetch(digest, looksBack);
  }

  /** Counts obligations whose keys the router had not seen. */
  void countNewKeys(int count) {
    newKeys += count;
  }

  /** Counts an obligation, and returns the rendezvous that it could use, if any. */
  @Nullable Rendezvous planFor(IncomingObligation asked) {
    int nodes = asked.nodes().size();
    obligations++;
    savedAtGroups += nodes > 1 ? nodes * ASKING_A_MEMBER : 0;
    savedAtNodes += nodes > 1 ? 0 : RELAYING;
    epochsAsked += Math.min(LONGEST_COUNTED_WINDOW, asked.last() - asked.from() + 1);
    if (rendezvous == null) {
      if (asked.template().version() > terms.version()) {
        terms =
            new Feed.Terms(
                asked.template().version(), index, terms.partition(), terms.partitions(), 0);
      }
      if (nodes == 1) {
        members.set(asked.nodes().get(0));
      } else if (groups.add(asked.nodes())) {
        asked.nodes().stream().forEach(members::set);
      }
      firstAsked = Math.min(firstAsked, Math.min(asked.from(), asked.anchor() - index.lookBack()));
      if (tuning.rendezvous() == Tuning.Choice.ALWAYS
          || savedAtGroups > feedBytes(GUESSED_KEYS * WINDOW_EPOCHS * members.cardinality())) {
        open();
      }
    }
    return rendezvous;
  }

  void review(Window window) {
    long epoch = window.epoch;
    savedAtNodes = window.servesNodes ? savedAtNodes : 0;
    Rendezvous open = rendezvous;
    double saved = savedAtGroups + savedAtNodes;
    if (open == null) {
      if (savedAtNodes > 0 && saved > MARGIN * feedBytes(mostKeys())) {
        firstAsked = epoch < FOREVER ? Math.max(firstAsked, epoch - index.lookBack()) : firstAsked;
        open();
      }
    } else {
      Rendezvous.Usage usage = open.takeUsage();
      if (usage != null) {
        measure(usage, window.keptUp);
        adjustBits(open, usage.fetchedShare() >= GUESSING_PAYS_FROM, window.keptUp);
        if (window.keptUp) {
          judge(Math.max(saved, savedBefore));
        }
      }
      open.review();
      open.forgetBefore(epoch < FOREVER ? epoch - index.lookBack() - window.keptEpochs : 0);
      if (windowsWasted >= WINDOWS_TO_CLOSE && tuning.rendezvous() != Tuning.Choice.ALWAYS) {
        open.close();
        rendezvous = null;
      }
    }
    windowsBarred = Math.max(0, windowsBarred - 1);
    savedBefore = saved;
    savedAtGroups = 0;
    savedAtNodes = 0;
    obligations = 0;
    newKeys = 0;
    epochsAsked = 0;
    firstAsked = FOREVER;
  }

  void step() {
    if (rendezvous != null) {
      rendezvous.step();
    }
  }

  void restarted(int node) {
    if (rendezvous != null) {
      rendezvous.restarted(node);
    }
  }

  /** The one that is open, if any is. */
  Stream<Rendezvous> rendezvous() {
    return Stream.ofNullable(rendezvous);
  }

  long bytes() {
    return rendezvous == null ? 0 : rendezvous.bytes();
  }

  /** Frees some of those. A state's keys are of use only if it has them all, so that one closes. */
  void shrink() {
    Rendezvous open = requireNonNull(rendezvous);
    if (index.ofState()) {
      open.close();
      rendezvous = null;
      windowsBarred = WINDOWS_BARRED;
    } else {
      open.forgetOldest();
    }
  }

  private void open() {
    if (tuning.rendezvous() != Tuning.Choice.NEVER && windowsBarred == 0) {
      int bits =
          tuning.fingerprintBits() > 0
              ? Math.min(tuning.fingerprintBits(), Feed.LONGEST_FINGERPRINT)
              : index.ofState() ? STATE_BITS : FIRST_BITS;
      rendezvous =
          new Rendezvous(
              terms.startingAt(Math.max(0, firstAsked - MARGIN_EPOCHS)), bits, links, room);
      windowsOpen = 0;
      windowsWasted = 0;
    }
  }

  private void measure(Rendezvous.Usage usage, boolean keptUp) {
    measuredKeys = usage.keysAnEpoch() * WINDOW_EPOCHS;
    double exactBits = log2(Math.max(1, usage.keysAnEpoch()));
    eventBits = Math.abs(exactBits - eventBits) < 0.8 ? eventBits : (int) Math.round(exactBits);
    // Every event that a new key meets at once must spell that key out, unless the obligation has.
    double spelled = measuredKeys * usage.fetchedShare() * newKeys / Math.max(1, obligations);
    wantsWholeKeys =
        keptUp ? spelled > obligations * (wantsWholeKeys ? 1 : MARGIN) : wantsWholeKeys;
  }

  private void judge(double saved) {
    // The first guess may have been far out, but later a lull must last before it counts.
    int weight = windowsOpen++ < 2 ? WINDOWS_TO_CLOSE : 1;
    windowsWasted = feedBytes(0) <= MARGIN * Math.max(1, saved) ? 0 : windowsWasted + weight;
  }

  /** What the feeds cost in a window. Even a member with no keys must keep sending watermarks. */
  private double feedBytes(double guessedKeys) {
    double watermarks = WINDOW_EPOCHS * members.cardinality() / 4.0;
    return FED_KEY * (measuredKeys < 0 ? guessedKeys : watermarks + measuredKeys);
  }

  /** The keys of a window, if this were the busiest index of every member. */
  private double mostKeys() {
    double anEpoch =
        members.stream()
            .mapToDouble(node -> Math.scalb(1.0, links.apply(node).asker().density().eventBits()))
            .sum();
    return WINDOW_EPOCHS * anEpoch / terms.partitions();
  }

  /** A fed key must be told apart from all the obligations whose windows hold its epoch. */
  private void adjustBits(Rendezvous open, boolean forGuessing, boolean keptUp) {
    if (!index.ofState() && tuning.fingerprintBits() <= 0 && epochsAsked > 0) {
      rivals = Math.max(keptUp ? 1 : rivals, epochsAsked / (double) WINDOW_EPOCHS);
      open.reviseBits(log2(rivals) + SPARE_BITS, forGuessing);
    }
  }
}
