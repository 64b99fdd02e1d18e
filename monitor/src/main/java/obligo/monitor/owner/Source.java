package obligo.monitor.owner;

import java.util.List;
import java.util.stream.Stream;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Watch;
import obligo.monitor.time.Agenda;
import org.jspecify.annotations.Nullable;

/** One node as an owner sees it: where obligations go, and how far they have been answered. */
public abstract class Source implements Waits.Awaited {
  /** Stands in, always empty, where nothing is awaited: that is at most nodes, most of the time. */
  private static final Agenda<Obligation> NO_AGENDA = new Agenda<>();

  private final int node;
  private boolean dissolved;
  private Agenda<Obligation> agenda = NO_AGENDA;

  /** An epoch that is awaited for cases that have left memory. */
  private long shelvedDue = Long.MAX_VALUE;

  private @Nullable DeclinedObligations declined;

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
    long due = Math.min(shelvedDue, agenda.isEmpty() ? Long.MAX_VALUE : agenda.first());
    return Math.min(due, firstDeclined());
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

  /**
   * Its settler has dropped an obligation, having answered through this epoch if at all.
   *
   * @return whether it has to be asked again. If so, it is not withdrawn before that
   */
  protected final boolean decline(Obligation obligation, long through, Watch.Decline why) {
    long due = obligation.due();
    agenda.cancel(obligation);
    obligation.decline(through, why);
    if (obligation.through() >= due) {
      obligation.wake(due);
    }
    if (obligation.declined() == null) {
      return false;
    }
    declined = declined == null ? new DeclinedObligations() : declined;
    declined.add(obligation);
    return true;
  }

  /** Asks some of the declined obligations again. */
  protected final void retryDeclined() {
    if (declined != null) {
      declined.retry(mark(), this::ask);
      awaited(firstDeclined());
    }
  }

  /** The first epoch that a declined obligation lacks an answer for, or {@code Long.MAX_VALUE}. */
  final long firstDeclined() {
    return declined == null ? Long.MAX_VALUE : declined.firstUnanswered();
  }

  final boolean hasCostlyBacklog() {
    return declined != null && declined.tooCostly() > 0;
  }

  /** See {@link DeclinedObligations#costly}. */
  final Stream<Stream<Obligation>> costly() {
    return declined == null ? Stream.empty() : declined.costly();
  }

  /** No mark speaks for a declined obligation, so it is kept off the agenda. */
  final void await(Obligation obligation, long epoch) {
    if (obligation.due() != epoch && obligation.declined() == null) {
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
    if (declined != null && obligation.declined() != null) {
      declined.noteReleased(obligation);
    } else {
      withdraw(obligation);
    }
  }
}
