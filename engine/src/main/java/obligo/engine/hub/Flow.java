package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.planner.Query;
import obligo.protocol.Feed;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the route of the obligations that one feed could answer. Forwarding costs a row for each
 * obligation and member, and a {@link Rendezvous} a row for each event.
 *
 * <p>It forwards until that has wasted as much as a rendezvous would cost to start, by a {@link
 * FeedSample}, and gives a rendezvous up if it costs twice what forwarding would. Obligations that
 * are older than the rendezvous count in the same way: a few are forwarded, and a backlog has the
 * members feed its epochs once. Every route gives the same answers.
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
  private final Function<Feed, Rendezvous> opener;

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

  Flow(Agenda agenda, Peers peers, FeedCatalogue.Entry entry, Function<Feed, Rendezvous> opener) {
    this.agenda = agenda;
    this.peers = peers;
    feed = entry.feed;
    longestPast = entry.longestPast;
    keptEpochs = entry.keptEpochs;
    this.opener = opener;
  }

  /** Gives a row to the rendezvous, if that serves its place and its window already. */
  boolean offer(RoutedBatch batch, int row, Members place, boolean readsFields) {
    boolean isTaken = current != null && current.offer(batch, row, place, readsFields);
    saved += isTaken ? place.nodes.length : 0;
    return isTaken;
  }

  void join() {
    if (current != null) {
      current.join();
    }
    retired.forEach(Rendezvous::join);
  }

  /** Gives these rows of a batch, which have one place, to a rendezvous, or has them forwarded. */
  void route(RoutedBatch batch, IntList ofFlow, Members place, boolean readsFields) {
    // Nodes may have had nothing to say for a while, and a window may begin far in the future.
    long newest = agenda.newestEpoch();
    long asked = Math.max(present, firstEpoch(batch.rows(), ofFlow));
    present = newest < 0 ? asked : Math.clamp(asked, newest, newest + 2 * TRIAL_EPOCHS);
    IntList rest = offer(batch, ofFlow, place, readsFields, present - LATE_EPOCHS);
    if (!rest.isEmpty() && isWorthFeeding(batch.rows(), rest)) {
      retire();
      current = opener.apply(feed);
      trial = new Trial(present, 0, 0);
      saved = 0;
      rest = offer(batch, rest, place, readsFields, 0);
    }
    rest.forEach(row -> agenda.forward(batch, row));
  }

  long bytes() {
    return current == null ? 0 : current.bytes();
  }

  /** Joins what has been fed, keeps at most so many bytes of it, and ends what does not pay. */
  void tend(long mostBytes) {
    long newest = agenda.newestEpoch();
    join();
    if (sample != null && sample.isReady(newest)) {
      takeSample(sample, newest);
      sample = null;
    }
    if (current != null) {
      current.trim(newest - keptEpochs, mostBytes);
      if (newest - trial.start >= TRIAL_EPOCHS) {
        judge(current, newest);
      }
    }
    if (current == null && sample == null && newest >= tryNamingAt) {
      tryNamingAt = Epochs.FOREVER;
      sample = new FeedSample(peers, feed.namingBusyKeys(), members.stream().toArray(), newest);
    }
    for (Rendezvous rendezvous : retired) {
      rendezvous.trim(newest, 0);
      if (rendezvous.isIdle()) {
        rendezvous.close();
      }
    }
    retired.removeIf(Rendezvous::isIdle);
  }

  /**
   * Returns the rows that the current rendezvous cannot serve.
   *
   * @param earliest no new member is made to feed an earlier epoch
   */
  private IntList offer(
      RoutedBatch batch, IntList offered, Members place, boolean readsFields, long earliest) {
    if (current == null) {
      return offered;
    }
    Obligations rows = batch.rows();
    long from = firstEpoch(rows, offered);
    // New feeds begin earlier than need be, since obligations that read further back will follow.
    long margin = SPARE_EPOCHS + Math.min(Math.max(longestPast, present - from), LATE_EPOCHS);
    long start = Math.max(earliest, Math.min(from, present) - margin);
    current.include(place, Math.max(0, start));
    IntList rest = new IntArrayList(offered);
    rest.removeIf(row -> offer(batch, row, place, readsFields));
    return rest;
  }

  private boolean isWorthFeeding(Obligations rows, IntList unserved) {
    int[] place = rows.nodesOf(unserved.getInt(0));
    IntStream.of(place).forEach(members::set);
    boolean isGuess = Double.isNaN(feedRate);
    double rate = (isGuess ? 1 : Math.max(1, feedRate)) * members.cardinality();
    wasted = Math.max(0, wasted - rate * (double) Math.max(0, present - wastedAt));
    wastedAt = present;
    wasted += (double) unserved.size() * place.length;
    long age = Math.max(0, present - firstEpoch(rows, unserved));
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
    trial = new Trial(newest, rendezvous.rowsFed(), rendezvous.epochsFed());
    saved = 0;
  }

  private void retire() {
    if (current != null) {
      retired.add(current);
    }
    current = null;
    wasted = 0;
  }

  private static long firstEpoch(Obligations rows, IntList some) {
    long first = Long.MAX_VALUE;
    for (int i = 0; i < some.size(); i++) {
      first = Math.min(first, rows.from(some.getInt(i)));
    }
    return first;
  }
}
