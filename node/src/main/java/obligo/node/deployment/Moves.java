package obligo.node.deployment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import obligo.model.BadInput;

/**
 * Moves processes, with all their seats, to other machines. Each begins there as a new generation
 * with an empty folder, and catches up from the other two replicas of each of its groups.
 */
public final class Moves {
  private Moves() {}

  /** Makes as many of these moves as leave every group two replicas that stay. */
  public static Deployment nextStep(Map<String, Machine> wanted, Deployment before) {
    Deployment after = before.withControlSeats(Seats.controlSeats(before));
    List<List<String>> groups = Seats.ofAllGroups(before);
    List<String> moved = new ArrayList<>();
    for (ProcessSpec process : before.processes()) {
      Machine target = wanted.get(process.name());
      if (target == null || target.name().equals(process.machine())) {
        continue;
      }
      List<List<String>> own = groups.stream().filter(it -> it.contains(process.name())).toList();
      if (own.stream().anyMatch(seats -> seats.size() == 1)) {
        throw new BadInput(
            process.name()
                + " has the only copy of its journal. Stop it, carry its data folder over, change"
                + " its machine and host in the deployment file, and run './obligo certs'");
      } else if (own.stream().allMatch(seats -> Collections.disjoint(seats, moved))) {
        moved.add(process.name());
        ProcessSpec successor = process.movedTo(target, portsAt(target, process, after));
        after = after.withProcesses(it -> it.equals(process) ? successor : it);
      }
    }
    Checks.check(after);
    return after;
  }

  /**
   * Throws {@link BadInput} if a group would be on fewer machines, or if one that is meant to span
   * sites would be in fewer.
   */
  public static void requireNoLessSafe(Deployment before, Deployment after) {
    requireAsManyMachines(before, after);
    boolean allSpan = before.settings().journal() == Settings.JournalMode.SITES;
    var spanning = allSpan ? Seats.ofAllGroups(before) : Seats.ofTheLog(before);
    requireAsMany("sites", ProcessSpec::site, spanning, before, after);
  }

  /** For a step that spreads the log, which may be in fewer sites on the way. */
  public static void requireAsManyMachines(Deployment before, Deployment after) {
    requireAsMany("machines", ProcessSpec::machine, Seats.ofAllGroups(before), before, after);
  }

  private static void requireAsMany(
      String places,
      Function<ProcessSpec, String> place,
      List<List<String>> groups,
      Deployment before,
      Deployment after) {
    for (List<String> seats : groups) {
      if (seats.stream().map(after::process).map(place).distinct().count()
          < seats.stream().map(before::process).map(place).distinct().count()) {
        throw new BadInput(
            "%s hold copies of the same data, which would then be in fewer %s. Give another machine with --to"
                .formatted(String.join(", ", seats), places));
      }
    }
  }

  /** It keeps its ports if it can. Its predecessor may still be using them on the same host. */
  private static ProcessSpec.Ports portsAt(Machine target, ProcessSpec process, Deployment others) {
    return others.hasFree(process.ports(), target.host())
        ? process.ports()
        : others.freePortsAt(target.host());
  }
}
