package obligo.testbed.simulator;

/** What kind of trouble a run has, and so which promises can be held against it. */
public enum Mode {
  /** Nothing goes wrong, and every verdict must be on time. */
  HEALTHY,

  /** One node goes away, and the verdicts that do not need it must be on time. */
  SILENT,

  /** Anything goes wrong. Verdicts may be late, but must all come, once, and be right. */
  FAULTY,

  /** As faulty, but one node and one hub take blow after blow, each during the last recovery. */
  SIEGE,

  /** As faulty, but under a synthetic Meridian, so that queues fill and records come in pieces. */
  LOADED,

  /** As faulty, while operators change the rules, and hubs take extra blows just then. */
  CHANGING,

  /** As healthy, while operators change the rules. */
  CHANGING_HEALTHY,
  /** As changing, and each change declares an event that journals hold before monitors know it. */
  DECLARING,

  /** As faulty, with so little heap and work that monitors put off nearly everything. */
  STARVED,

  /**
   * Heaps are tiny, ledgers send again what is refused, and none closes: see {@link CrampedRun}.
   */
  CRAMPED,

  /**
   * Nothing fails, but one rule or one ledger is as harmful as it legally can be: see {@link
   * Attack}.
   */
  HOSTILE,
  /** As faulty, under rules that a rendezvous could serve. */
  RENDEZVOUS,

  /** As healthy, under the same rules. */
  RENDEZVOUS_HEALTHY,

  /** As silent, under the same rules. */
  RENDEZVOUS_SILENT,

  /** Bursts of instances read states and events at a group, whose members crash just then. */
  GROUPS,

  /** As faulty, with the skew and the further checks of {@link #GROUPS}. */
  SKEWED,
  /** As skewed, on every kind of random case, with {@link HarshFaults} too. */
  HARSH,
  /** As harsh, while each hub tells its nodes of another number of lanes every few seconds. */
  LANES,
  /** As changing, with {@link HarshFaults} too. */
  HARSH_CHANGING,
  /** As faulty, with {@link HarshFaults}, in a cluster whose first epoch has an unknown past. */
  LATE_START,
  /** As faulty, with {@link HarshFaults}, and journals are lost that no ledger can send again. */
  LOSSES,
  /** As changing, and whole sites are cut off: see {@link SiteFaults}. */
  SITES,
  /** As faulty, and a whole site is lost with its journals. It is checked as {@link #LOSSES} is. */
  LOST_SITE,
  /**
   * As faulty, with enough nodes for hubs to relay, and whole sites are cut off with their hubs.
   */
  RELAYED,
  /** As faulty, under rules of the whole language. */
  LANGUAGE,
  LANGUAGE_HEALTHY,
  LANGUAGE_SILENT,
  LANGUAGE_CHANGING,
  LANGUAGE_HARSH,
  /** As changing, and most changes start every rule at once, whatever the journals still hold. */
  STARTING_NOW,
  LANGUAGE_STARTING_NOW,

  /** The default. The seed draws any trouble, rules, trace and thresholds: see {@link Crossing}. */
  CROSSED;

  /** The mode with the same trouble and checks, and rules of the basic forms. */
  Mode withBasicForms() {
    return switch (this) {
      case LANGUAGE -> FAULTY;
      case LANGUAGE_HEALTHY -> HEALTHY;
      case LANGUAGE_SILENT -> SILENT;
      case LANGUAGE_CHANGING, STARTING_NOW, LANGUAGE_STARTING_NOW -> CHANGING;
      case LANGUAGE_HARSH -> HARSH;
      default -> this;
    };
  }

  /** Whether its runs are on random rules, which can be shrunk and written out. */
  boolean hasRandomRules() {
    return this != LOADED && this != HOSTILE && this != CRAMPED;
  }

  boolean isTimed() {
    return isHealthy() || isSilent();
  }

  /** Whether its runs have a {@link Skew}, and an {@link IdleCheck}. */
  boolean isSkewed() {
    return this == GROUPS || this == SKEWED || this == LANES || this == HARSH;
  }

  boolean isHarsh() {
    return this == HARSH
        || this == LANES
        || this == HARSH_CHANGING
        || this == LATE_START
        || this == LOSSES;
  }

  boolean isSilent() {
    return this == SILENT || this == RENDEZVOUS_SILENT;
  }

  boolean isHealthy() {
    return this == HEALTHY || this == CHANGING_HEALTHY || this == RENDEZVOUS_HEALTHY;
  }

  boolean changesRules() {
    return this == CHANGING
        || this == CHANGING_HEALTHY
        || this == DECLARING
        || this == HARSH_CHANGING
        || this == SITES;
  }

  boolean startsRulesNow() {
    return this == STARTING_NOW || this == LANGUAGE_STARTING_NOW;
  }

  boolean losesJournals() {
    return this == LOSSES || this == LOST_SITE;
  }
}
