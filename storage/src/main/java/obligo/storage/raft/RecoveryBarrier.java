package obligo.storage.raft;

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
  private Standing floor = Standing.NOTHING;

  public RecoveryBarrier(List<Integer> others) {
    this.others = others;
  }

  /**
   * Takes another seat's answer. Any answer given since this replica started is a sound floor, so
   * the lowest counts: a seat that has since lost its own disk then holds up no election.
   */
  public synchronized void heard(int seat, Standing answer) {
    answers.merge(seat, answer, RecoveryBarrier::lowerOf);
    floor = answers.values().stream().reduce(Standing.NOTHING, Standing::atLeast);
  }

  private static Standing lowerOf(Standing old, Standing now) {
    Standing shorter = now.last().compareTo(old.last()) < 0 ? now : old;
    long term = Math.min(old.term(), now.term());
    return new Standing(
        term, shorter.last(), shorter.phase(), shorter.applied(), shorter.fitToLead());
  }

  /** Once it is open, this covers all that the replica had promised when it started. */
  synchronized Standing floor() {
    return floor;
  }

  synchronized List<Integer> unheard() {
    return others.stream().filter(seat -> !answers.containsKey(seat)).toList();
  }

  synchronized boolean isOpen() {
    return answers.size() == others.size();
  }

  public synchronized boolean mayFollow(long leaderTerm) {
    return isOpen() && leaderTerm >= floor.term();
  }

  /**
   * Whether this replica may vote for a candidate, itself included. A pre-vote binds nobody, and is
   * how a replica that is behind in terms learns of it, so only its log counts.
   */
  public synchronized boolean mayBack(long term, TermIndex candidateLast, boolean preVote) {
    return covers(candidateLast) && (preVote || term > floor.term());
  }

  /** Whether a log that ends there holds all that was committed when this replica started. */
  synchronized boolean covers(TermIndex last) {
    return isOpen() && last.compareTo(floor.last()) >= 0;
  }

  /** Whether that other seat is there, and has answered with a log that is behind nobody's. */
  synchronized boolean couldWin(int seat, TermIndex ownLast) {
    Standing answer = answers.get(seat);
    return answer != null
        && answer.phase() != Phase.DOWN
        && covers(answer.last())
        && answer.last().compareTo(ownLast) >= 0;
  }
}
