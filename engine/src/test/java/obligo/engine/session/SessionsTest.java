package obligo.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.engine.parallel.Parallelism;
import obligo.engine.parallel.Workers;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Fingerprints;
import obligo.protocol.Frame;
import obligo.protocol.Matches;
import obligo.protocol.Notice;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.protocol.Question;
import obligo.transport.Address;
import obligo.transport.Wire;
import org.junit.jupiter.api.Test;

class SessionsTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0, 1, 1, 1), 2);
  private static final int NODE = 1;
  private static final int HUB = 6;
  private static final int FAR_HUB = 7;

  private final List<Party> parties = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();
  private long nowMs;
  private long bytesSent;
  private int cutOff = -1;

  /** It takes no step, and what is sent to it waits. */
  private int inALongStep = -1;

  SessionsTest() {
    for (int participant = 0; participant < LAYOUT.participants(); participant++) {
      parties.add(new Party(participant, 1));
    }
  }

  @Test
  void aNodesSuccessorIsAskedOnlyForTheRest() {
    ask(NODE, 1);
    answer(NODE, 7);
    restart(NODE);
    assertThat(parties.get(NODE).resumedAfter).containsExactly(7L);
    answer(NODE, 9);
    assertThat(heard).containsExactly("through 7", "through 9");
  }

  @Test
  void aMatchInAnEpochThatWasCoveredIsReportedAsADefect() {
    ask(NODE, 1);
    answer(NODE, 7);
    var late = new Matches();
    late.add(0, NODE, 7, 1);
    parties.get(NODE).replies.getFirst().send(new Answers(late, List.of(), Coverage.of(8)));
    answer(NODE, 9);
    assertThat(heard)
        .contains(
            "participant 1 had answered through epoch 7, and then told of a match in epoch 7");
  }

  @Test
  void aLostHubsAnswersAreVoid() {
    ask(HUB, 1);
    answer(HUB, 7);
    restart(HUB);
    assertThat(parties.get(HUB).resumedAfter).containsExactly(-1L);
    answer(HUB, 3);
    assertThat(heard).containsExactly("through 7", "voided", "through 3");
  }

  /** An owner's window would wait for such a batch's receipt for ever. */
  @Test
  void aBatchThatIsCancelledWhileOthersAreVoidedHearsNothingMore() {
    List<Peers.Inquiry> both = new ArrayList<>();
    for (int batch = 0; batch < 2; batch++) {
      var listener =
          new Recorder() {
            @Override
            public void voided() {
              super.voided();
              both.forEach(Peers.Inquiry::cancel);
            }
          };
      both.add(parties.getFirst().sessions.ask(HUB, batchOf(1), listener));
    }
    run();

    restart(HUB);

    assertThat(heard).containsExactly("voided");
  }

  @Test
  void aHubsThinFlowGoesThroughItsNodesOwnHub() {
    forward(2);
    answer(NODE, 7, matchAt(5, Matches.NO_WITNESS));
    cutOff = HUB;
    answer(NODE, 8);
    assertThat(heard).containsExactly("match at 5", "through 7");
  }

  @Test
  void aHubsHeavyFlowNeedsNoOtherHub() {
    cutOff = HUB;
    forward(500);
    answer(NODE, 7);
    assertThat(heard).containsExactly("through 7");
    cutOff = -1;
    run(5_000);
    assertThat(parties.get(NODE).replies).hasSize(1);
  }

  @Test
  void relayedAnswersStandWhenTheRelayRestarts() {
    forward(1);
    answer(NODE, 7);
    restart(HUB);
    answer(NODE, 9);
    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, 7L);
    assertThat(heard).containsExactly("through 7", "through 9");
  }

  @Test
  void aSilentRelayIsPassedByWithinTwoSecondsUntilItIsBack() {
    forward(1);
    answer(NODE, 7);
    cutOff = HUB;
    forward(1);
    run(500);
    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, 7L, -1L);
    answer(NODE, 9);
    assertThat(heard).containsExactly("through 7", "through 9");

    cutOff = -1;
    run(5_000);
    assertThat(parties.get(NODE).resumedAfter).endsWith(7L, 9L);
    assertThat(parties.get(NODE).replies).filteredOn(each -> !each.isCancelled()).hasSize(2);
  }

  @Test
  void aRelayThatSpeaksOnlyBetweenLongStepsIsPassedByUntilItIsSteady() {
    var replies = parties.get(NODE).replies;
    forward(1);
    takeALongStepOfTheRelay();
    takeALongStepOfTheRelay();
    var open = replies.stream().filter(each -> !each.isCancelled()).toList();

    for (int step = 0; step < 10; step++) {
      takeALongStepOfTheRelay();
    }
    assertThat(open).hasSize(3).noneMatch(each -> each.isCancelled());

    run(11_000);
    assertThat(open).allMatch(each -> each.isCancelled());
    assertThat(replies).filteredOn(each -> !each.isCancelled()).hasSize(13);
  }

  private void takeALongStepOfTheRelay() {
    inALongStep = HUB;
    forward(1);
    parties.get(FAR_HUB).sessions.notify(HUB, new Notice.LowWatermark(nowMs));
    run(2_000);
    inALongStep = -1;
    run(500);
  }

  @Test
  void aRelayWithoutCreditHandsItsBatchBackAndLosesNoMatch() {
    forward(1);
    var replies = parties.get(NODE).replies;
    cutOff = FAR_HUB;
    var random = new SplittableRandom(0);
    int through = -1;
    while (!replies.getFirst().isCancelled()) {
      var matches = new Matches();
      through++;
      for (int each = 0; each < 50_000; each++) {
        matches.add(0, NODE, through, 1 + random.nextLong(1L << 40));
      }
      answer(NODE, through, matches);
    }
    cutOff = -1;
    run(10_000);
    answer(NODE, through + 1);

    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, (long) through);
    assertThat(heard.stream().filter(it -> it.startsWith("match")).count())
        .isEqualTo(50_000L * (through + 1));
    assertThat(heard.getLast()).isEqualTo("through " + (through + 1));
  }

  @Test
  void aRelayedBatchIsCancelledAtItsNodeWhenItsAskerIsLost() {
    forward(1);
    restart(FAR_HUB);
    assertThat(parties.get(NODE).replies.getFirst().isCancelled()).isTrue();
  }

  @Test
  void aBatchThatHasEndedIsNotAskedAgain() {
    ask(NODE, 1);
    answer(NODE, Epochs.FOREVER);
    restart(NODE);
    assertThat(parties.get(NODE).replies).isEmpty();
  }

  @Test
  void whatAnOwnerAsksAndCancelsBesideItsSettlerHappensAfterwardsInOrder() {
    Sessions asker = parties.getFirst().sessions;
    Peers.Inquiry earlier = asker.ask(NODE, batchOf(1), new Recorder());
    run();
    asker.runBeside(
        () -> 0,
        () -> {
          earlier.cancel();
          asker.ask(NODE, batchOf(2), new Recorder()).cancel();
          var _ = asker.ask(NODE, batchOf(3), new Recorder());
          return 0;
        });
    run();
    var replies = parties.get(NODE).replies;
    assertThat(replies.getFirst().isCancelled()).isTrue();
    assertThat(replies)
        .filteredOn(reply -> !reply.isCancelled())
        .containsExactly(replies.getLast());
  }

  @Test
  void aFloodOfMessagesIsReadWholeAndInOrderUpToAMalformedOne() {
    Sessions asker = parties.getFirst().sessions;
    ask(NODE, 1);
    for (long batch : new long[] {1, 2, 3, 4, 5, 6, 6, 7}) {
      var large = new Obligations(new int[] {NODE});
      var question = new Question(new QueryName(1, 2), Need.ANY);
      new SplittableRandom(batch)
          .longs(5_000)
          .forEach(key -> large.add(question, key, key, Values.NONE, 0, 30));
      asker.send(NODE, new Frame.Ask(batch, batch, large));
      var _ = asker.flush();
    }
    run(500);
    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, 1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(parties.get(NODE).sessions.transport().spoiled()).containsOnlyKeys(0);
  }

  @Test
  void anAnswerThatCrossesACancellationIsDropped() {
    ask(NODE, 1).cancel();
    answer(NODE, 7);
    assertThat(heard).isEmpty();
    assertThat(parties.get(NODE).replies.getFirst().isCancelled()).isTrue();
  }

  @Test
  void anAskersRestartCancelsItsBatches() {
    ask(NODE, 1);
    restart(0);
    ask(NODE, 1);
    assertThat(parties.get(NODE).replies)
        .map(Answerer.Reply::isCancelled)
        .containsExactly(true, false);
  }

  @Test
  void coverageThatGoesBackSpoilsTheSession() {
    ask(NODE, 1);
    answer(NODE, 7);
    answer(NODE, 6);
    assertThat(heard).containsExactly("through 7");
    assertThat(parties.getFirst().sessions.transport().spoiled()).containsOnlyKeys(NODE);
  }

  @Test
  void noMessageThatWasHeldIsReadAfterAMalformedOne() {
    Sessions asker = parties.getFirst().sessions;
    ask(HUB, 1);
    var atAGroup = new Obligations(new int[] {0, NODE});
    atAGroup.add(new Question(new QueryName(1, 2), Need.ANY), 77, 78, Values.NONE, 0, 30);
    for (long batch : new long[] {1, 1, 2}) {
      asker.send(HUB, new Frame.Ask(batch, -1, atAGroup));
      var _ = asker.flush();
    }
    run(500);
    assertThat(parties.get(HUB).sessions.transport().spoiled()).containsOnlyKeys(0);
    assertThat(parties.get(HUB).replies).hasSize(2);
  }

  @Test
  void aWatermarkAnswersJustTheBatchesThatFollowItAndOutlivesItsNode() {
    ask(NODE, 2);
    ask(NODE, 2);
    Answerer.Reply reply = parties.get(NODE).replies.getFirst();
    reply.send(new Answers(matchAt(5, Matches.NO_WITNESS), List.of(), Coverage.of(3)));
    reply.sendSilence(Coverage.of(5));
    Answerer.Watermark watermark = Objects.requireNonNull(reply.follow(true));
    assertThat(watermark.raise(8)).isTrue();
    run();
    reply.stopFollowing();
    assertThat(watermark.raise(9)).isFalse();
    restart(NODE);
    assertThat(heard).containsExactly("match at 5", "through 5", "through 8");
    assertThat(parties.get(NODE).resumedAfter).containsExactly(8L, -1L);
  }

  @Test
  void aHotKeysEpochIsToldOnceForAllBatchesAndAWrongKeyIsNoEcho() {
    IntStream.range(0, 100).forEach(_ -> ask(NODE, 64));
    List<Answerer.Reply> replies = List.copyOf(parties.get(NODE).replies);
    for (int epoch = 1; epoch <= 3; epoch++) {
      heard.clear();
      bytesSent = 0;
      for (int batch = 0; batch < replies.size(); batch++) {
        int row = batch * 37 % 64;
        var matches = new Matches();
        matches.add(row, NODE, epoch, 1);
        matches.setWitness(0, epoch == 3 && batch == 50 ? 99 : Matches.NO_WITNESS);
        replies.get(batch).send(new Answers(matches, List.of(), Coverage.of(epoch)));
      }
      run();

      assertThat(heard).filteredOn(("match at " + epoch)::equals).hasSize(epoch == 3 ? 99 : 100);
      if (epoch == 2) {
        assertThat(bytesSent).isLessThan(60);
      }
    }
  }

  @Test
  void creditIsKeptForEachPeerAndComesBackOnceTheBytesHaveLeft() {
    Sessions asker = parties.getFirst().sessions;
    var _ = asker.ask(NODE, batchOf(100_000), new Recorder());
    assertThat(List.of(asker.hasCredit(NODE), asker.hasCredit(HUB))).containsExactly(false, true);
    run();
    assertThat(asker.hasCredit(NODE)).isTrue();
  }

  @Test
  void aMatchForAnotherKeyIsNeverHeardAndTheRestIsAskedAgain() {
    ask(NODE, 2);
    answer(NODE, 3, matchAt(2, Matches.witnessOf(1, 1)));
    answer(NODE, 7, matchAt(5, Matches.witnessOf(1, 2)));

    assertThat(heard).containsExactly("match at 2", "through 3");
    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, 3L);
    assertThat(parties.getFirst().sessions.falseMatches()).isOne();
    assertThat(parties.get(NODE).replies.getFirst().isCancelled()).isTrue();
  }

  @Test
  void twoKeysThatAreTakenForEachOtherDoNotCancel() {
    ask(NODE, 2);
    Matches swapped = matchAt(2, Matches.witnessOf(0, 0));
    swapped.add(0, NODE, 2, 1);
    swapped.setWitness(1, Matches.witnessOf(1, 1));
    answer(NODE, 3, swapped);

    assertThat(heard).isEmpty();
  }

  @Test
  void matchesAheadOfTheirCoverageAreHeardOnlyWithItAndDieWithTheirNode() {
    ask(NODE, 2);
    answer(NODE, 3, matchAt(5, Matches.NO_WITNESS));
    restart(NODE);
    answer(NODE, 3, matchAt(5, Matches.NO_WITNESS));
    assertThat(heard).isEmpty();

    answer(NODE, 5);
    assertThat(heard).containsExactly("match at 5", "through 5");
  }

  @Test
  void aBatchThatIsHandedBackIsAskedForTheRest() {
    ask(NODE, 1);
    var last = new Answers(new Matches(), List.of(), Coverage.of(7));
    assertThat(parties.get(NODE).replies.getLast().handBack(() -> last)).isTrue();
    run();

    assertThat(heard).containsExactly("through 7");
    assertThat(parties.get(NODE).resumedAfter).containsExactly(-1L, 7L);
  }

  @Test
  void aBatchThatAHubHandsBackJustBeforeItRestartsIsAskedOnce() {
    IntStream.range(0, 10).forEach(_ -> ask(HUB, 100));
    var _ = parties.get(HUB).replies.getFirst().handBack(() -> Answers.silence(Coverage.NOTHING));
    run(50);
    restart(HUB);
    run(3_000);

    assertThat(parties.get(HUB).sessions.transport().spoiled()).isEmpty();
    assertThat(parties.get(HUB).replies).hasSize(10).noneMatch(Answerer.Reply::isCancelled);
  }

  private static Matches matchAt(long epoch, long witness) {
    var matches = new Matches();
    matches.add(1, NODE, epoch, 1);
    matches.setWitness(0, witness);
    return matches;
  }

  @Test
  void aBatchWaitsUncodedForCreditAndNeverLeavesIfItIsCancelled() {
    Sessions asker = parties.getFirst().sessions;
    var _ = asker.ask(NODE, batchOf(400_000), new Recorder());
    asker.ask(NODE, batchOf(1), new Recorder()).cancel();
    var _ = asker.ask(NODE, batchOf(1), new Recorder());
    run();
    assertThat(parties.get(NODE).replies)
        .map(Answerer.Reply::isCancelled)
        .containsExactly(false, false);
  }

  @Test
  void answersWithNoNewsShareOneCoverageAndOnlyTheLatestIsTold() {
    IntStream.range(0, 100).forEach(_ -> ask(NODE, 1));
    bytesSent = 0;
    for (long through = 1; through <= 2; through++) {
      var silence = new Answers(new Matches(), List.of(), Coverage.of(through));
      parties.get(NODE).replies.forEach(reply -> reply.send(silence));
    }
    run();
    assertThat(heard).hasSize(100).containsOnly("through 2");
    assertThat(bytesSent).isLessThan(60);
  }

  @Test
  void aThinFlowGoesThroughTheHubAndAHeavyOneDoesNot() {
    Sessions asker = parties.getFirst().sessions;
    ask(HUB, 10);
    assertThat(asker.routeTo(NODE, 0)).isEqualTo(HUB);
    ask(HUB, 1_000);
    assertThat(asker.routeTo(NODE, 0)).isEqualTo(NODE);
    IntStream.range(0, 6).forEach(_ -> ask(NODE, 1));
    assertThat(asker.routeTo(NODE, 0)).isEqualTo(HUB);
  }

  @Test
  void aNodeWritesToAHubAfterEachOddEpoch() {
    ask(HUB, 1);
    Sessions asker = parties.getFirst().sessions;
    var _ = asker.ask(HUB, batchOf(1), new Recorder());
    asker.reach(1);
    run(100);
    assertThat(parties.get(HUB).replies).hasSize(1);
    asker.reach(2);
    run(10);
    assertThat(parties.get(HUB).replies).hasSize(2);
  }

  @Test
  void aNewHubIsAskedAgainOverSeveralTurns() {
    IntStream.range(0, 10).forEach(_ -> ask(HUB, 100));
    restart(HUB);
    assertThat(parties.get(HUB).replies).hasSizeBetween(1, 5);
    run(3_000);
    assertThat(parties.get(HUB).replies).hasSize(10);
  }

  private Peers.Inquiry ask(int participant, int rows) {
    Peers.Inquiry inquiry =
        parties.getFirst().sessions.ask(participant, batchOf(rows), new Recorder());
    run();
    return inquiry;
  }

  Workers workers() {
    return Workers.NONE;
  }

  private void forward(int rows) {
    var _ = parties.get(FAR_HUB).sessions.forward(NODE, batchOf(rows), new Recorder());
    run();
  }

  private static Obligations batchOf(int rows) {
    var batch = new Obligations(new int[] {NODE});
    int question = batch.number(new Question(new QueryName(1, 2), Need.COUNTS));
    IntStream.range(0, rows).forEach(key -> batch.add(question, key, key, Values.NONE, 0, 30));
    return batch;
  }

  private void answer(int participant, long through) {
    answer(participant, through, new Matches());
  }

  private void answer(int participant, long through, Matches matches) {
    parties
        .get(participant)
        .replies
        .getLast()
        .send(new Answers(matches, List.of(), Coverage.of(through)));
    run();
  }

  private void restart(int participant) {
    parties.set(participant, new Party(participant, 2));
    parties.forEach(party -> party.sessions.transport().meet(participant, 2, 0, nowMs));
    run();
  }

  private void run() {
    run(1_000);
  }

  private void run(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 10) {
      for (Party party : parties) {
        if (parties.indexOf(party) != inALongStep) {
          party.sessions.deliver(nowMs);
          var _ = party.sessions.flush();
        }
      }
    }
  }

  private class Recorder implements Peers.Listener {
    @Override
    public void answered(Answers answers) {
      for (int row = 0; row < answers.matches().size(); row++) {
        heard.add("match at " + answers.matches().epoch(row));
      }
      heard.add("through " + answers.coverage().least());
    }

    @Override
    public void voided() {
      heard.add("voided");
    }
  }

  private final class Party implements Sessions.Host, SessionMeter {
    final Sessions sessions;
    final List<Reply> replies = new ArrayList<>();
    final List<Long> resumedAfter = new ArrayList<>();

    Party(int self, long fencingToken) {
      Wire wire =
          (to, packet) -> {
            if (self == cutOff || to.participant() == cutOff) {
              return;
            }
            bytesSent += packet.length;
            parties
                .get(to.participant())
                .sessions
                .transport()
                .receive(new Address(self, 0), packet);
          };
      sessions =
          new Sessions(LAYOUT, self, wire, this, new Fingerprints(Fingerprints.ADAPTIVE), this);
      var parallelism = new Parallelism(LAYOUT.isHub(self) ? Workers.NONE : workers());
      parallelism.beginStep(0, nowMs);
      sessions.useWorkers(parallelism);
      sessions.transport().open(fencingToken, nowMs);
    }

    @Override
    public void accept(Obligations batch, long answeredThrough, Reply reply) {
      resumedAfter.add(answeredThrough);
      replies.add(reply);
    }

    @Override
    public void lateMatch(String what) {
      heard.add(what);
    }

    @Override
    public void notice(int peer, Notice notice) {}

    @Override
    public void restarted(int peer) {}

    @Override
    public void logMessage(Address from, byte[] message) {}

    @Override
    public void enclose(int peer, Consumer<byte[]> logMessages) {}
  }
}
