package obligo.monitor.survey;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import obligo.monitor.plan.Plans;
import obligo.monitor.settler.Settler;
import obligo.monitor.time.Pace;

/** A node's part: keeps a diary for each version of the rules that its hub asks about. */
public final class Respondent {
  private final int self;
  private final Plans plans;
  private final Settler settler;
  private final Pace pace;
  private final List<StandingOrder> orders = new ArrayList<>(1);
  private final IdentityHashMap<StandingOrder, Diarist> diarists = new IdentityHashMap<>(1);

  public Respondent(int self, Plans plans, Settler settler, Pace pace) {
    this.self = self;
    this.plans = plans;
    this.settler = settler;
    this.pace = pace;
  }

  public void serve(StandingOrder order) {
    if (order.form().from().length == 1) {
      orders.add(order);
    }
  }

  /**
   * Brings the diaries up to where the settler is. A version that is not compiled yet waits.
   * Returns whether work is left.
   */
  public boolean step() {
    boolean isLeft = false;
    orders.removeIf(this::dropIfCancelled);
    for (StandingOrder order : orders) {
      int version = order.form().version();
      if (version < plans.latestVersion()
          || (version == plans.latestVersion() && (plans.areReady() || isAboutToStart(version)))) {
        isLeft |= diarists.computeIfAbsent(order, this::begin).catchUp();
      }
    }
    return isLeft;
  }

  /** Then it is better to compile it here than to wait for the spare thread. */
  private boolean isAboutToStart(int version) {
    return plans.rulebook().version(version).start() <= settler.next() + 1;
  }

  private Diarist begin(StandingOrder order) {
    return new Diarist(self, plans.version(order.form().version()), settler, pace, order);
  }

  private boolean dropIfCancelled(StandingOrder order) {
    Diarist diarist = order.isCancelled() ? diarists.remove(order) : null;
    if (diarist != null) {
      diarist.stopWatching();
    }
    return order.isCancelled();
  }
}
