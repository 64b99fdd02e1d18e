package obligo.storage.raft;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;

/**
 * Finds out whether a group has no leader because one replica waits at the {@link RecoveryBarrier}
 * for another that is absent. This is only for operators to read: nothing is decided by it.
 */
final class Absences {
  private final Peers peers;
  private final Set<Integer> beingAsked = ConcurrentHashMap.newKeySet();

  /** By seat, since there was last a leader. One that does not answer counts as down. */
  private final Map<Integer, Phase> phases = new ConcurrentHashMap<>();

  Absences(Peers peers) {
    this.peers = peers;
  }

  /** Asks the others where they stand, if no leader is known. It does not wait for them. */
  void review(ReplicaStatus own) {
    if (own.leaderSeat().isPresent()) {
      phases.clear();
      return;
    }
    phases.put(peers.seat(), own.phase());
    peers.others().stream().filter(beingAsked::add).forEach(this::ask);
  }

  private void ask(int seat) {
    var _ =
        peers
            .send(seat, Peers.Call.STANDING, _ -> {})
            .thenApply(reply -> Standing.read(reply).phase())
            .exceptionally(_ -> Phase.DOWN)
            .thenAccept(
                phase -> {
                  phases.put(seat, phase);
                  beingAsked.remove(seat);
                });
  }

  /** Who waits for whom, and the ways on. */
  Optional<String> explanation() {
    String waiting = processesThatAre(Phase.AT_GATE);
    String absent = processesThatAre(Phase.DOWN);
    if (waiting.isEmpty() || absent.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ("after a start, %s must hear from both other replicas, and there is no answer from %s."
                + " Start what is missing or, if its machine is gone for good, run './obligo replace'."
                + " Its option --give-up ends the wait at once, but can lose what was saved if a"
                + " replica that waits has an old disk")
            .formatted(waiting, absent));
  }

  private String processesThatAre(Phase phase) {
    List<String> processes = peers.group().seats();
    return processes.stream()
        .filter(process -> phases.get(processes.indexOf(process)) == phase)
        .collect(Collectors.joining(" and "));
  }
}
