package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import obligo.control.Backoff;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest {
  private static final String RULE = "rule r on h: hold at all expect eventually[0,%d] ping at b";

  private final Random random = new Random(1);
  private final Rulebook rulebook = Rulebook.of(Samples.compile(RULE.formatted(5)));
  private final Log log = new Log(rulebook);

  @Test
  void aDeposedMonitorLogsNothing() {
    VerdictProducer first = log.lease(0, 1, 11);
    EpochInstances epochInstances = declareOne(first);
    log.serve(0, first);
    VerdictProducer second = log.lease(0, 2, 12);
    first.pending().decide(epochInstances, 0, 0, Verdict.MET, null);
    long stamp = first.newsStamp();

    assertThat(log.serve(0, first).deposed()).isTrue();
    assertThat(first.logged(stamp)).isFalse();
    assertThat(log.verdicts).isEmpty();
    assertThat(second.fencingToken()).isGreaterThan(first.fencingToken());
    assertThat(second.pending().openInstances()).isEqualTo(1);
  }

  @ParameterizedTest(name = "a copy with {0} of its leases")
  @ValueSource(ints = {0, 1, 2})
  void aLogThatWasRestoredHaltsForGoodIfAMonitorIsAheadOfIt(int leasesInCopy) {
    List<byte[]> copies = new ArrayList<>(List.of(log.snapshot()));
    log.lease(0, 1, 11);
    copies.add(log.snapshot());
    VerdictProducer running = log.lease(0, 2, 12);
    copies.add(log.snapshot());
    declareOne(running);
    log.serve(0, running);
    log.restore(copies.get(leasesInCopy));
    declareOne(running);

    assertThatThrownBy(() -> log.serve(0, running))
        .isInstanceOf(PartitionHalted.class)
        .hasMessageContaining("put back from a copy");
    assertThat(running.deposed()).isTrue();
    assertThat(log.rejected).singleElement().asString().contains("restored");

    log.restartFromSnapshot();
    var next = new VerdictProducer(Samples.LAYOUT, 0, 2, 13, rulebook);
    assertThatThrownBy(() -> log.serve(0, next)).isInstanceOf(PartitionHalted.class);
    assertThat(next.leased()).isFalse();
  }

  /** Two monitors that ask with one nonce are as one and the copy of its memory. */
  @ParameterizedTest(name = "after it has declared {0} epochs")
  @ValueSource(ints = {1, 3, 30})
  void aMonitorThatWasPutBackFurtherThanTheLogLosesItsLease(int epochs) {
    VerdictProducer copy = log.lease(0, 1, 11);
    VerdictProducer undone = log.lease(0, 1, 11);
    for (int epoch = 0; epoch < 3; epoch++) {
      declareOne(undone);
    }
    log.serve(0, undone);
    for (int epoch = 0; epoch < epochs; epoch++) {
      copy.pending().decide(declareOne(copy), 0, 0, Verdict.MET, null);
    }

    assertThat(log.serve(0, copy).deposedBecause().orElse("")).contains("put back");
    assertThat(copy.logged(copy.newsStamp())).isFalse();
    assertThat(log.verdicts).isEmpty();
    assertThat(log.lease(0, 1, 12).pending().openInstances()).isEqualTo(3);
  }

  @Test
  void neitherAnOldTermNorAnOldRequestTakesTheLease() {
    log.lease(0, 5, 11);
    VerdictProducer holder = log.lease(0, 5, 12);

    assertThat(log.lease(0, 4, 13).deposed()).isTrue();
    assertThat(log.lease(0, 5, 11).deposed()).isTrue();
    declareOne(holder);
    assertThat(log.serve(0, holder).logged(holder.newsStamp())).isTrue();
  }

  @Test
  void otherRulesOrAnotherLayoutAreRefused() {
    Rulebook other = Rulebook.of(Samples.compile(RULE.formatted(6)));
    Rulebook same = Rulebook.of(Samples.compile(RULE.formatted(5)));
    var wider = new Layout(List.of(0, 0, 1), 2);

    assertThat(log.serve(0, new VerdictProducer(Samples.LAYOUT, 0, 1, 1, other)).refusal())
        .isPresent();
    assertThat(log.serve(0, new VerdictProducer(wider, 0, 1, 2, rulebook)).refusal()).isPresent();
    assertThat(log.serve(0, new VerdictProducer(Samples.LAYOUT, 0, 1, 3, same)).leased()).isTrue();
  }

  @Test
  void anEpochDeclaredUnderTheWrongVersionIsRefused() {
    VerdictProducer behind = log.lease(0, 1, 1);
    declareOne(behind);
    assertThat(log.serve(0, behind).deposed()).isFalse();
    log.amend(1, Samples.compile(RULE.formatted(6)));
    EpochInstances wrong = declareOne(behind);
    behind.pending().decide(wrong, 0, 0, Verdict.MET, null);

    assertThat(log.serve(0, behind).deposedBecause().orElseThrow()).contains("refused", "version");
    assertThat(log.verdicts).isEmpty();
    VerdictProducer next = log.lease(0, 1, 2);
    assertThat(next.pending().next()).isEqualTo(1);
    assertThat(next.rulebook().version()).isEqualTo(2);
  }

  @Test
  void anOwnerThatHearsOfAVersionInTimeKeepsItsLease() {
    VerdictProducer producer = log.lease(0, 1, 1);
    log.amend(1, Samples.compile(RULE.formatted(6)));
    declareOne(producer);
    log.serve(0, producer);
    declareOne(producer);

    assertThat(log.serve(0, producer).logged(producer.newsStamp())).isTrue();
    assertThat(producer.rulebook().version()).isEqualTo(2);
  }

  @Test
  void recordsBeyondTheLimitWaitUntilTheChangeIsSettled() {
    VerdictProducer producer = log.lease(0, 1, 1);
    log.expectChange(1);
    producer.pending().decide(declareOne(producer), 0, 0, Verdict.MET, null);
    log.serve(0, producer);
    producer.pending().decide(declareOne(producer), 0, 0, Verdict.MET, null);

    assertThat(log.serve(0, producer).logged(producer.newsStamp())).isFalse();
    log.restartFromSnapshot();
    assertThat(log.verdicts).hasSize(1);
    log.grantAll(null);
    assertThat(log.verdicts).hasSize(2);
    assertThat(log.serve(0, producer).logged(producer.newsStamp())).isTrue();
  }

  @Test
  void aGrantThatComesAgainDoesNotUndoGivingBack() {
    VerdictProducer producer = log.lease(0, 1, 1);
    log.expectChange(0);
    log.restartFromSnapshot();
    log.apply(new Message.FromControl(Log.granting(1, Epochs.MAX, null)));

    producer.pending().decide(declareOne(producer), 0, 0, Verdict.MET, null);
    log.serve(0, producer);
    assertThat(log.verdicts).isEmpty();
  }

  @Test
  void recordsAndPendingSetsMayBeLargerThanAMessage() {
    VerdictProducer first = log.lease(0, 1, 11);
    for (int epoch = 0; epoch < 8; epoch++) {
      EpochInstances epochInstances =
          Objects.requireNonNull(first.pending().declare(epoch, Samples.events(random, 40_000)));
      first.pending().decide(epochInstances, 9_000, 0, Verdict.BROKEN, new Evidence(null, "late"));
    }
    byte[] checkpoint = new byte[5 << 20];
    random.nextBytes(checkpoint);
    first.saveCheckpoint(checkpoint);
    List<byte[]> lost = new ArrayList<>();
    first.drain(0, lost::add);
    assertThat(first.congested()).isTrue();
    assertThat(log.serve(0, first).congested()).isFalse();

    VerdictProducer second = log.lease(0, 2, 12);
    assertThat(log.verdicts).hasSize(8);
    assertThat(second.checkpoint()).contains(checkpoint);
    assertThat(second.pending().openEntries()).isEqualTo(first.pending().openEntries());
  }

  @Test
  void aSilentHubIsOnlyProbedAndThenGetsAllThatItLacks() {
    VerdictProducer producer = log.lease(0, 1, 11);
    producer.pending().declare(0, Samples.events(random, 100_000));
    List<byte[]> sent = new ArrayList<>();
    producer.drain(0, sent::add);
    sent.clear();
    for (long nowMs = 0; nowMs < 60_000; nowMs += 100) {
      producer.drain(nowMs, sent::add);
    }
    assertThat(sent).hasSizeGreaterThan(60).allMatch(probe -> probe.length < 1_100);

    var probe = (Message.Segment) Message.parse(sent.getLast());
    producer.receive(new Message.Ack(1, probe.bytes().length, 1 << 20, false).toBytes(), 60_000);
    assertThat(producer.retryAtMs()).isZero();
  }

  @Test
  void aLargeMessageIsRepeatedEverMoreRarely() {
    var backoff = new Backoff();

    assertThat(LongStream.range(0, 40).filter(s -> backoff.allows(0, 7, 1 << 19, 1_000 * s)))
        .containsExactly(0L, 1L, 3L, 7L, 15L, 31L);
    assertThat(backoff.allows(0, 8, 1 << 19, 39_000)).isTrue();
  }

  @Test
  void anOwnerCannotDecideAnInstanceTwice() {
    VerdictProducer producer = log.lease(0, 1, 11);
    EpochInstances epochInstances = declareOne(producer);
    producer.pending().decide(epochInstances, 0, 0, Verdict.MET, null);

    assertThatIllegalStateException()
        .isThrownBy(() -> producer.pending().decide(epochInstances, 0, 0, Verdict.BROKEN, null));
  }

  /** The control log may be away for hours, and all that while its owners' records pile up. */
  @Test
  void recordsThatAreHeldBackAreNotCopiedAgainForEachThatFollows() {
    VerdictProducer producer = log.lease(0, 1, 11);
    log.expectChange(0);
    declareOne(producer);
    producer.pending().changes().checkpoint(noise(2 << 20));
    sendOnce(producer);
    declareOne(producer);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    sendOnce(producer);

    long before = threads.getCurrentThreadAllocatedBytes();
    for (int record = 0; record < 100; record++) {
      declareOne(producer);
      sendOnce(producer);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);
    log.grantAll(null);
    assertThat(log.lease(0, 2, 12).pending().next()).isEqualTo(102);
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private void sendOnce(VerdictProducer producer) {
    var command = new ByteWriter();
    producer.drain(0, message -> new Message.Envelope(0, 0, Message.parse(message)).write(command));
    log.apply(command.toByteArray());
  }

  private EpochInstances declareOne(VerdictProducer producer) {
    PendingInstances pending = producer.pending();
    return Objects.requireNonNull(pending.declare(pending.next(), List.of(Samples.hold(random))));
  }
}
