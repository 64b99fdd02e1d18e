package obligo.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import obligo.model.BadInput;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferenceTest {
  private static final String EVENTS = "event up() event down() ";

  @Test
  void aRuleChangesWithItsGroupButNotWithItsLabelsOrItsPlaceInTheFile() {
    String kept = "rule kept on epoch expect up at a ";
    String grouped = "rule grouped on epoch expect up at crew ";
    RuleSet before =
        compile(EVENTS + kept + grouped + "rule told on start expect up at a", "a", "b");
    RuleSet after =
        compile(EVENTS + "rule told \"Now\" on start expect up at a " + grouped + kept, "a");

    assertThat(Difference.between(before, after))
        .isEqualTo(
            new Difference(
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of("grouped"),
                List.of("told"),
                List.of(),
                List.of(new Difference.Group("crew", List.of(), List.of("b"))),
                List.of()));
    assertThat(Difference.between(after, after).changesNothing()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "event down() event up() | the event 'up' is changed",
        "event up() event down(id: int) | the event 'down' is changed",
        "event up() | the event 'down' is changed"
      })
  void whatIsDeclaredCannotChange(String text, String complaint) {
    assertThatThrownBy(() -> Difference.between(compile(EVENTS, "a"), compile(text, "a")))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith(complaint);
  }

  @Test
  void aStateCanBeAddedButNotChanged() {
    var with = compile(EVENTS + " state s() from up to down", "a");

    assertThat(Difference.between(compile(EVENTS, "a"), with).states()).containsExactly("s");
    assertThatThrownBy(
            () -> Difference.between(with, compile(EVENTS + " state s() from down to up", "a")))
        .hasMessageStartingWith("the state 's' is changed");
  }

  @Test
  void eventsCanBeAdded() {
    RuleSet after = compile(EVENTS + "event more(id: int)", "a");

    assertThat(Difference.between(compile(EVENTS, "a"), after).declared()).containsExactly("more");
  }

  private static RuleSet compile(String text, String... crew) {
    return Rules.compile(text, new Topology(List.of("a", "b"), Map.of("crew", List.of(crew))));
  }
}
