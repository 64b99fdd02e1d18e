package obligo.testbed.records;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.testbed.workload.Judgements;
import obligo.testbed.workload.Ledger;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.NodeOracle;
import obligo.testbed.workload.Sheet;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * What one node's monitor would do to its pending set in each epoch, worked out beforehand so that
 * it can be played back under a stopwatch. An answer takes one or two epochs from the node that is
 * asked most, and two or three from any other.
 */
final class Script {
  private static final int LONGEST_WAIT = 64;

  private record Failure(int epoch, int entry, int slot, Evidence evidence) {}

  private final List<List<Event>> events = new ArrayList<>();

  /** For each epoch: the epoch, entry and slot of each instance that is then found to be met. */
  private final List<IntList> met;

  private final List<List<Failure>> broken;
  private final @Nullable EpochInstances[] pendingEpochs;
  private final int[] timesAsked;
  private int askedMost;

  Script(Meridian workload, PendingInstances scratch, int node, int epochs) {
    met = Stream.<IntList>generate(IntArrayList::new).limit(epochs + LONGEST_WAIT).toList();
    broken = Stream.<List<Failure>>generate(ArrayList::new).limit(epochs + LONGEST_WAIT).toList();
    pendingEpochs = new EpochInstances[epochs];
    timesAsked = new int[workload.sizing().nodes()];
    Ledger ledger = workload.ledger(node);
    NodeOracle oracle = workload.oracle();
    for (int epoch = 0; epoch < epochs; epoch++) {
      Sheet sheet = ledger.next();
      events.add(sheet.batch().events());
      EpochInstances epochInstances = scratch.declare(epoch, events.getLast());
      oracle.judge(
          sheet, epochInstances == null ? (_, _, _, _, _, _) -> {} : scheduler(epochInstances));
    }
  }

  /** How many of an epoch's events are of this type. */
  long count(int epoch, int type) {
    return events.get(epoch).stream().filter(event -> event.type() == type).count();
  }

  void declare(PendingInstances pending, int epoch) {
    pendingEpochs[epoch] = pending.declare(epoch, events.get(epoch));
  }

  @SuppressWarnings("NullAway") // Only an epoch that has a pending epoch has instances.
  void decide(PendingInstances pending, int epoch) {
    IntList due = met.get(epoch);
    for (int i = 0; i < due.size(); i += 3) {
      pending.decide(
          pendingEpochs[due.getInt(i)], due.getInt(i + 1), due.getInt(i + 2), Verdict.MET, null);
    }
    for (Failure each : broken.get(epoch)) {
      pending.decide(
          pendingEpochs[each.epoch], each.entry, each.slot, Verdict.BROKEN, each.evidence);
    }
  }

  private Judgements scheduler(EpochInstances epochInstances) {
    int epoch = (int) epochInstances.epoch();
    int[] indices = new int[epochInstances.size()];
    Arrays.setAll(indices, epochInstances::index);
    return (rule, index, verdict, decidable, remote, secondRemote) -> {
      int entry = Arrays.binarySearch(indices, index);
      int slot = epochInstances.slotOf(entry, rule);
      int known = (int) heardAt(decidable, remote, secondRemote);
      if (verdict == Verdict.MET) {
        met.get(known).addAll(IntList.of(epoch, entry, slot));
      } else {
        String reason =
            "nothing that it waits for came at s%02d by epoch %d"
                .formatted(Math.max(remote, 0), decidable);
        var evidence = new Evidence(events.get(epoch).get(index), reason);
        broken.get(known).add(new Failure(epoch, entry, slot, evidence));
      }
    };
  }

  private long heardAt(long decidable, int remote, int secondRemote) {
    if (remote == Judgements.NOBODY) {
      return decidable;
    }
    if (remote >= 0 && ++timesAsked[remote] > timesAsked[askedMost]) {
      askedMost = remote;
    }
    long sent = decidable + ((decidable + remote) & 1);
    return sent + (remote == askedMost && secondRemote == Judgements.NOBODY ? 1 : 2);
  }
}
