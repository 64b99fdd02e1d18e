package obligo.engine.global;

import java.util.LinkedHashMap;
import java.util.Map;
import obligo.language.Place;
import obligo.model.VerdictSink;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.protocol.KeyDigest;
import obligo.protocol.Peers;
import obligo.protocol.Question;

/**
 * Gathers the lookups of one step into a batch for each place, and asks them of the hub's router.
 */
final class Asker {
  private final Peers peers;
  private final int hub;
  private final KeyDigest digest;
  private final Map<Place.Named, StandingBatch> gathering = new LinkedHashMap<>();

  Asker(Peers peers, int hub, long digestSecret) {
    this.peers = peers;
    this.hub = hub;
    digest = new KeyDigest(digestSecret);
  }

  KeptPast.Slot nameOf(Lookup lookup) {
    lookup.key(null, digest);
    digest.finish();
    return new KeptPast.Slot(
        lookup.name(),
        digest.high(),
        digest.low(),
        ((Place.Named) lookup.place()).members().getFirst());
  }

  /** The rule needs no answers before {@code from}, which may be after {@code to}. */
  SlotReader read(GlobalRule rule, Lookup lookup, KeptPast.Slot name, long from, long to) {
    // A rule with no triggering event names all its places.
    StandingBatch batch =
        gathering.computeIfAbsent(
            (Place.Named) lookup.place(), place -> new StandingBatch(place.members()));
    // One obligation serves many windows here, so a single match is never enough.
    Need need = lookup.need() == Need.ANY ? Need.EPOCHS : lookup.need();
    var subject =
        new StandingBatch.Subject(
            new Question(lookup.query().name(), need),
            name.keyHigh(),
            name.keyLow(),
            lookup.arguments(null, VerdictSink.NONE, 0, VerdictSink.NONE));
    return new SlotReader(rule, lookup, name, batch, subject, from, to);
  }

  void flush() {
    gathering.values().forEach(batch -> batch.ask(peers, hub));
    gathering.clear();
  }
}
