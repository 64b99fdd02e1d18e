package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A question with fewer probes, whose sightings answer the whole. Broad probes stand for their
 * families (see {@link Broadening}), and a probe is left out if another looks for the same events
 * for longer. So an event is sighted once however many deadlines wait for it, and more obligations
 * are alike.
 */
public final class Abridgement {
  private final List<Probe> probes;
  private final Question travelling;

  /** For each probe of the whole question, the slot of the one that travels for it. */
  private final int[] carriers;

  Abridgement(Question whole) {
    List<Probe> kept = new ArrayList<>();
    for (Probe probe : whole.probes()) {
      Probe sent = probe.travelling();
      if (carrierOf(sent, kept) < 0) {
        kept.removeIf(sent::covers);
        kept.add(sent);
      }
    }
    kept.sort(Comparator.comparingInt(Probe::id));
    probes = whole.probes();
    travelling = new Question(whole.version(), kept);
    // A plain loop: where rules have many shapes, nearly every event brings a new question.
    carriers = new int[probes.size()];
    for (int slot = 0; slot < carriers.length; slot++) {
      carriers[slot] = carrierOf(probes.get(slot).travelling(), kept);
    }
  }

  public Question travelling() {
    return travelling;
  }

  /** Whether a sighting for a slot of what travelled is one for this slot of the whole question. */
  public boolean counts(int slot, int sightedSlot, long cell) {
    return carriers[slot] == sightedSlot && probes.get(slot).accepts(cell);
  }

  private static int carrierOf(Probe probe, List<Probe> kept) {
    for (int slot = 0; slot < kept.size(); slot++) {
      if (kept.get(slot).id() == probe.id() || kept.get(slot).covers(probe)) {
        return slot;
      }
    }
    return -1;
  }
}
