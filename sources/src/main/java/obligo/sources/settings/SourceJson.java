package obligo.sources.settings;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.sources.topics.TopicSource;
import obligo.sources.writers.SteadyWriters;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/** Reads and checks one member of {@code sources.json}. */
record SourceJson(Json source, RuleSet rules) {
  private static final List<String> MEMBERS =
      List.of(
          "from",
          "at",
          "type",
          "fields",
          "time",
          "events",
          "unit",
          "zone",
          "id",
          "node",
          "lateness",
          "max_lateness",
          "repeats_within",
          "max_ahead",
          "states",
          "bad",
          "lost_until");
  private static final List<String> OF_HTTP =
      List.of("writers", "exact", "retry", "forget_after", "max_pause");
  private static final List<String> OF_GUESSES =
      List.of("lateness", "max_lateness", "retry", "repeats_within", "id", "max_pause");
  private static final List<String> OF_KAFKA =
      List.of("topic", "properties", "idle", "ticks", "max_outage");
  private static final int MOST_WRITERS = 1000;
  private static final long MINUTE_MS = 60_000;
  private static final long USUAL_RETRY_MS = 10_000;

  /** Kafka's Java producer fails a send after a minute, and needs some of that to connect again. */
  private static final long USUAL_MAX_OUTAGE_MS = 50_000;

  private static final long LONGEST_MS = TimeUnit.DAYS.toMillis(30);

  Source read() {
    if (!isKafka() && !source.get("from").text().equals("http")) {
      throw source.get("from").bad("must be \"http\" or \"kafka\"");
    }
    requireOnly(
        source,
        Stream.concat(MEMBERS.stream(), (isKafka() ? OF_KAFKA : OF_HTTP).stream()).toList());
    Json at = source.get("at");
    List<Integer> nodes =
        rules
            .topology()
            .members(at.text())
            .orElseThrow(
                () -> at.bad("must name a node or a group, but is " + Json.quote(at.text())));
    Optional<String> states = states();
    Source.Shape shape = shape(states.filter(type -> !type.equals("off")).orElse(null));
    return new Source(
        at.text(),
        nodes,
        shape,
        timing(shape),
        Sources.timesOf(rules),
        states.equals(Optional.of("off")),
        isExact(),
        badIsGap(),
        isKafka() ? kafka(nodes.size()) : null);
  }

  private boolean isKafka() {
    return source.get("from").text().equals("kafka");
  }

  private boolean isExact() {
    return source.find("exact").map(Json::bool).orElse(false);
  }

  private boolean badIsGap() {
    String bad = source.find("bad").map(Json::text).orElse("refuse");
    if (!bad.equals("refuse") && !bad.equals("gap")) {
      throw source.get("bad").bad("must be \"refuse\" or \"gap\"");
    }
    return bad.equals("gap");
  }

  private void checkExact(Source.Shape shape) {
    OF_GUESSES.forEach(
        name ->
            refuse(
                name,
                "means nothing for exact writers, which number their posts and state until="));
    if (shape.time() == null) {
      throw source.get("time").bad("must point to each record's time, since the writers are exact");
    } else if (require("writers", "which lists the names of its exact writers").isText()) {
      throw source.get("writers").bad("must be a list of names, since they are exact");
    }
  }

  private Source.Kafka kafka(int nodes) {
    if (nodes > 1) {
      var _ =
          require(
              "node",
              "which points to the name of each record's node, since one topic serves a group");
    }
    String idle = source.find("idle").map(Json::text).orElse("wait");
    if (!idle.equals("wait") && !idle.equals("cut")) {
      throw source.get("idle").bad("must be \"wait\" or \"cut\"");
    }
    return new Source.Kafka(
        Topic.read(source),
        idle.equals("cut"),
        duration("max_outage", USUAL_MAX_OUTAGE_MS),
        source.find("max_outage").isPresent(),
        source
            .find("ticks")
            .map(it -> it.bool() ? Source.Ticks.WRITTEN : Source.Ticks.NONE)
            .orElse(Source.Ticks.UNSTATED));
  }

  /** Were it ignored, a misspelt "id" would let every repeat in. */
  static void requireOnly(Json object, List<String> known) {
    for (var member : object.members().entrySet()) {
      if (!known.contains(member.getKey())) {
        throw member
            .getValue()
            .bad("is not known; the members here are " + String.join(", ", known));
      }
    }
  }

