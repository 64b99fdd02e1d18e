package obligo.monitor.survey;

import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Witness;

/** What one node is known to have said of one standing probe, at the moment. */
public record Statement(int node, long through, EpochSet gaps, Sightings sightings)
    implements Witness {}
