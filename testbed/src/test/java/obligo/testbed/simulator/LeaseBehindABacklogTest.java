package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** All who ask a node wait for its new monitor's lease, so that must not wait for a backlog. */
class LeaseBehindABacklogTest extends StoringCluster {
  private static final int NOTE = 3;
  private static final int NOTES = 10;

  private final Random random = new Random(0);
  private long bytesASecond = Long.MAX_VALUE;
  private long commitMs;
  private long controlMs;

  LeaseBehindABacklogTest() {
    super("event note(id: int, a: text)\nrule r on n: note at all expect leg(id == n.id) at here");
  }

  @Override
  public long appliedBytesASecond() {
    return bytesASecond == 0 ? Long.MAX_VALUE : bytesASecond; // It is first asked while it is made.
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    return commitMs;
  }

  @Override
  public void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
    arriveAfterMs.accept(controlMs);
  }

  @Test
  void itOvertakesRecordsThatTheStateMachineIsSlowToApply() {
    idle(10);
    bytesASecond = 5_000;
    for (int left = 50; left > 0; left--) {
      seal(A, notes());
    }
    assertThat(verdicts).as("the backlog").hasSizeLessThan(50 * NOTES / 2);

    restart(B);

    assertThat(msUntilLeased(B)).as("a second and one record").isLessThan(3_000);
    idle(300);
    assertThat(verdicts).hasSize(50 * NOTES).containsOnly(Verdict.BROKEN);
  }

  /** Such a log is nearly always about to take its next grant of epochs. */
  @Test
  void itTakesOneCommitOfALogThatIsSlowToCommit() {
    commitMs = 2_000;
    for (int tries = 0; tries < 5; tries++) {
      idle(33);

      restart(B);

      assertThat(msUntilLeased(B)).isLessThan(commitMs + 300);
    }
  }

  @Test
  void itDoesNotWaitUntilTheControlLogHasAnsweredForAnother() {
    idle(10);
    controlMs = 500;
    restart(C);
    idle(1);

    restart(B);

    assertThat(msUntilLeased(B)).isLessThan(2 * controlMs + 400);
  }

  private long msUntilLeased(int node) {
    long sinceMs = time.nowMs();
    while (!cluster.leader(node).orElseThrow().monitor().hasLease()
        && time.nowMs() < sinceMs + 60_000) {
      idle(1);
    }
    return time.nowMs() - sinceMs;
  }

  private List<Event> notes() {
    return LongStream.range(epoch * NOTES, (epoch + 1) * NOTES)
        .mapToObj(id -> new Event(NOTE, new long[] {id}, new String[] {noise()}))
        .toList();
  }

  private String noise() {
    return random.ints(200, '!', '~').mapToObj(Character::toString).collect(joining());
  }
}
