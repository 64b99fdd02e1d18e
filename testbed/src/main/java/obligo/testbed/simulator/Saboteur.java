package obligo.testbed.simulator;

import java.util.List;
import java.util.Optional;
import obligo.backtest.MemoryPartition;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.model.Layout;
import obligo.testbed.oracle.Dice;
import obligo.transport.Address;

/** Makes faults happen to a cluster, and holds the elections that follow them. */
final class Saboteur {
  private final Trouble.Setup setup;
  private final Skew skew;
  private final Layout layout;
  private final VirtualTime time;
  private final VirtualCluster cluster;
  private final Network network;
  private final List<Ledger> ledgers;
  private final Dice dice;
  private final long firstTerm;
  private long term;

  Saboteur(
      Trouble trouble,
      VirtualTime time,
      VirtualCluster cluster,
      Network network,
      List<Ledger> ledgers) {
    this.setup = trouble.setup();
    this.skew = trouble.weather().skew();
    this.layout = setup.layout();
    this.time = time;
    this.cluster = cluster;
    this.network = network;
    this.ledgers = ledgers;
    this.dice = new Dice(trouble.seed() + 1);
    this.firstTerm = cluster.leader(layout.hub(0)).map(VirtualMonitor::term).orElse(0L);
    this.term = firstTerm;
  }

  void plan(Fault fault) {
    time.at(fault.atMs(), () -> begin(fault));
  }

  private void begin(Fault fault) {
    long overAtMs = fault.overAtMs();
    switch (fault.kind()) {
      case Fault.Crash(int participant) -> crash(participant, overAtMs);
      case Fault.TornStep(int participant) ->
          cluster
              .leader(participant)
              .ifPresent(
                  leader ->
                      leader.stopInMidTurn(
                          dice.below(100) / 100.0,
                          () -> crash(participant, time.nowMs() + fault.forMs())));
      case Fault.OldCheckpoint(int node, int checkpoints) -> {
        crash(node, overAtMs);
        cluster.journal(node).fallBack(checkpoints);
      }
      case Fault.OldDisk(int node) -> {
        Runnable putBack = cluster.copyDisk(node);
        time.at(
            overAtMs,
            () -> {
              putBack.run();
              crash(node, overAtMs);
              ledgers.get(node).sendFromTheStart();
            });
      }
      case Fault.LossForGood(int node) -> {
        crash(node, overAtMs);
        cluster.loseDisk(node);
        ledgers.get(node).giveUpWhatWasSent();
      }
      case Fault.Lag(int node, int byMs) -> ledgers.get(node).lag(byMs);
      case Fault.FarAway far -> {
        network.delay(far);
        time.at(overAtMs, () -> network.heal(far));
      }
      case Fault.Blackout() -> {
        for (int participant = 0; participant < layout.participants(); participant++) {
          crash(participant, overAtMs - dice.between(0, (int) fault.forMs() / 2));
        }
      }

      case Fault.Failover(int participant) ->
          takeOver(participant).ifPresent(deposed -> time.at(overAtMs, deposed::stop));
      case Fault.Pause(int participant, boolean takenOver) -> {
        cluster.leader(participant).ifPresent(leader -> leader.pause(fault.forMs()));
        if (takenOver) {
          takeOver(participant)
              .ifPresent(deposed -> time.at(overAtMs + dice.below(1_000), deposed::stop));
        }
      }
      case Fault.Partition partition -> {
        network.cut(partition);
        time.at(overAtMs, () -> network.heal(partition));
      }
      case Fault.DiskLoss(int node) -> {
        crash(node, overAtMs);
        cluster.loseDisk(node);
        ledgers.get(node).sendFromTheStart();
      }
      case Fault.Garble garble -> {
        network.garble(garble);
        time.at(overAtMs, () -> network.heal(garble));
      }
      case Fault.Stall(int node) -> ledgers.get(node).stall(overAtMs);
      case Fault.Rush(int node) -> ledgers.get(node).rush(overAtMs);
    }
  }

  private void crash(int participant, long restartAtMs) {
    cluster.leader(participant).ifPresent(VirtualMonitor::stop);
    endTerm(participant);
    if (leadsTheControlLog(participant)) {
      cluster.control().stop(/* lastCommandCommits= */ dice.chance(0.5));
    }
    time.at(
        restartAtMs,
        () -> {
          if (cluster.leader(participant).isEmpty()) {
            elect(participant, dice.below(Address.REPLICAS));
          }
        });
  }

  /** Returns the deposed leader. */
  private Optional<VirtualMonitor> takeOver(int participant) {
    Optional<VirtualMonitor> leader = cluster.leader(participant);
    if (leader.isPresent()) {
      endTerm(participant);
      int seat = leader.get().address().replica() + dice.between(1, Address.REPLICAS - 1);
      elect(participant, seat % Address.REPLICAS);
    }
    return leader;
  }

  private void endTerm(int participant) {
    if (layout.isHub(participant)) {
      MemoryPartition partition = cluster.partitionOf(participant);
      partition.endTerm(dice.between(0, partition.commandsInFlight()));
      if (dice.chance(0.8)) {
        partition.reload();
      }
    }
  }

  /** They are in one process, so what happens to that hub happens to the control log's leader. */
  private boolean leadsTheControlLog(int participant) {
    return participant == layout.participants() - 1;
  }

  private void elect(int participant, int seat) {
    if (leadsTheControlLog(participant)) {
      cluster.control().lead(dice.below(3_000));
    }
    if (setup.replicated() || layout.isHub(participant)) {
      cluster.lead(new Address(participant, seat), ++term);
    } else {
      cluster.lead(new Address(participant, 0), firstTerm);
    }
    if (!skew.isNone()) {
      cluster.leader(participant).orElseThrow().slowDown(skew.coldNanos(), Skew.COLD_MS);
    }
  }
}
