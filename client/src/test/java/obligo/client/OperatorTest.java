package obligo.client;

import static obligo.client.StubProcess.answer;
import static obligo.client.StubProcess.endpoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OperatorTest {
  @AutoClose private final StubProcess failing = new StubProcess(it -> answer(it, 503, "{}"));
  @AutoClose private final StubProcess sound = new StubProcess(it -> answer(it, 200, "here"));

  @Test
  void aRequestBeginsWhereTheLastOneGaveUp() {
    var operator = new Operator(endpoints(failing, sound).withPatience(Duration.ofNanos(1)));

    assertThatThrownBy(() -> operator.get("/v1/catalog")).isInstanceOf(Unavailable.class);

    assertThat(operator.get("/v1/catalog")).isEqualTo("here");
  }

  @Test
  void aProcessThatIsAliveIsFoundBehindManyThatAreSilent() {
    assertThat(
            behindEightSilentOnes(
                all -> new Operator(all).getFromAnyAlive("/v1/status", Duration.ofSeconds(1))))
        .isEqualTo("here");
  }

  /** The times are a tenth of the commands'. */
  @Test
  @KnownBug(value = "silent-processes", fails = "gave up")
  void soItIsByAPlainRequest() {
    Function<Endpoints, String> ask =
        all ->
            new Operator(all.withPatience(Duration.ofMillis(1500)))
                .get("/v1/rules", Duration.ofMillis(300));

    assertThatCode(() -> behindEightSilentOnes(ask)).doesNotThrowAnyException();
  }

  private String behindEightSilentOnes(Function<Endpoints, String> ask) {
    List<StubProcess> paused =
        Stream.generate(() -> new StubProcess(_ -> StubProcess.hang())).limit(8).toList();
    try {
      return ask.apply(
          endpoints(Stream.concat(paused.stream(), Stream.of(sound)).toArray(StubProcess[]::new)));
    } finally {
      paused.forEach(StubProcess::close);
    }
  }
}
