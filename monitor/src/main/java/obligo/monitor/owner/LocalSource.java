package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Settler;
import obligo.monitor.settler.Watch;

/** The owner's own node. It settles obligations like any other, with nothing sent. */
public final class LocalSource extends Source {
  private final Settler settler;
  private final List<OwnWatch> asked = new ArrayList<>();

  public LocalSource(int node, Settler settler) {
    super(node);
    this.settler = settler;
  }

  @Override
  public long mark() {
    return settler.through();
  }

  @Override
  public EpochSet gaps() {
    return settler.gaps();
  }

  @Override
  public long ended() {
    return settler.ended();
  }

  /** Hands over what has been asked, and wakes what the settler has reached. Returns its work. */
  long settle() {
    long work = asked.isEmpty() ? 0 : settler.admit(asked);
    asked.clear();
    wakeDue();
    return work;
  }

  @Override
  protected void ask(Obligation obligation) {
    OwnWatch watch = new OwnWatch(obligation);
    obligation.issue(watch);
    asked.add(watch);
  }

  @Override
  protected void withdraw(Obligation obligation) {
    if (obligation.ticket() instanceof OwnWatch watch) {
      settler.withdraw(watch);
    }
  }

  @Override
  public boolean congested() {
    return false;
  }

  @Override
  protected void follow() {}

  @Override
  protected void awaited(long epoch) {}

  /** It counts as admitted at once, as {@link #settle} comes before anything is progressed. */
  private static final class OwnWatch extends Watch implements Obligation.Ticket {
    private final Obligation obligation;

    OwnWatch(Obligation obligation) {
      super(
          new Asked(
              obligation.question(), obligation.anchor(), Math.max(0, obligation.resume()), WHOLE),
          obligation.question().strand().keyHash(obligation.trigger()),
          obligation.trigger());
      this.obligation = obligation;
    }

    @Override
    public boolean admitted() {
      return true;
    }

    @Override
    protected void sighted(long epoch, int slot, Event event) {
      obligation.sight(epoch, slot, 1);
    }

    @Override
    protected void changed(long epoch, int value) {
      obligation.sight(epoch, 0, value);
    }

    @Override
    protected void finished() {}
  }
}
