package obligo.storage.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.storage.ReplicaStatus.Phase;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Makes it safe to come back with an old or empty disk, which a replica cannot notice by itself.
 *
 * <p>Whatever it may have forgotten, it did together with one of the other two: a vote for one of
 * them, or an entry that one of them holds too. So their terms and last entries, once both are
 * known, are a floor under all that it has ever promised.
 */
public final class RecoveryBarrier {
  private final List<Integer> others;
  private final Map<Integer, Standing> answers = new HashMap<>();

  public RecoveryBarrier(List<Integer> others) {
    this.others = others;
  }

  /**
   * Takes another seat's answer. Any answer given since this replica started is a sound floor, so
   * the lowest counts: a seat that has since lost its own disk then holds up no election.
   */
  public synchronized void heard(int seat, Standing answer) {
    answers.merge(seat, answer, (old, now) -> now.last().compareTo(old.last()) < 0 ? now : old);
  }

  synchronized List<Integer> unheard() {
    return others.stream().filter(seat -> !answers.containsKey(seat)).toList();
  }

  synchronized boolean isOpen() {
    return answers.size() == others.size();
  }

  public synchronized boolean mayFollow(long leaderTerm) {
    return isOpen() && leaderTerm >= termFloor();
  }

  /**
   * Whether this replica may vote for a candidate, itself included. A pre-vote binds nobody, and is
   * how a replica that is behind in terms learns of it, so only its log counts.
   */
  public synchronized boolean mayBack(long term, TermIndex candidateLast, boolean preVote) {
    return covers(candidateLast) && (preVote || term > termFloor());
  }

  /** Whether a log that ends there holds all that was committed when this replica started. */
  synchronized boolean covers(TermIndex last) {
    return isOpen() && last.compareTo(lastOf(answers.values())) >= 0;
  }

  /** Whether that other seat is there, and has answered with a log that is behind nobody's. */
  synchronized boolean couldWin(int seat, TermIndex ownLast) {
    Standing answer = answers.get(seat);
    return answer != null
        && answer.phase() != Phase.DOWN
        && covers(answer.last())
        && answer.last().compareTo(ownLast) >= 0;
  }

  private long termFloor() {
    long floor = 0;
    for (Standing answer : answers.values()) {
      floor = Math.max(floor, answer.term());
    }
    return floor;
  }

  private static TermIndex lastOf(Collection<Standing> answers) {
    return answers.stream()
        .map(Standing::last)
        .max(Comparator.naturalOrder())
        .orElse(TermIndex.INITIAL_VALUE);
  }
}
