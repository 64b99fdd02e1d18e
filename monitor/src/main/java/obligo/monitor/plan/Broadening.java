package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.FieldTest;
import obligo.monitor.plan.Need.Order;

/**
 * Where many probes differ only in their constants, nearly every obligation would ask its own mix
 * of them, and naming the mix would cost more than the key. So one broad probe travels in their
 * place. Its sightings name their {@link Cells cell}, and the owner works out which probes each one
 * is for.
 */
final class Broadening {
  private static final int LEAST_PROBES = 4;

  private record Kin(Strand strand, Probe.Events target, int lengthClass, boolean past) {}

  private Broadening() {}

  /** Adds the broad probes, and tells those that they stand for. */
  static void addTo(List<Probe> probes) {
    Map<Kin, List<Probe>> families = new LinkedHashMap<>();
    for (Probe probe : probes) {
      Need.Family family = probe.need().family();
      // A broad probe reports every match, which a key that repeats would make dear in a long past.
      boolean bounded = !family.past() || family.lengthClass() == 0 || !probe.strand().keysRepeat();
      if (probe.target() instanceof Probe.Events events
          && !probe.strand().key().isEmpty()
          && bounded) {
        Probe.Events broad =
            new Probe.Events(events.index(), events.keyTests(), tests(probe, true));
        families
            .computeIfAbsent(
                new Kin(probe.strand(), broad, family.lengthClass(), family.past()),
                _ -> new ArrayList<>())
            .add(probe);
      }
    }
    families.forEach((kin, family) -> add(kin, family, probes));
  }

  private static void add(Kin kin, List<Probe> family, List<Probe> probes) {
    Cells cells =
        new Cells(family.stream().flatMap(probe -> tests(probe, false).stream()).toList());
    if (family.size() < LEAST_PROBES || !cells.areFew()) {
      return;
    }
    Need all = family.stream().map(Probe::need).reduce(Need::merge).orElseThrow();
    Need need =
        new Need(all.first(), all.last(), Order.EACH_EPOCH, Integer.MAX_VALUE, all.everyMark());
    Probe broad =
        new Probe(probes.size(), family.getFirst().name(), kin.strand, kin.target, need)
            .sightingIn(cells);
    probes.add(broad);
    for (Probe probe : family) {
      probes.set(
          probe.id(),
          probe.travellingAs(new Probe.Proxy(broad, cells.passing(tests(probe, false)))));
    }
  }

  private static List<FieldTest> tests(Probe probe, boolean bound) {
    return ((Probe.Events) probe.target())
        .otherTests().stream().filter(test -> test instanceof FieldTest.Bound == bound).toList();
  }
}
