package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Place;
import obligo.model.Event;

/** The probes of the rules that no event triggers. Their keys are constants. */
public record StandingProbes(List<Probe> ofEvents, Map<KeyOfState, List<Probe>> ofStates) {
  static StandingProbes among(List<Probe> probes) {
    var standing = new StandingProbes(new ArrayList<>(), new HashMap<>());
    probes.stream().filter(probe -> probe.strand().trigger() == null).forEach(standing::add);
    return standing;
  }

  /** Whether a node belongs to the place of such a probe. */
  public static boolean looksAt(Probe probe, int node) {
    return Collections.binarySearch(((Place.Named) probe.strand().place()).members(), node) >= 0;
  }

  private void add(Probe probe) {
    switch (probe.target()) {
      case Probe.Events _ -> ofEvents.add(probe);
      case Probe.StateKey key ->
          ofStates
              .computeIfAbsent(
                  new KeyOfState(key.state().id(), key.values(Event.UNDECLARED)),
                  _ -> new ArrayList<>(1))
              .add(probe);
    }
  }
}
