package obligo.engine.owner;

import obligo.logic.Residual;
import obligo.planner.RulePlan;
import obligo.protocol.InstanceId;

/** Which instances the durable path has taken for good, so that no other path need hold them. */
public interface Handover {
  /**
   * It has the instances of all earlier entries, of the rules that it takes. This never goes back.
   */
  InstanceId before();

  /** Whether it may have instances of this epoch. */
  default boolean hasReached(long epoch) {
    return InstanceId.firstOf(epoch).isBefore(before());
  }

  /**
   * Notes the first epoch that has parked instances, which it will then take too, or else FOREVER.
   *
   * @param areKept whether the heap keeps them for now. It must then not pass their epochs, since
   *     it could never come back for them
   */
  void noteParked(long firstEpoch, boolean areKept);

  /** Adds some of its instances that wait for a node to answer through this epoch. */
  void countWaits(long epoch, Waits waits);

  /** Whether it takes a rule's instances as epochs are declared, and at once in a shortage. */
  boolean takesSoon(RulePlan rule);

  /** Notes whether later epochs may have to wait, here or for the log, until it takes some. */
  void noteShortage(boolean isShort);

  /** If it takes this instance, it need not make the steps again that the heap is done with. */
  void noteResidual(InstanceId id, Residual rest);

  void forgetResidual(InstanceId id);

  /**
   * Notes by how many epochs peers are behind with their answers. Instances that are open only for
   * that reason are about to be decided, and would cost far more in the store.
   */
  void noteLag(long epochs);

  /** Notes the first epoch with instances that have yet to ask their routers, or else FOREVER. */
  void noteBacklog(long firstEpoch);

  boolean has(long epoch, int entry, int rule);
}
