package obligo.monitor.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbridgementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          eventually[0,30] REPLY          | eventually[0,36000] REPLY               | 1
          eventually REPLY                | always[0,900] not REPLY                 | 1
          eventually[0,30] REPLY          | count[0,36000](REPLY) <= 1              | 1
          once[0,30] REPLY                | once[0,36000] REPLY                     | 1
          count[0,30](REPLY) <= 1         | eventually[0,36000] REPLY               | 2
          eventually[5,30] REPLY          | eventually[0,36000] REPLY               | 2
          once[0,30] REPLY                | eventually[0,36000] REPLY               | 2
          always[0,9] eventually[0,9] REPLY | eventually[0,36000] REPLY             | 2
          eventually[0,30] REPLY          | eventually reply(id == q.id, n > 1) at b | 2
          """)
  void aProbeStaysHomeOnlyIfAnotherWillBringAllItsSightings(String one, String other, int sent) {
    Question whole = questionOf(one, other);
    Abridgement abridgement = whole.abridgement();

    assertThat(whole.probes()).hasSize(2);
    assertThat(abridgement.travelling().probes()).hasSize(sent);
    assertThat(abridgement.counts(0, 0, 0)).isTrue();
    assertThat(abridgement.counts(1, 0, 0)).isEqualTo(sent == 1);
    assertThat(abridgement.counts(1, 1, 0)).isEqualTo(sent == 2);
  }

  private static Question questionOf(String one, String other) {
    String text =
        """
        event ask(id: uuid)
        event reply(id: uuid, n: int)
        rule one on q: ask at a expect %s
        rule other on q: ask at a expect %s
        """
            .formatted(one, other)
            .replace("REPLY", "reply(id == q.id) at b");
    var rules = Rules.compile(text, new Topology(List.of("a", "b"), Map.of()));
    Plans plans = new Plans(Rulebook.of(rules));
    return new Question(1, plans.version(1).probes());
  }
}