  private Optional<String> states() {
    if (!rules.states().isEmpty()) {
      var _ =
          require(
              "states",
              "since the rules have the state %s. Write \"off\" if every key is off when the cluster starts, or else the type of a record that restates them"
                  .formatted(rules.states().getFirst().name()));
    }
    return source.find("states").map(Json::text);
  }

  private Source.Shape shape(@Nullable String restatingType) {
    Json time =
        require(
            "time",
            "which points to each record's time, as \"/ts\" does. Or write "
                + (isKafka()
                    ? "\"record\", for Kafka's timestamp"
                    : "\"arrival\", if events happen when they are posted"));
    boolean isByArrival = time.text().equals("arrival");
    boolean isByRecord = time.text().equals("record");
    if (isKafka() ? isByArrival : isByRecord) {
      throw time.bad("may be \"arrival\" only over HTTP, and \"record\" only from Kafka");
    } else if (isByRecord) {
      refuse("unit", "means nothing when the time is \"record\"");
    } else if (isByArrival) {
      List.of("unit", "max_lateness", "max_ahead", "max_pause")
          .forEach(name -> refuse(name, "means nothing when the time is \"arrival\""));
    }
    if (isByArrival || isByRecord || source.find("unit").isPresent()) {
      refuse("zone", "means nothing unless the records have times in ISO 8601");
    }
    JsonPointer fields =
        source
            .find("fields")
            .filter(it -> !it.text().isEmpty())
            .map(SourceJson::pointer)
            .orElse(JsonPointer.empty());
    return new Source.Shape(
        optionalPointer("type").orElse(JsonPointer.compile("/type")),
        fields,
        isByArrival || isByRecord ? null : pointer(time),
        source.find("unit").map(SourceJson::unit).orElse(null),
        source.find("zone").map(SourceJson::zone).orElse(null),
        source.find("id").map(SourceJson::identity).orElse(null),
        optionalPointer("node").orElse(null),
        restatingType,
        source.find("events").map(it -> events(it, fields, restatingType)).orElse(List.of()));
  }

  private List<EventMapping> events(
      Json events, JsonPointer fields, @Nullable String restatingType) {
    refuse("type", "means nothing beside \"events\", whose entries test a record with \"when\"");
    if (source.find("id").filter(Json::isText).isPresent()) {
      throw source
          .get("id")
          .bad(
              "must be a list beside \"events\", such as [\"/uid\"], whose values no other record has");
    }
    List<String> topics = isKafka() ? List.of(Topic.read(source).name()) : List.of();
    return new EventMappingJson(rules.schema(), fields, restatingType, topics).readAll(events);
  }

  private static ZoneId zone(Json given) {
    try {
      return ZoneId.of(given.text());
    } catch (DateTimeException _) {
      // Its own words add nothing.
      throw given.bad("must be a zone such as \"Europe/Berlin\", \"UTC\" or \"+02:00\"");
    }
  }

  private static Source.Identity identity(Json id) {
    if (id.isText()) {
      return new Source.Identity(List.of(pointer(id)), /* andFields= */ true);
    } else if (id.elements().isEmpty()) {
      throw id.bad("must have a pointer, as [\"/uid\"] does");
    }
    return new Source.Identity(
        id.elements().stream().map(SourceJson::pointer).toList(), /* andFields= */ false);
  }

  private Source.Timing timing(Source.Shape shape) {
    if (isExact()) {
      checkExact(shape);
    } else if (shape.time() != null || isKafka()) {
      var _ =
          require(
              "lateness",
              "which is how long to wait for an event, such as \"5s\". ./obligo backtest says what a sample needs"
                  + (isKafka()
                      ? ""
                      : ". Writers that number their posts need none: give \"exact\": true"));
    }
    long lateness = duration("lateness", 0);
    long maxLateness = duration("max_lateness", Math.max(MINUTE_MS, 4 * lateness));
    if (maxLateness < lateness) {
      throw source.get("max_lateness").bad("must be at least the lateness");
    }
    long retry = duration("retry", USUAL_RETRY_MS);
    // With no ids, it remembers only the keys of posts, which must outlast a client's patience.
    long leastWithin = shape.id() == null ? 2 * MINUTE_MS : MINUTE_MS;
    long repeatsWithin = duration("repeats_within", Math.max(leastWithin, 2 * (lateness + retry)));
    return new Source.Timing(
        writers(),
        lateness,
        maxLateness,
        retry,
        // A topic's ids expire by its slowest partition, which a record may be ahead of.
        repeatsWithin + (isKafka() ? TopicSource.MOST_LEAD_MS : 0),
        duration("max_ahead", MINUTE_MS),
        source.find("lost_until").map(SourceJson::timeMs).orElse(0L),
        forgetAfterMs(shape, retry),
        duration("max_pause", SteadyWriters.LONGEST_PAUSE_MS));
  }

