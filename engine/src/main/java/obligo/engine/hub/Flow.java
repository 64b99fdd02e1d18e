package obligo.engine.hub;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.protocol.Feed;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route of the obligations that one feed could answer. Forwarding costs a row for each
 * obligation and member, and a {@link Rendezvous} a row for each event.
 *
 * <p>It forwards until that has wasted as much as a rendezvous would cost to start, by a {@link
 * FeedSample}, and gives a rendezvous up if it costs twice what forwarding would. Obligations that
 * are older than the rendezvous count in the same way, unless they are late: those go to {@link
 * PastFeeds}. Every route gives the same answers.
 *
 * <p>If a state's feed costs too much, it samples one that {@linkplain Feed#namesBusyKeys names
 * busy keys}. That is not the first choice, since a busy key is often the one that most obligations
 * ask about.
 */
final class Flow {
  /** Starting a rendezvous is taken to cost as much as feeding so many epochs, besides its past. */
  private static final int START_EPOCHS = 16;

  /** Owners are about so many epochs apart. */
  private static final int SPARE_EPOCHS = 6;

  /** A rendezvous is judged after each so many epochs. */
  private static final int TRIAL_EPOCHS = 32;

  /** Only a backlog has members feed more of their past than this. */
  private static final int LATE_EPOCHS = 600;

  /** A pass is no longer than this while it is not known how much room an epoch takes. */
  private static final int GUESSED_EPOCHS = 256;

  /** So many obligations in a short time are no thin flow, and do not wait for a sample. */
  private static final int FLOOD_ROWS = 64;

  /** A feed of fewer rows for each node and epoch has little to gain by naming keys. */
  private static final int FEW_ROWS = 4;

  private final Agenda agenda;
  private final Peers peers;
  private Feed feed;

  /** The members of all the groups that it has been about. */
  private final BitSet members = new BitSet();

  private final long longestPast;
  private final long keptEpochs;
  private final PastFeeds past;

  /** These take no new obligations, and close when theirs have ended. */
  private final List<Rendezvous> retired = new ArrayList<>();

  private @Nullable Rendezvous current;

  /** Rows for each node and epoch, as the last rendezvous or sample measured it; or NaN. */
  private double feedRate = Double.NaN;

  private @Nullable FeedSample sample;

  /** When to sample a feed that names busy keys, if there is no rendezvous by then. */
  private long tryNamingAt = Epochs.FOREVER;

  private double wasted;
  private long wastedAt;

  /** The epoch that the nodes have reached, by estimate. */
  private long present;

  private Trial trial = new Trial(0, 0, 0);

  /** What forwarding would have cost since the trial began. */
  private long saved;

  /** An epoch, and what the current rendezvous had been fed by then. */
  private record Trial(long start, long rowsFed, long epochsFed) {}

  /** The epoch in which the trial ends. */
  private long judgeAt;

  /** The newest epoch as of the last round. */
  private long tendedAt;

  private final OldestAsked oldestAsked = new OldestAsked();

  /** The rendezvous may have forgotten the epochs before this one. */
  private long keptFrom;

  /** How many epochs of its feed all its passes have room for. */
  private long epochsThatFit;

  /** Whether the last rendezvous has had to forget epochs for want of room. */
  private boolean isCramped;

  Flow(Agenda agenda, Peers peers, FeedCatalogue.Entry entry) {
    this.agenda = agenda;
    this.peers = peers;
    feed = entry.feed;
    longestPast = entry.longestPast;
    keptEpochs = entry.keptEpochs;
    past = new PastFeeds(agenda, this::open, retired::add);
  }

  private Rendezvous open(long lastEpoch) {
    return new Rendezvous(peers, agenda, feed, lastEpoch);
  }

  /** Gives a row to the rendezvous, if that serves its place and its window already. */
  boolean offer(RoutedBatch batch, int row, Members place, boolean readsFields) {
    boolean isTaken = current != null && current.offer(batch, row, place, readsFields);
    saved += isTaken ? place.nodes.length : 0;
    oldestAsked.note(batch.rows().from(row));
    return isTaken;
  }

  void join() {
    if (current != null) {
      current.join();
    }
    past.join();
    retired.forEach(Rendezvous::join);
  }

