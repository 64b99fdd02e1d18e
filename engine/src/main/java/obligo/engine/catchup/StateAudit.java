package obligo.engine.catchup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.InstanceVisitor;
import obligo.model.Epochs;
import obligo.protocol.InstanceId;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * For the simulator: finds the open instances that are in two {@linkplain InstanceState states}, or
 * in none. One that is in none would never get its verdict.
 */
final class StateAudit {
  /** Whether an instance is declared or stored, so that nothing in the heap need hold it. */
  interface Elsewhere {
    boolean has(long epoch, int entry, int rule);
  }

  private final Map<InstanceId, InstanceState> states = new HashMap<>();
  private final List<String> faults = new ArrayList<>();

  /** Takes the instances that are in this state. */
  InstanceVisitor takerOf(InstanceState state) {
    return (epoch, entry, rule) -> {
      var instance = new InstanceId(epoch, entry, rule);
      InstanceState other = states.put(instance, state);
      if (other != null) {
        faults.add("%s is both %s and %s".formatted(instance, other, state));
      }
    };
  }

  /** Comes after all the instances in the heap have been taken. */
  List<String> faults(PendingInstances pending, Elsewhere elsewhere) {
    for (long epoch = pending.firstPendingFrom(0);
        epoch < Epochs.FOREVER;
        epoch = pending.firstPendingFrom(epoch + 1)) {
      EpochInstances open = pending.epochInstances(epoch);
      for (int entry = 0; open != null && entry < open.size(); entry++) {
        check(open, entry, elsewhere);
      }
    }
    return faults;
  }

  private void check(EpochInstances open, int entry, Elsewhere elsewhere) {
    for (int slot = 0; open.isOpen(entry) && slot < open.slots(entry); slot++) {
      var instance = new InstanceId(open.epoch(), entry, open.rule(entry, slot));
      if (open.isOpen(entry, slot)
          && !states.containsKey(instance)
          && !elsewhere.has(open.epoch(), entry, open.rule(entry, slot))) {
        faults.add(instance + " is open, but in no state");
      }
    }
  }
}
