package obligo.monitor.settler;

import java.util.List;
import obligo.monitor.logic.EpochSet;

/** Whatever takes watches and tells them their sightings: a node's own settler, or a pool. */
public interface Settling {
  /** Answers these watches for the past, and keeps them for what is to come. Returns its work. */
  long admit(List<? extends Watch> watches);

  void withdraw(Watch watch);

  /** The last epoch that a batch has ended, or -1. */
  long ended();

  boolean closed();

  /** The progress mark. */
  long through();

  EpochSet gaps();

  /**
   * A recent mean, from which owners choose the length of their fingerprints. It is negative while
   * there is too little to go by.
   */
  double eventsAnEpoch();
}