  /** Gives a search to a rendezvous, or has it forwarded. One that is late may wait for that. */
  void route(Search search, long nowMs) {
    // Nodes may have had nothing to say for a while, and a window may begin far in the future.
    long newest = agenda.newestEpoch();
    long asked = Math.max(present, search.firstEpoch());
    present = newest < 0 ? asked : Math.clamp(asked, newest, newest + 2 * TRIAL_EPOCHS);
    Search rest = offer(search, present - LATE_EPOCHS);
    if (rest.isEmpty()) {
      return;
    }
    IntStream.of(rest.place().nodes).forEach(members::set);
    if (suitsAPass(rest)) {
      past.add(rest, nowMs);
      return;
    } else if (isWorthFeeding(rest)) {
      retire();
      current = open(Epochs.FOREVER);
      beginTrial(current, present);
      rest = offer(rest, 0);
    }
    rest.forward(agenda);
  }

  /**
   * A pass would be fed for as long as its longest window. And if there is no rendezvous, one that
   * could keep these epochs will serve later ones too.
   */
  private boolean suitsAPass(Search search) {
    long from = search.firstEpoch();
    boolean isLate =
        search.batch().rows().isOverdue()
            || from + longestPast + SPARE_EPOCHS
                < agenda.epochOfMost(IntStream.of(search.place().nodes));
    return isLate
        && search.lastEpoch() - from <= LATE_EPOCHS
        && (current != null || isCramped || present - from >= keptEpochs);
  }

  /** Gives routes to searches that have waited for one. */
  void serveWaiting(long nowMs) {
    if (past.isDue(nowMs)) {
      long newest = Math.max(present, agenda.newestEpoch());
      long kept = current == null ? newest : current.firstEpoch();
      boolean isGuess = Double.isNaN(measuredRate());
      long fit = isGuess ? Math.min(epochsThatFit, GUESSED_EPOCHS) : epochsThatFit;
      long ofMost = agenda.epochOfMost(members.stream());
      past.serve(
          new PastFeeds.Terms(newest, ofMost, kept, rowsAnEpoch(measuredRate()), fit), nowMs);
    }
  }

  /** It is NaN if nothing has been fed yet. */
  private double measuredRate() {
    double ofAPass = past.rate();
    return !Double.isNaN(ofAPass)
        ? ofAPass
        : Double.isNaN(feedRate) && current != null ? current.rate() : feedRate;
  }

  /** The heap that each epoch of a pass would take. It is 0 for a flow that is only forwarded. */
  double bytesAnEpoch() {
    boolean isFed = current != null || past.isActive();
    return isFed ? rowsAnEpoch(measuredRate()) * Rendezvous.bytesARow(feed) : 0;
  }

  void setEpochsThatFit(long epochs) {
    epochsThatFit = epochs;
  }

  /** By how many epochs its latest owner has lately been behind, if that is more than usual. */
  long lateness() {
    return latenessOf(oldestAsked.epoch());
  }

  private long latenessOf(long firstEpoch) {
    long epochs = agenda.newestEpoch() - longestPast - firstEpoch;
    return epochs > TRIAL_EPOCHS ? epochs : 0;
  }

  /** The heap that the rendezvous takes for what has been fed. */
  long bytes() {
    return current == null ? 0 : current.bytes();
  }

  PastFeeds past() {
    return past;
  }

  /**
   * Has the rendezvous forget what is old, unless an owner has yet to come to it. It follows a
   * join.
   *
   * @param lateEpochs it keeps nothing for owners that are later than this
   */
  void trim(long lateEpochs, long mostBytes) {
    if (current != null) {
      long newest = agenda.newestEpoch();
      long wanted = Math.min(newest - keptEpochs, oldestAsked.epoch() - SPARE_EPOCHS);
      long keepFrom = Math.max(wanted, newest - longestPast - 2 * SPARE_EPOCHS - lateEpochs);
      current.trim(keepFrom, mostBytes);
      keptFrom = Math.max(keepFrom, current.firstEpoch());
      isCramped = current.isCramped();
    }
  }

