package obligo.engine.hub;

import static org.assertj.core.api.Assertions.assertThat;

import obligo.engine.hub.Rounds.Act;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private static final Peers NOBODY =
      new Peers() {
        @Override
        public Inquiry ask(int participant, Obligations batch, Listener listener) {
          return () -> {};
        }

        @Override
        public boolean hasCredit(int participant) {
          return true;
        }
      };

  private final Agenda agenda = new Agenda(/* cheapNames= */ 0);

  @Test
  void aNodeThatHasMissedATurnIsPassedOnAtOnceAndItsObligationsHardlyWait() {
    agenda.noteEpoch(0, 11);
    agenda.noteProgressFrom(9);
    assertThat(advance(0)).isEqualTo(Act.WAIT);

    agenda.noteProgressFrom(7);
    assertThat(advance(5)).isEqualTo(Act.ANSWER);
    assertThat(advance(5)).isEqualTo(Act.WAIT);
    assertThat(advance(15)).isEqualTo(Act.ASK);
  }

  @Test
  void stragglersThatKeepComingDoNotEndTheRounds() {
    agenda.rounds().noteStraggler();
    assertThat(advance(0)).isEqualTo(Act.ANSWER);
    agenda.rounds().noteStraggler();
    assertThat(advance(1)).isEqualTo(Act.WAIT);
  }

  @Test
  void aLateReplyDoesNotWaitForTheRepliesOfTheRoundThatItHurried() {
    agenda.rounds().noteLateReply();
    assertThat(advance(0)).isEqualTo(Act.WAIT);
    assertThat(advance(10)).isEqualTo(Act.ASK);
    Runnable reply = agenda.rounds().awaitReply();

    assertThat(advance(10)).isEqualTo(Act.ANSWER);
    assertThat(advance(10)).isEqualTo(Act.WAIT);
    reply.run();
    assertThat(advance(30)).isEqualTo(Act.ANSWER);
  }

  @Test
  void norDoesAPromptReplyThatNobodyWaitedFor() {
    agenda.noteEpoch(0, 3);
    agenda.expectReply(1, 4).run();
    assertThat(advance(0)).isEqualTo(Act.WAIT);
    assertThat(advance(Rounds.GATHER_MS)).isEqualTo(Act.ASK);
    var _ = agenda.rounds().awaitReply();

    assertThat(advance(Rounds.GATHER_MS)).isEqualTo(Act.ANSWER);
    assertThat(advance(Rounds.GATHER_MS)).isEqualTo(Act.WAIT);
  }

  @Test
  void butOneThatComesWithItsNodesNextTurnCostsNoFurtherAnswers() {
    agenda.noteEpoch(0, 3);
    agenda.expectReply(1, 4).run();
    assertThat(advance(155)).isEqualTo(Act.ASK);
    var _ = agenda.rounds().awaitReply();

    assertThat(advance(155)).isEqualTo(Act.WAIT);
  }

  @Test
  void aReplyThatComesInTheMidstOfTheNextRoundBreaksIntoThatOnce() {
    assertThat(advance(Rounds.GATHER_MS)).isEqualTo(Act.ASK);
    Runnable first = agenda.rounds().awaitReply();
    Runnable second = agenda.rounds().awaitReply();
    long nextMs = Rounds.GATHER_MS + Rounds.REPLY_MS;
    assertThat(advance(nextMs)).isEqualTo(Act.ANSWER);
    assertThat(advance(nextMs)).isEqualTo(Act.ASK);
    var _ = agenda.rounds().awaitReply();

    first.run();
    assertThat(advance(nextMs + 5)).isEqualTo(Act.WAIT);
    assertThat(advance(nextMs + 15)).isEqualTo(Act.ANSWER);

    second.run();
    assertThat(advance(nextMs + 20)).isEqualTo(Act.WAIT);
    assertThat(advance(nextMs + 40)).isEqualTo(Act.WAIT);
  }

  private Act advance(long nowMs) {
    return agenda.rounds().advance(nowMs, 0, NOBODY);
  }
}
