package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** What waits at a hub for a slow log shrinks with the hub's heap. */
class SlowLogTest extends StoringCluster {
  private static final int NOTE = 3;
  private static final int NOTES = 250;
  private static final int EPOCHS = 20;

  private final Random random = new Random(0);
  private boolean isSlow;
  private long proposedBytes;
  private long packetsToTheHub;

  SlowLogTest() {
    super(
        "event note(id: int, a: text, b: text, c: text, d: text)\n"
            + "rule r on n: note at all expect leg(id == n.id) at here");
  }

  @Override
  public Budget budgetOf(Address seat) {
    return seat.participant() == HUB ? Budget.forHeap(256 << 20) : Budget.DEFAULT;
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    proposedBytes += isSlow ? command.length : 0;
    return isSlow ? 4_000 : 0;
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    packetsToTheHub += from.participant() == A && to.equals(new Address(HUB, 0)) ? 1 : 0;
    super.carry(from, to, packet, arriveAfterMs);
  }

  @Test
  void aHubThatIsFarBehindIsSentFewerRecordsAndLosesNone() {
    long usual = packetsInTenSeconds();
    cluster.leader(HUB).orElseThrow().pause(25_000);
    long _ = packetsInTenSeconds();

    assertThat(packetsInTenSeconds()).isLessThan(usual * 2 / 3);

    idle(100);
    assertThat(verdicts).hasSize(300).containsOnly(Verdict.BROKEN);
  }

  private long packetsInTenSeconds() {
    long before = packetsToTheHub;
    for (int left = 100; left > 0; left--) {
      seal(A, notes(epoch).subList(0, 1));
    }
    return packetsToTheHub - before;
  }

  @Test
  void aHubWithASmallHeapLetsFewRecordsWaitAndLosesNone() {
    idle(10);
    isSlow = true;
    for (int left = EPOCHS; left > 0; left--, epoch++) {
      for (int node = A; node <= C; node++) {
        cluster.save(node, Batch.sealed(epoch, notes(epoch * NOTES)));
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
    assertThat(proposedBytes).isBetween(3L << 20, 6L << 20);

    isSlow = false;
    idle(200);
    assertThat(verdicts).hasSize(3 * EPOCHS * NOTES).containsOnly(Verdict.BROKEN);
  }

  private String noise() {
    return random.ints(200, '!', '~').mapToObj(Character::toString).collect(joining());
  }

  private List<Event> notes(long first) {
    return LongStream.range(first, first + NOTES)
        .mapToObj(
            id ->
                new Event(NOTE, new long[] {id}, new String[] {noise(), noise(), noise(), noise()}))
        .toList();
  }
}
