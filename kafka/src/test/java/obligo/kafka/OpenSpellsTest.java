package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenSpellsTest {
  private static final long RETRY_MS = 10_000;

  private final OpenSpells spells = new OpenSpells();

  @Test
  void aSpellThatProducersMayHaveMissedDoesNotPartTwoOutages() {
    answerAt(0, 5);
    spells.noteTrouble();
    answerAt(30, 39);
    spells.noteTrouble();
    assertThat(spells.lastCalm(RETRY_MS)).contains(second(5));

    answerAt(60, 71);
    spells.noteTrouble();
    assertThat(spells.lastCalm(RETRY_MS)).contains(second(71));
  }

  @Test
  void nothingIsKnownOfTheTimeBeforeTheFirstAnswer() {
    assertThat(spells.backForMs(second(1))).isZero();
    spells.noteTrouble();
    answerAt(5, 6);
    assertThat(spells.lastCalm(RETRY_MS)).isEmpty();
  }

  @Test
  void brokersAreBackFromTheirFirstAnswerUntilTheyFailAgain() {
    spells.noteTrouble();
    answerAt(20, 27);
    assertThat(spells.backForMs(second(30))).isEqualTo(10_000);
    spells.noteTrouble();
    assertThat(spells.backForMs(second(31))).isZero();
    answerAt(40);
    assertThat(spells.backForMs(second(42))).isEqualTo(2000);
  }

  private void answerAt(int... seconds) {
    for (int each : seconds) {
      spells.noteAnswer(second(each), second(each));
    }
  }

  private static Moment second(int number) {
    return new Moment(1000L * number, 1000L * number);
  }
}
