package obligo.testbed.simulator;

/** What must hold in a run. */
public enum Invariant {
  /** No monitor throws, or reads an epoch that it has let its journal forget. */
  NO_MONITOR_FAILS,

  /** Promise 1: every instance of a saved event gets a verdict, once the faults are over. */
  NOTHING_SAVED_IS_DROPPED,

  /** Promise 2: a verdict is the one that the whole trace gives. */
  VERDICTS_ARE_RIGHT,

  /** Promise 2: met or broken is logged only when what is saved by then proves it. */
  VERDICTS_ARE_PROVEN,

  /** Promise 3: no instance has two verdicts, and no verdict lacks an instance. */
  EXACTLY_ONE_VERDICT,

  /** No match comes for an epoch that its node's watermark has already covered. */
  WATERMARKS_ARE_KEPT,

  /** To progress an instance that sleeps never decides it. */
  NO_INSTANCE_OVERSLEEPS,

  /** Once the faults are over, every verdict that the saved events give comes with no more news. */
  NO_VERDICT_WAITS_FOR_THE_CLOSE,

  /** Promise 4: with all nodes healthy, met and broken come within five epochs. */
  VERDICTS_ARE_ON_TIME,

  /** Promise 4: a silent node delays only what needs it, and the rest by a second at most. */
  SILENCE_DELAYS_NOTHING_ELSE,

  /** Undecided is logged only when nothing that could still be saved would decide the instance. */
  UNDECIDED_IS_NOT_EARLY,

  /** With all nodes healthy, undecided follows the end of all that the formula could read. */
  UNDECIDED_IS_NOT_OVERDUE,

  /** Evidence shows the event that did trigger the instance. */
  EVIDENCE_IS_TRUE,

  /** A change of rules is in every partition or in none, and its operator is told the truth. */
  CHANGES_ARE_ALL_OR_NOTHING,

  /** A rule that is late because of its cost is named in its owner's status, and no other is. */
  COSTLY_RULES_ARE_NAMED,
  /**
   * No monitor's heap grows beyond two thirds of its process's, however long a node or its ledger
   * is away.
   */
  HEAPS_ARE_BOUNDED,
  /**
   * A ledger is refused only when it is over a limit, or has filled a room of its own node or of
   * the one that it asks.
   */
  REFUSALS_ARE_NEEDED,
  /** However full the heaps are, ledgers that drop nothing get through, and so do the verdicts. */
  FULL_HEAPS_COST_ONLY_TIME,

  /** After every node has closed, every monitor reports that it is done. */
  MONITORS_COME_TO_REST
}
