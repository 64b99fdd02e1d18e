package obligo.testbed.workload;

import obligo.model.Verdict;

/** Takes an oracle's word on the instances of one epoch, in the order of their events. */
@FunctionalInterface
public interface Judgements {
  /** In place of a node: the instance reads its own node alone. */
  int NOBODY = -1;

  /** In place of a node: the instance reads every settlement node. */
  int SETTLEMENT = -2;

  /** In place of a node: the instance reads every region. */
  int REGIONS = -3;

  /**
   * Takes one instance.
   *
   * @param index of the triggering event, or {@link obligo.model.VerdictSink#NONE}
   * @param verdict given that every node closes after the workload's last epoch
   * @param decidable the epoch whose end decides it; meaningless if it is undecided
   * @param remote the node that the formula reads besides the trigger's own
   * @param secondRemote one more such node
   */
  void accept(int rule, int index, Verdict verdict, long decidable, int remote, int secondRemote);
}
