package obligo.sources.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import obligo.sources.ExactWritersTest;
import obligo.sources.Shop;
import obligo.sources.TestNode;
import obligo.sources.TopicSourceTest;
import org.junit.jupiter.api.Test;

class AssumptionTest {
  @Test
  void onlyTheUsersWordMakesATopicAssumeThatItsPausesAreHarmless() {
    String topic = TopicSourceTest.TOPIC + ", 'time': 'record'";
    assertThat(Assumption.of(Shop.source(topic))).doesNotContain(Assumption.PAUSES);
    assertThat(Assumption.of(Shop.source(topic + ", 'ticks': false"))).contains(Assumption.PAUSES);
    assertThat(Assumption.of(Shop.source(topic + ", 'ticks': true")))
        .doesNotContain(Assumption.PAUSES);
  }

  @Test
  void eachSettingThatGuessesIsNamedWithItsPlaces() {
    SequencedMap<String, List<Assumption>> byPlace = new TreeMap<>();
    byPlace.put("exact", new TestNode(ExactWritersTest.ONE).status().assumes());
    assertThat(Assumption.describe(byPlace)).isEmpty();

    byPlace.put("a", new TestNode("'time': 'arrival'").status().assumes());
    byPlace.put("b", new TestNode("'lateness': '2s', 'writers': 'any'").status().assumes());
    byPlace.put(
        "c",
        Assumption.of(Shop.source(TopicSourceTest.TOPIC + ", 'time': 'record', 'idle': 'cut'")));
    assertThat(Assumption.describe(byPlace).lines().skip(1).map(it -> it.replaceAll(": \\w.*", "")))
        .containsExactly(
            "  \"lateness\" at b, c",
            "  \"writers\": \"any\" at b",
            "  \"from\": \"kafka\" at c",
            "  \"idle\": \"cut\" at c",
            "  \"time\": \"arrival\" at a");
  }
}
