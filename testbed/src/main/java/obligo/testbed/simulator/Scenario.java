package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;
import obligo.testbed.simulator.Operators.Change;

/** All that a run on random rules depends on. */
record Scenario(Mode mode, RandomCase workload, Trouble trouble, List<Change> changes) {

  static Scenario of(long seed, Mode chosen) {
    if (chosen == Mode.CROSSED) {
      return Crossing.of(seed).scenario();
    }
    RandomCase workload =
        switch (chosen) {
          case LANGUAGE, LANGUAGE_HEALTHY, LANGUAGE_SILENT, LANGUAGE_HARSH ->
              RandomCase.ofWholeLanguage(seed, 0);
          case LANGUAGE_CHANGING, LANGUAGE_STARTING_NOW -> RandomCase.ofWholeLanguage(seed, 100);
          case SIEGE -> RandomCase.enduring(seed);
          case SITES, CHANGING, STARTING_NOW, CHANGING_HEALTHY, HARSH_CHANGING ->
              RandomCase.lengthy(seed);
          case DECLARING -> RandomCase.lengthy(seed).withLateEvents();
          case RENDEZVOUS, RENDEZVOUS_HEALTHY, RENDEZVOUS_SILENT -> RandomCase.keyed(seed);
          case RELAYED -> RandomCase.withThinFlows(seed);
          case GROUPS -> RandomCase.atGroups(seed);
          case LANES -> seed % 2 == 0 ? RandomCase.keyed(seed) : RandomCase.atGroups(seed);
          case HARSH, LATE_START, LOSSES, LOST_SITE -> RandomCase.ofAnyKind(seed);
          default -> RandomCase.of(seed);
        };
    return of(seed, chosen, workload);
  }

  /** A mode's trouble and changes of rules, for any workload. */
  static Scenario of(long seed, Mode chosen, RandomCase workload) {
    Mode mode = chosen.withBasicForms();
    int epochs = new Trace(workload.batches()).length();
    Trouble trouble = Trouble.of(seed, mode, workload.batches().size(), epochs);
    List<Change> changes = new ArrayList<>();
    Dice dice = new Dice(seed + 3);
    if (mode == Mode.GROUPS) {
      trouble = trouble.crashingAfter(Ledger.endMs(workload.epochOfSomeOpen(dice)), dice);
    }
    if (mode.isSkewed() && dice.chance(0.2)) {
      trouble = trouble.garblingAfter(Ledger.endMs(workload.epochOfSomeOpen(dice)), dice);
    }
    if (mode.isHarsh()) {
      trouble = HarshFaults.addTo(trouble, epochs, mode == Mode.LOSSES);
    }
    if (mode == Mode.SITES || mode == Mode.LOST_SITE) {
      trouble = SiteFaults.addTo(trouble, epochs, mode.losesJournals());
    }
    if (mode == Mode.RELAYED) {
      trouble = SiteFaults.addAbsencesTo(trouble, epochs);
    }
    RandomCase rules = workload;
    for (int left = mode.changesRules() ? dice.oneOf(1, 1, 2, 4) : 0; left > 0; left--) {
      long atMs = dice.between(0, epochs * Ledger.EPOCH_MS * dice.oneOf(1, 2, 4) / 4);
      rules = rules.revised(dice);
      changes.add(
          new Change(
              atMs,
              mode == Mode.DECLARING ? rules.aboutLateEvents() : rules,
              dice.chance(0.7),
              chosen.startsRulesNow() && dice.chance(0.7)));
      trouble = mode.isHealthy() ? trouble : trouble.strikingAt(atMs, dice);
    }
    return new Scenario(mode, workload, trouble, changes);
  }

  Scenario with(RandomCase other) {
    return new Scenario(mode, other, trouble, changes);
  }

  Scenario with(Trouble other) {
    return new Scenario(mode, workload, other, changes);
  }

  Scenario with(List<Change> others) {
    return new Scenario(mode, workload, trouble, others);
  }
}