  private long forgetAfterMs(Source.Shape shape, long retryMs) {
    if (shape.time() == null || !writers().isEmpty()) {
      refuse("forget_after", "is only for \"writers\": \"any\", whose records have times");
    }
    long ms = duration("forget_after", Long.MAX_VALUE);
    long leastMs = Math.max(retryMs, SteadyWriters.LONGEST_PAUSE_MS);
    if (ms <= leastMs) {
      throw source
          .get("forget_after")
          .bad(
              "must be over %s, for which a writer may be silent between two tries"
                  .formatted(Durations.text(leastMs)));
    }
    return ms;
  }

  private List<String> writers() {
    if (isKafka() || (source.find("lateness").isEmpty() && source.find("writers").isEmpty())) {
      return List.of();
    }
    String forms =
        "a list of names, to wait for each of them; or \"any\", to go by the node's clock";
    Json writers = require("writers", "which is " + forms);
    if (writers.isText() && writers.text().equals("any")) {
      return List.of();
    } else if (writers.isText() || writers.elements().isEmpty()) {
      throw writers.bad("must be " + forms);
    } else if (writers.elements().size() > MOST_WRITERS) {
      throw writers.bad("may have at most " + MOST_WRITERS + " names");
    }
    Set<String> names = new LinkedHashSet<>();
    for (Json name : writers.elements()) {
      if (!Source.WRITER.matcher(name.text()).matches()) {
        throw name.bad("must consist of letters, digits, '_', '.' and '-'");
      } else if (!names.add(name.text())) {
        throw name.bad("is given twice");
      }
    }
    return List.copyOf(names);
  }

  private Json require(String name, String explanation) {
    return source
        .find(name)
        .orElseThrow(() -> source.bad("lacks \"" + name + "\", " + explanation));
  }

  private void refuse(String name, String problem) {
    if (source.find(name).isPresent()) {
      throw source.get(name).bad(problem);
    }
  }

  private long duration(String name, long usualMs) {
    if (source.find(name).isEmpty()) {
      return usualMs;
    }
    Json given = source.get(name);
    OptionalLong ms = given.isText() ? Durations.parseMs(given.text()) : OptionalLong.empty();
    if (ms.isEmpty() || ms.getAsLong() > LONGEST_MS) {
      throw given.bad("must be a whole number of ms, s, m, h or d, such as \"5s\", up to \"30d\"");
    }
    return ms.getAsLong();
  }

  private Optional<JsonPointer> optionalPointer(String name) {
    return source.find(name).map(SourceJson::pointer);
  }

  private static JsonPointer pointer(Json given) {
    return pointer(given.text(), given);
  }

  static JsonPointer pointer(String text, Json where) {
    if (!text.startsWith("/")) {
      throw where.bad(
          "must be a JSON pointer, such as " + Json.quote("/" + text.replace('.', '/')));
    }
    return JsonPointer.compile(text);
  }

  private static TimeUnit unit(Json given) {
    return switch (given.text()) {
      case "s" -> TimeUnit.SECONDS;
      case "ms" -> TimeUnit.MILLISECONDS;
      case "us" -> TimeUnit.MICROSECONDS;
      case "ns" -> TimeUnit.NANOSECONDS;
      default -> throw given.bad("must be \"s\", \"ms\", \"us\" or \"ns\"");
    };
  }

  private static long timeMs(Json given) {
    String text = given.text();
    try {
      return Timestamps.toMs(new Timestamps(null).parseNs(text));
    } catch (BadInput e) {
      throw given.bad(String.valueOf(e.getMessage()));
    }
  }
}
