package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Settler;
import obligo.monitor.settler.Watch;

/** The owner's own node. It settles obligations like any other, with nothing sent. */
public final class LocalSource extends Source {
  private final Settler settler;

  /** By question, because the settler recalls alike watches together if they are neighbours. */
  private final Map<Question, List<OwnWatch>> asked = new LinkedHashMap<>();

  private int waiting;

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
    List<OwnWatch> watches = new ArrayList<>(waiting);
    waiting = 0;
    asked.values().forEach(watches::addAll);
    long work = watches.isEmpty() ? 0 : settler.admit(watches);
    asked.clear();
    wakeDue();
    return work;
  }

  @Override
  protected void ask(Obligation obligation) {
    List<OwnWatch> alike = asked.computeIfAbsent(obligation.question(), _ -> new ArrayList<>());
    long resume = Math.max(0, obligation.resume());
    Watch.Asked what = alike.isEmpty() ? null : alike.getLast().asked();
    if (what == null || what.anchor() != obligation.anchor() || what.resume() != resume) {
      what = new Watch.Asked(obligation.question(), obligation.anchor(), resume, Watch.WHOLE);
    }
    OwnWatch watch = new OwnWatch(what, obligation);
    obligation.issue(watch);
    alike.add(watch);
    waiting++;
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
  protected void awaited(long epoch) {}

  /** It counts as admitted at once, as {@link #settle} comes before anything is progressed. */
  private final class OwnWatch extends Watch implements Obligation.Ticket {
    private final Obligation obligation;

    OwnWatch(Asked asked, Obligation obligation) {
      super(
          asked,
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

    @Override
    protected boolean mayBeDeclined() {
      return true;
    }

    @Override
    protected void declined(long through, Decline why) {
      if (!obligation.isReleased()) {
        decline(obligation, through, why);
      }
    }
  }
}
