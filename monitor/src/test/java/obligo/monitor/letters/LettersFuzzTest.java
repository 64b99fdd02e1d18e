package obligo.monitor.letters;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Topology;
import obligo.monitor.bits.BitReader;
import obligo.monitor.plan.Plans;
import obligo.monitor.survey.SurveyChannel;
import obligo.monitor.time.Pace;
import org.junit.jupiter.api.Test;

/** Looks for new inputs with JAZZER_FUZZ=1. */
class LettersFuzzTest {
  private static final Plans PLANS =
      new Plans(
          Rulebook.of(
              Rules.compile(
                  """
                  event open(id: uuid, tag: text, size: int, hard: bool, peer: node)
                  event done(id: uuid, tag: text, size: int, hard: bool)
                  state held(tag) from open to done
                  rule a on t: open at all expect eventually[0,9] done(id == t.id, size > t.size) at t.peer
                  rule b on t: open at all expect once[0,900] done(tag == t.tag, hard != t.hard) at all
                  rule c on t: open at all expect always held(tag == t.tag) at t.peer
                  rule d on epoch expect done at all
                  """,
                  new Topology(List.of("x", "y"), Map.of()))));

  @FuzzTest(maxDuration = "60s")
  void anyLetterIsReadOrRefused(byte[] letter) {
    readOrRefuse(letter, in -> new AskCodec().read(PLANS, in));
    readOrRefuse(letter, in -> new AnswerCodec().read(_ -> 1_000, in));
    readOrRefuse(letter, in -> Notices.read(5, in));
    readOrRefuse(letter, in -> new SurveyChannel(new Pace(100, 100), _ -> {}, _ -> {}).read(in));
  }

  @Test
  void randomLettersAreReadOrRefused() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] letter = new byte[random.nextInt(64)];
      random.nextBytes(letter);
      anyLetterIsReadOrRefused(letter);
    }
  }

  private static void readOrRefuse(byte[] letter, Consumer<BitReader> reader) {
    try {
      reader.accept(new BitReader(letter));
    } catch (BadInput _) {
      // The one way in which a letter may be refused.
    }
  }
}
