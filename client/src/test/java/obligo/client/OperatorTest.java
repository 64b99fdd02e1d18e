package obligo.client;

import static obligo.client.StubProcess.answer;
import static obligo.client.StubProcess.endpoints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
    List<StubProcess> paused =
        Stream.generate(() -> new StubProcess(unused -> StubProcess.hang())).limit(8).toList();
    try {
      var all = Stream.concat(paused.stream(), Stream.of(sound)).toArray(StubProcess[]::new);

      assertThat(new Operator(endpoints(all)).getFromAnyAlive("/v1/status", Duration.ofSeconds(1)))
          .isEqualTo("here");
    } finally {
      paused.forEach(StubProcess::close);
    }
  }
}
