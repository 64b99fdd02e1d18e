package obligo.monitor.survey;

import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Witness;

/** What one node is known to have said of one standing probe. Only its mark moves on. */
public record Statement(int node, Statements among, EpochSet gaps, Sightings sightings)
    implements Witness {
  @Override
  public long through() {
    return among.mark(node);
  }
}