  /**
   * Joins what has been fed, and ends what does not pay.
   *
   * @param isQueued whether a backlog is queued at the router
   */
  void tend(boolean isQueued, long nowMs) {
    long newest = agenda.newestEpoch();
    boolean hasLeapt = newest - Math.max(tendedAt, trial.start) > TRIAL_EPOCHS / 2;
    boolean isAskedLate = latenessOf(oldestAsked.endRound(nowMs)) > 0;
    if ((isQueued || isAskedLate || hasLeapt) && trial.start >= keptFrom) {
      // Obligations of these epochs are yet to come, and the keys serve them while they are kept.
      judgeAt = Math.max(judgeAt, newest + TRIAL_EPOCHS);
    }
    tendedAt = newest;
    join();
    if (sample != null && sample.isReady(newest)) {
      takeSample(sample, newest);
      sample = null;
    }
    if (current != null && newest >= judgeAt) {
      judge(current, newest);
    }
    if (current == null && sample == null && newest >= tryNamingAt) {
      tryNamingAt = Epochs.FOREVER;
      sample = new FeedSample(peers, feed.namingBusyKeys(), members.stream().toArray(), newest);
    }
    for (Rendezvous rendezvous : retired) {
      rendezvous.trim(newest, 0);
      if (rendezvous.isIdle()) {
        rendezvous.close();
      } else {
        rendezvous.windUp();
      }
    }
    retired.removeIf(Rendezvous::isIdle);
  }

  /**
   * Returns the rows that the current rendezvous cannot serve.
   *
   * @param earliest no new member is made to feed an earlier epoch
   */
  private Search offer(Search search, long earliest) {
    if (current == null) {
      return search;
    }
    long from = search.firstEpoch();
    // New feeds begin earlier than need be, since obligations that read further back will follow.
    long margin = SPARE_EPOCHS + Math.min(Math.max(longestPast, present - from), LATE_EPOCHS);
    long start = Math.max(earliest, Math.min(from, present) - margin);
    current.include(search.place(), Math.max(0, start));
    Search rest = search.offerTo(current);
    saved += search.copies() - rest.copies();
    return rest;
  }

  /** What all members would feed together, by estimate. */
  private double rowsAnEpoch(double rate) {
    return (Double.isNaN(rate) ? 1 : Math.max(1, rate)) * members.cardinality();
  }

  private boolean isWorthFeeding(Search search) {
    boolean isGuess = Double.isNaN(feedRate);
    double rate = rowsAnEpoch(feedRate);
    wasted = Math.max(0, wasted - rate * (double) Math.max(0, present - wastedAt));
    wastedAt = present;
    long age = Math.max(0, present - search.firstEpoch());
    // A thin flow is judged by its bytes, and a backlog by the router's time.
    boolean isBacklog = age > longestPast + TRIAL_EPOCHS;
    wasted += (double) search.copies() * (isBacklog ? PastFeeds.PRICE_OF_A_COPY : 1);
    if (wasted < rate * (double) (START_EPOCHS + age) || (current != null && current.isCramped())) {
      return false;
    } else if (isGuess && wasted < rate * (double) (FLOOD_ROWS + age)) {
      if (sample == null) {
        sample = new FeedSample(peers, feed, members.stream().toArray(), present);
      }
      return false;
    }
    return true;
  }

  private void takeSample(FeedSample ready, long newest) {
    double rate = ready.finish();
    if (ready.feed().namesBusyKeys() == feed.namesBusyKeys()) {
      noteRate(rate, newest + TRIAL_EPOCHS); // Keys take some epochs to prove busy.
    } else if (2 * rate < feedRate) {
      feed = ready.feed();
      feedRate = rate;
    }
  }

  private void noteRate(double rate, long soonestToTryNaming) {
    feedRate = rate;
    boolean mayGain =
        rate > FEW_ROWS
            && !feed.namesBusyKeys()
            && feed.queries().getFirst() instanceof Query.States;
    tryNamingAt = mayGain ? soonestToTryNaming : Epochs.FOREVER;
  }

  private void judge(Rendezvous rendezvous, long newest) {
    long epochs = Math.max(1, rendezvous.epochsFed() - trial.epochsFed);
    noteRate((double) (rendezvous.rowsFed() - trial.rowsFed) / (double) epochs, newest);
    if (feedRate * rendezvous.feeders() * (double) (newest - trial.start) > 2.0 * (double) saved) {
      retire();
    }
    beginTrial(rendezvous, newest);
  }

  private void beginTrial(Rendezvous rendezvous, long epoch) {
    trial = new Trial(epoch, rendezvous.rowsFed(), rendezvous.epochsFed());
    judgeAt = epoch + TRIAL_EPOCHS;
    keptFrom = Math.min(keptFrom, epoch);
    saved = 0;
  }

  /** Has the rendezvous end with the obligations that it has. */
  void retire() {
    if (current != null) {
      retired.add(current);
    }
    current = null;
    wasted = 0;
  }
}
