package obligo.node.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Optional;
import obligo.engine.explain.Lookup;
import obligo.engine.explain.Term;
import obligo.model.BadInput;
import obligo.sources.batches.RecordCounts;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reports as JSON, with their components' names in snake case. */
public final class ReportJson {
  /** Unescaped, half of a surrogate pair would travel as "?", and so become another key. */
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addMixIn(RecordCounts.class, WithoutNulls.class)
          .build();

  private static final JsonMapper STRICT =
      JSON.rebuild()
          .addMixIn(Lookup.class, OptionalParts.class)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  /** A lookup of the basic forms may leave these out. */
  private interface OptionalParts {
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
    List<Term> conditions();

    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
    List<List<String>> eachEvent();
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private interface WithoutNulls {}

  private ReportJson() {}

  public static String write(Record report) {
    return JSON.writeValueAsString(report);
  }

  public static <R extends Record> R read(String text, Class<R> type) {
    return JSON.readValue(text, type);
  }

  /** Reads what a client sent, in which nothing may be null or left out. */
  public static <R extends Record> R readWhole(String text, Class<R> type) {
    return Optional.ofNullable(STRICT.readValue(text, type))
        .orElseThrow(() -> new BadInput("an object is expected"));
  }
}
