package obligo.monitor.owner;

import java.util.List;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.time.Agenda;

/** One node as an owner sees it: where obligations go, and how far they have been answered. */
public abstract class Source implements Waits.Awaited {
  /** Stands in, always empty, where nothing is awaited: that is at most nodes, most of the time. */
  private static final Agenda<Obligation> NO_AGENDA = new Agenda<>();

  private final int node;
  private boolean dissolved;
  private Agenda<Obligation> agenda = NO_AGENDA;

  /** An epoch that is awaited for cases that have left memory. */
  private long shelvedDue = Long.MAX_VALUE;

  protected Source(int node) {
    this.node = node;
  }

  @Override
  public final int node() {
    return node;
  }

  /** Whether it stands in for a group. Its {@link #node} is then a hub. */
  @Override
  public boolean isGroup() {
    return false;
  }

  /** By how much sooner than others the verdicts that its answers decide must leave. */
  protected int hasteEpochs() {
    return 0;
  }

  /** The members of its group for which it does not speak. */
  public List<Integer> leftOut() {
    return List.of();
  }

  /** A stand-in will answer no more, so what it was asked must be asked anew. */
  public final void dissolve() {
    dissolved = true;
  }

  /** Gives up the room that it needs only while something is awaited. */
  public final void shrink() {
    agenda = agenda.isEmpty() ? NO_AGENDA : agenda;
  }

  public final boolean isDissolved() {
    return dissolved;
  }

  /** The node's progress mark, for the obligations that it has admitted. */
  @Override
  public abstract long mark();

  public abstract EpochSet gaps();

  /** The last epoch that the node is known to have ended, or -1. */
  public abstract long ended();

  /** Whether so many obligations wait to be sent that more would only fill the heap. */
  public abstract boolean congested();

  protected abstract void ask(Obligation obligation);

  /** No instance needs it any more. */
  protected abstract void withdraw(Obligation obligation);

  /** Says that a progress mark for this epoch is awaited. */
  protected abstract void awaited(long epoch);

  /**
   * The first epoch for which a progress mark is awaited; later than {@code FOREVER} if none is.
   */
  protected final long firstDue() {
    return Math.min(shelvedDue, agenda.isEmpty() ? Long.MAX_VALUE : agenda.first());
  }

  /** A bit for each of so many epochs from the first that is awaited on, set if it is awaited. */
  protected final long duesWithin(int epochs) {
    return 1 | agenda.dueFrom(firstDue(), epochs);
  }

  /** Wakes what was waiting for the present mark. */
  protected final void wakeDue() {
    agenda.forEachDueBy(
        mark(),
        obligation -> {
          long due = obligation.due();
          if (obligation.through() >= due) {
            agenda.cancel(obligation);
            obligation.wake(due);
          }
        });
  }

  final void await(Obligation obligation, long epoch) {
    if (obligation.due() != epoch) {
      agenda = agenda.equals(NO_AGENDA) ? new Agenda<>() : agenda;
      agenda.schedule(obligation, epoch);
      awaited(epoch);
    }
  }

  final void awaitForShelf(long epoch) {
    shelvedDue = epoch;
    awaited(epoch);
  }

  final void release(Obligation obligation) {
    agenda.cancel(obligation);
    withdraw(obligation);
  }
}
