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
  private final List<Subscription> subscriptions = new ArrayList<>(1);
  private final IdentityHashMap<Subscription, Diarist> diarists = new IdentityHashMap<>(1);

  public Respondent(int self, Plans plans, Settler settler, Pace pace) {
    this.self = self;
    this.plans = plans;
    this.settler = settler;
    this.pace = pace;
  }

  public void serve(Subscription subscription) {
    if (subscription.request().from().length == 1) {
      subscriptions.add(subscription);
    }
  }

  /** Brings the diaries up to where the settler is. A version that is not compiled yet waits. */
  public void step() {
    subscriptions.removeIf(this::dropIfCancelled);
    for (Subscription subscription : subscriptions) {
      int version = subscription.request().version();
      if (version < plans.latestVersion()
          || (version == plans.latestVersion() && plans.areReady())) {
        diarists.computeIfAbsent(subscription, this::begin).catchUp();
      }
    }
  }

  private Diarist begin(Subscription subscription) {
    return new Diarist(
        self, plans.version(subscription.request().version()), settler, pace, subscription);
  }

  private boolean dropIfCancelled(Subscription subscription) {
    Diarist diarist = subscription.isCancelled() ? diarists.remove(subscription) : null;
    if (diarist != null) {
      diarist.stopWatching();
    }
    return subscription.isCancelled();
  }
}
