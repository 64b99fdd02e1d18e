package obligo.sources.settings;

import java.util.Arrays;
import java.util.List;
import obligo.formats.Json;
import obligo.formats.VerdictJson;
import obligo.formats.VerdictQuery;
import obligo.model.Verdict;

/** A topic that is to get the verdicts that a query selects. */
public record Sink(Topic topic, VerdictQuery query) {
  static Sink read(Json member) {
    SourceJson.requireOnly(member, List.of("to", "topic", "properties", "only", "rules"));
    if (!member.get("to").text().equals("kafka")) {
      throw member.get("to").bad("must be \"kafka\", the only kind of sink that there is");
    }
    VerdictQuery query = VerdictQuery.ALL;
    if (member.find("only").isPresent()) {
      query =
          query.withOnly(some(member, "only").stream().map(Sink::verdict).toArray(Verdict[]::new));
    }
    if (member.find("rules").isPresent()) {
      query =
          query.withRules(some(member, "rules").stream().map(Json::text).toArray(String[]::new));
    }
    return new Sink(Topic.read(member), query);
  }

  public boolean writesMet() {
    return query.only().isEmpty() || query.only().contains(Verdict.MET);
  }

  private static List<Json> some(Json member, String name) {
    List<Json> elements = member.get(name).elements();
    if (elements.isEmpty()) {
      throw member.get(name).bad("must not be empty; leave it out for all");
    }
    return elements;
  }

  private static Verdict verdict(Json word) {
    return Arrays.stream(Verdict.values())
        .filter(it -> VerdictJson.word(it).equals(word.text()))
        .findAny()
        .orElseThrow(() -> word.bad("must be \"met\", \"broken\" or \"undecided\""));
  }
}
