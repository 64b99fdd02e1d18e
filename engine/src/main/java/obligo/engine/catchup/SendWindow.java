package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import obligo.engine.owner.Awaited;
import obligo.model.Layout;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.DueEpochs;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Flow control between an owner and its routers. The owner opens only so many epochs beyond the
 * oldest search that a router has yet to take up, so a backlog waits in the journal.
 *
 * <p>A router gives a {@linkplain Obligations#wantsAReceipt receipt} for an overdue search as soon
 * as it has routed it, however far the members are. So no ledger that pauses or lags can close the
 * window. Searches that are on time want no receipt, until the router's answers are late.
 */
final class SendWindow implements Peers {
  /** Each has a window of its own, so that neither waits behind the other. */
  enum Stream {
    /** Instances that this monitor has declared, and opens for the first time. */
    NEW,
    /** Those that were left by an earlier monitor, parked or held. */
    OLD
  }

  private static final int STREAMS = Stream.values().length;

  /** However prompt a router is, it is not sent more epochs ahead. */
  private static final int WIDEST = 1 << 16;

  /** A router that has been silent before is waited for up to so many times as long. */
  private static final int MOST_PATIENCE = 8;

  private final Peers peers;
  private final SlowPeers slowPeers;
  private final Layout layout;
  private final int ownPartition;
  private final CatchUpLimits limits;
  private final Int2ObjectMap<Router> routers = new Int2ObjectLinkedOpenHashMap<>();
  private final long[] opened = new long[STREAMS];
  private final boolean[] isClosed = new boolean[STREAMS];

  /** What is asked counts for the stream that has last opened an epoch. */
  private Stream asking = Stream.NEW;

  private long searchCount;
  private long present;
  private long nowMs;

  SendWindow(Peers peers, SlowPeers slowPeers, Layout layout, int node, CatchUpLimits limits) {
    this.peers = peers;
    this.slowPeers = slowPeers;
    this.layout = layout;
    this.limits = limits;
    ownPartition = layout.partitionOf(node);
  }

  /** Notes the time, and the epoch that the owner has come to. */
  void tick(long epoch, long timeMs) {
    present = epoch;
    nowMs = timeMs;
  }

  /**
   * Whether another epoch may be opened. Once it has closed, the window stays so until half of it
   * is free, so that several epochs share their packets and their routers' rounds.
   */
  boolean isOpen(Stream stream) {
    int at = stream.ordinal();
    int part = isClosed[at] ? 2 : 1;
    isClosed[at] = false;
    for (Router router : routers.values()) {
      isClosed[at] |= router.queues[at].isFull(part) && !router.isAbsent();
    }
    return !isClosed[at];
  }

  /** Notes that an epoch, or a slice of one, is being opened. */
  void advance(Stream stream) {
    opened[stream.ordinal()]++;
    asking = stream;
  }

  /** Whether an answer is lacking for no node that was named, from a router that is behind. */
  boolean isWithASlowRouter(Awaited awaited) {
    Router router =
        awaited.batch().through() < awaited.to() ? routers.get(awaited.participant()) : null;
    if (router == null || !router.owesAReceipt()) {
      return false;
    }
    // In a backlog a router may keep all of an owner's searches waiting for those of others.
    boolean mayBeBusy =
        isClosed[Stream.NEW.ordinal()]
            && router.heardAtMs > nowMs - (long) MOST_PATIENCE * limits.absentRouterMs();
    return mayBeBusy || !router.isAbsent();
  }

  @Override
  public Inquiry ask(int participant, Obligations batch, Listener listener) {
    Listener watched = slowPeers.watch(participant, batch, listener);
    if (!layout.isHub(participant) || !batch.searchesAGroup()) {
      return peers.ask(participant, batch, watched);
    }
    var search = new Search(routers.computeIfAbsent(participant, Router::new), batch, watched);
    Inquiry inquiry = peers.ask(participant, batch, search);
    return () -> {
      var _ = search.queue.remove(search);
      inquiry.cancel();
    };
  }

  @Override
  public int routeTo(int node, long keyHigh) {
    return peers.routeTo(node, keyHigh);
  }

  @Override
  public int lanes() {
    return peers.lanes();
  }

  @Override
  public boolean hasCredit(int participant) {
    return peers.hasCredit(participant);
  }

  /** What the owner knows of one router. */
  private final class Router {
    private final boolean isOfOwnHub;
    private final Unreceipted[] queues = new Unreceipted[STREAMS];

    /** The new search that it is timed by, until that or a later one has its first answer. */
    private @Nullable Search sample;

    private long sampleDue;
    private long rowsSinceSample;

    /** When it last answered, or began to owe an answer. */
    private long heardAtMs;

    private long refusedAtMs = Long.MIN_VALUE;

    /** Since it was last on time. A starved router speaks only between its long steps. */
    private long longestSilenceMs;

    Router(int participant) {
      isOfOwnHub = layout.partitionOf(participant) == ownPartition;
      Arrays.setAll(queues, Unreceipted::new);
    }

    boolean owesAReceipt() {
      for (Unreceipted queue : queues) {
        if (!queue.searches.isEmpty()) {
          return true;
        }
      }
      return false;
    }

    /**
     * An absent router must not hold up the keys of the others. But while the owner's own hub is
     * away, no verdict could be logged anyway.
     */
    boolean isAbsent() {
      long leastMs = limits.absentRouterMs();
      long sinceMs = nowMs - Math.clamp(3 * longestSilenceMs, leastMs, MOST_PATIENCE * leastMs);
      return heardAtMs <= sinceMs && (!isOfOwnHub || refusedAtMs > sinceMs);
    }

    /** Has a new search ask for a receipt if answers are late. A thin flow loads no router. */
    void time(Search search, Obligations batch) {
      if (sample == null) {
        sample = search;
        sampleDue =
            Math.clamp(new DueEpochs(batch).after(-1), present, present + limits.absentEpochs());
        rowsSinceSample = 0;
      }
      rowsSinceSample += search.rows;
      if (present - sampleDue > limits.windowEpochs() / 2
          && rowsSinceSample >= limits.fewSearches()) {
        batch.setOverdue();
      }
    }
  }

  /** The searches of one stream for which one router owes receipts. */
  private final class Unreceipted {
    private final int stream;
    private final NavigableSet<Search> searches =
        new TreeSet<>(Comparator.comparingLong(search -> search.number));
    private long rows;

    /** How many epochs may be opened beyond the first of them. */
    private long width = limits.windowEpochs();

    private long receiptAtMs;

    Unreceipted(int stream) {
      this.stream = stream;
    }

    /** Whether one part in so many of its window is taken. */
    boolean isFull(int part) {
      return !searches.isEmpty()
          && (part * epochsAfter(searches.first()) >= width
              || part * rows >= limits.mostBacklog() / 2);
    }

    private long epochsAfter(Search search) {
      return opened[stream] - search.openedBefore;
    }

    void add(Search search) {
      if (search.wantsAReceipt && searches.add(search)) {
        rows += search.rows;
        width = nowMs - receiptAtMs > limits.graceMs() ? limits.windowEpochs() : width;
      }
    }

    /**
     * A prompt receipt shows that the router could take more, if it also shows that the members
     * have answered. Any other shows that it cannot.
     */
    void noteAnswer(Search search) {
      if (remove(search)) {
        receiptAtMs = nowMs;
        boolean isPrompt = nowMs - search.askedAtMs <= limits.promptReceiptMs();
        search.router.longestSilenceMs = isPrompt ? 0 : search.router.longestSilenceMs;
        width =
            isPrompt && search.hasNews
                ? Math.clamp(2 * epochsAfter(search), width, WIDEST)
                : Math.max(limits.windowEpochs(), width / 2);
      }
    }

    boolean remove(Search search) {
      boolean wasThere = search.wantsAReceipt && searches.remove(search);
      rows -= wasThere ? search.rows : 0;
      return wasThere;
    }
  }

  /** A batch that asks a router about a group. */
  private final class Search implements Listener {
    private final Router router;
    private final Unreceipted queue;
    private final Listener listener;
    private final long number = searchCount++;
    private final long openedBefore = opened[asking.ordinal()];
    private final long askedAtMs = nowMs;
    private final int rows;
    private final long firstEpoch;
    private final boolean wantsAReceipt;
    private boolean isAnswered;

    private long heardBeforeMs;

    /** Whether an answer has told anything of its windows. */
    private boolean hasNews;

    Search(Router router, Obligations batch, Listener listener) {
      this.router = router;
      this.listener = listener;
      queue = router.queues[asking.ordinal()];
      rows = batch.size();
      firstEpoch = batch.firstEpoch();
      if (router.sample == null && !router.owesAReceipt()) {
        router.heardAtMs = nowMs;
      }
      if (asking == Stream.NEW) {
        router.time(this, batch);
      }
      wantsAReceipt = batch.wantsAReceipt();
      queue.add(this);
    }

    @Override
    public void answered(Answers answers) {
      hear(answers.matches().size() > 0 || answers.coverage().through() >= firstEpoch);
      listener.answered(answers);
    }

    @Override
    public void heardSilence(Coverage coverage) {
      hear(coverage.through() >= firstEpoch);
      listener.heardSilence(coverage);
    }

    private void hear(boolean isNews) {
      hasNews |= isNews;
      heardBeforeMs = router.heardAtMs;
      if (router.owesAReceipt()) {
        router.longestSilenceMs = Math.max(router.longestSilenceMs, nowMs - heardBeforeMs);
      } else if (!isAnswered) {
        router.longestSilenceMs = 0;
      }
      router.heardAtMs = nowMs;
      if (!isAnswered) {
        isAnswered = true;
        router.sample =
            router.sample == null || router.sample.number <= number ? null : router.sample;
        queue.noteAnswer(this);
      }
    }

    @Override
    public void handedBack() {
      if (!hasNews) {
        router.heardAtMs = heardBeforeMs; // To refuse is not to get on.
        router.refusedAtMs = nowMs;
        beginAgain();
      }
    }

    @Override
    public void voided() {
      router.heardAtMs = nowMs;
      beginAgain();
      listener.voided();
    }

    private void beginAgain() {
      isAnswered = false;
      hasNews = false;
      queue.width = limits.windowEpochs();
      queue.add(this);
    }
  }
}
