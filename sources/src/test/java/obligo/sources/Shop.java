package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;

/** Rules and sources for tests. JSON is written with single quotes. */
public final class Shop {
  public static final long NOON_MS = Instant.parse("2030-01-31T12:00:00Z").toEpochMilli();
  public static final Topology NODES = new Topology(List.of("till", "bank"), Map.of());
  public static final RuleSet RULES =
      Rules.compile(
          """
          event sale(n: int)
          event opened(n: int)
          event closed(n: int)
          event ping()
          state open(n) from opened to closed
          """,
          NODES);

  private Shop() {}

  public static Source source(String members) {
    String states = members.contains("'states'") ? "" : "'states': 'off', ";
    String from =
        members.contains("'topic'")
            ? "'from': 'kafka', 'at': 'till', 'properties': 'k.properties', "
            : "'from': 'http', 'at': 'all', ";
    String text = "{'sources': [{" + from + states + members + "}]}";
    return Sources.fromText(text.replace('\'', '"'), RULES).all().getFirst();
  }

  public static List<SourceRecord> read(Source source, String lines, long nowMs) {
    return json(source).read(lines.replace('\'', '"').getBytes(UTF_8), 0, nowMs, _ -> {});
  }

  public static RecordJson json(Source source) {
    var maker =
        new RecordMaker(
            source, new Vocabulary(RULES.schema(), NODES), RULES.states(), RULES.schema(), 7);
    return new RecordJson(maker);
  }
}
