package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import obligo.monitor.Tuning;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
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
  private static final double ASK = 3.3;
  private static final double FED_KEY = 2.2;

  /** Until a feed has been tried, each member is taken to have this many keys in an epoch. */
  private static final double GUESSED_KEYS = 1;

  /** A plan is given up only if it costs this many times the other, in several windows running. */
  private static final double MARGIN = 1.4;

  private static final int WINDOWS_TO_CLOSE = 12;

  /** With this many bits to spare, a fed key causes as many bytes of needless asks as it saves. */
  private static final int SPARE_BITS = 5;

  private static final int FIRST_BITS = 22;
  private static final int STATE_BITS = 26;

  /** Obligations of other owners may be about epochs this much earlier than any seen so far. */
  private static final int MARGIN_EPOCHS = 8;

  private static final long LONGEST_COUNTED_WINDOW = 256;

  private final Index index;
  private final int partition;
  private final int partitions;
  private final Tuning tuning;
  private final IntFunction<NodeLink> links;
  private final Set<NodeSet> groups = new HashSet<>();
  private final BitSet members = new BitSet();
  private @Nullable Rendezvous rendezvous;
  private double measuredKeys = -1;
  private long asksBefore;
  private int windowsOpen;
  private int windowsWasted;

  // In this window.
  private long asks;
  private long epochsAsked;
  private long firstAsked = FOREVER;

  RendezvousPlanner(
      Index index, int partition, int partitions, Tuning tuning, IntFunction<NodeLink> links) {
    this.index = index;
    this.partition = partition;
    this.partitions = partitions;
    this.tuning = tuning;
    this.links = links;
  }

  /** Counts an obligation, and returns the rendezvous that it should use, if any. */
  @Nullable Rendezvous planFor(IncomingObligation asked) {
    asks += asked.nodes().size();
    epochsAsked +=
        Math.min(LONGEST_COUNTED_WINDOW, asked.last() - asked.from() + 1 + Feed.Keys.EPOCH_SLACK);
    if (rendezvous == null) {
      if (groups.add(asked.nodes())) {
        asked.nodes().stream().forEach(members::set);
      }
      firstAsked = Math.min(firstAsked, Math.min(asked.from(), asked.anchor() - index.lookBack()));
      if (paysToOpen()) {
        long from = Math.max(0, firstAsked - MARGIN_EPOCHS);
        var terms = new Feed.Terms(asked.template().version(), index, partition, partitions, from);
        rendezvous = new Rendezvous(terms, firstBits(), links);
        windowsOpen = 0;
        windowsWasted = 0;
      }
    }
    return rendezvous;
  }

  /** Ends a window. {@code epoch} is the one that most nodes have reached. */
  void review(long epoch) {
    Rendezvous open = rendezvous;
    if (open != null) {
      double rate = open.takeFeedRate();
      if (rate >= 0) {
        measuredKeys = rate * WINDOW_EPOCHS;
        double waste = feedBytes() / Math.max(1, Math.max(asks, asksBefore) * ASK);
        // The first guess may have been far out, but later a lull must last before it counts.
        windowsWasted =
            waste <= MARGIN ? 0 : windowsWasted + (windowsOpen < 2 ? WINDOWS_TO_CLOSE : 1);
        windowsOpen++;
      }
      if (windowsWasted >= WINDOWS_TO_CLOSE && tuning.rendezvous() != Tuning.Choice.ALWAYS) {
        open.close();
        rendezvous = null;
      } else {
        open.forgetBefore(epoch < FOREVER ? epoch - index.lookBack() - tuning.historyEpochs() : 0);
        adjustBits(open);
      }
    }
    asksBefore = asks;
    asks = 0;
    epochsAsked = 0;
    firstAsked = FOREVER;
  }

  void restarted(int node) {
    if (rendezvous != null) {
      rendezvous.restarted(node);
    }
  }

  private boolean paysToOpen() {
    return switch (tuning.rendezvous()) {
      case NEVER -> false;
      case WHEN_CHEAPER -> asks * ASK > feedBytes();
      case ALWAYS -> true;
    };
  }

  /** What the feeds cost in a window. Even a member with no keys must keep sending watermarks. */
  private double feedBytes() {
    double guessed = GUESSED_KEYS * WINDOW_EPOCHS * members.cardinality();
    return FED_KEY * (measuredKeys < 0 ? guessed : guessed / 4 + measuredKeys);
  }

  private int firstBits() {
    return tuning.fingerprintBits() > 0
        ? Math.min(tuning.fingerprintBits(), Integer.SIZE)
        : index.ofState() ? STATE_BITS : FIRST_BITS;
  }

  /** A fed key must be told apart from all the obligations whose windows hold its epoch. */
  private void adjustBits(Rendezvous open) {
    if (!index.ofState() && tuning.fingerprintBits() <= 0 && epochsAsked > 0 && windowsOpen > 1) {
      double rivals = Math.max(1, epochsAsked / (double) WINDOW_EPOCHS);
      double wanted = Math.min(Integer.SIZE, Math.log(rivals) / Math.log(2) + SPARE_BITS);
      if (Math.abs(wanted - open.bits()) >= 1) {
        open.setBits((int) Math.round(wanted));
      }
    }
  }
}
