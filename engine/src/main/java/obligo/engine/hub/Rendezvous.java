package obligo.engine.hub;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import obligo.engine.join.Run;
import obligo.engine.join.Watches;
import obligo.model.Epochs;
import obligo.protocol.Answers;
import obligo.protocol.Gap;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Joins obligations with what the members of a group feed to this hub, whichever comes first, so
 * that no member is asked about any one of them.
 *
 * <p>Each fed row meets each obligation once: a new obligation is answered from the rows that are
 * kept, and a new row goes to the obligations that wait. Members need not keep step for that. A
 * late one only keeps obligations waiting, and is named in their coverage.
 */
final class Rendezvous {
  /** The rows that have been fed, of an index or of a state. */
  interface Store {
    /** Turns a member's answer into rows. */
    void unpack(Answers fed, Run.Builder rows);

    /** The first word of the rows that an obligation with this key could match. */
    long filedHigh(long keyHigh);

    /** Whether a new run has rows that concern every obligation, whatever its key. */
    boolean concernsAll(Run run);

    /** Finds what a new run has for an obligation. */
    void meet(RoutedBatch batch, int row, Run run);

    void keep(Run run);

    /** Finds what has been kept for some obligations. */
    void lookUp(RoutedBatch batch, IntList rows);

    /**
     * May forget the epochs before one, and must forget more if it is too large.
     *
     * @return an epoch from which on it has forgotten nothing
     */
    long trim(long keepFrom, long mostBytes);
  }

  private final Store store;
  private final Agenda agenda;
  private final GroupInquiry inquiry;
  private final Watches watches = new Watches();
  private final GapSet gaps = new GapSet();
  private final Run.Builder fresh = new Run.Builder();
  private long first;
  private long rowsFed;

  /** The first epoch of which a member may still feed rows. */
  private long firstOpen;

  Rendezvous(Peers peers, Agenda agenda, Obligations feed, Store store) {
    this.store = store;
    this.agenda = agenda;
    first = feed.firstEpoch();
    inquiry = new GroupInquiry(peers, agenda, feed, this::take);
  }

  /** The first epoch that a new obligation may ask about. */
  long first() {
    return first;
  }

  /** The last epoch that all members have fed, apart from late ones. */
  long through() {
    return inquiry.coverage().through();
  }

  /** What feeding has cost so far, in rows. An answer with none costs about as much as one. */
  long rowsFed() {
    return rowsFed;
  }

  boolean isIdle() {
    return !inquiry.hasReaders();
  }

  void close() {
    inquiry.cancel();
  }

  void add(RoutedBatch batch, IntList rows) {
    store.lookUp(batch, rows);
    gaps.forEach(batch::add);
    var reader = new Reader(batch);
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.getInt(i);
      if (reader.wants(row)) {
        watches.add(store.filedHigh(batch.rows().keyHigh(row)), reader, row);
      }
    }
    batch.addLeg(inquiry, rows, () -> reader.batch = null);
    agenda.charge(rows.size());
  }

  /** Joins the rows that have come. This must be done before their coverage is published. */
  void join() {
    firstOpen = Math.min(Epochs.FOREVER, inquiry.coverage().least() + 1);
    if (fresh.size() > 0) {
      Run run = fresh.build();
      agenda.charge(store.concernsAll(run) ? watches.meetAll(run) : watches.probe(run));
      store.keep(run);
    }
  }

  void trim(long keepEpochs, long mostBytes) {
    long keepFrom = through() < Epochs.FOREVER ? through() - keepEpochs : first;
    long kept = store.trim(keepFrom, mostBytes);
    if (kept > first) {
      first = kept;
      gaps.forgetBefore(first);
    }
  }

  private void take(Answers fed) {
    store.unpack(fed, fresh);
    for (Gap gap : fed.gaps()) {
      gaps.add(gap, _ -> {});
    }
    rowsFed += Math.max(1, fed.matches().size());
  }

  private final class Reader implements Watches.Watcher {
    private @Nullable RoutedBatch batch;

    Reader(RoutedBatch batch) {
      this.batch = batch;
    }

    @Override
    public boolean wants(int row) {
      return batch != null && batch.findings().wants(row, firstOpen);
    }

    @Override
    public void meet(int row, Run run) {
      RoutedBatch waiting = requireNonNull(batch);
      store.meet(waiting, row, run);
      agenda.wake(waiting);
    }
  }
}
