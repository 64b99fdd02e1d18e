package obligo.node.baseline;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import obligo.formats.BatchJson;
import obligo.formats.Vocabulary;
import obligo.language.FolderListing;
import obligo.language.RuleSet;
import obligo.language.TraceFolder;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Weighs a folder's trace as a {@link Collector} would get it. The payload has no declarations, so
 * each member gets the number and the most compact type that a schema written for it would have.
 */
public final class TraceBaseline {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern SIXTEEN_BYTES =
      Pattern.compile("\\p{XDigit}{32}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** A running process weighs this much of a request's payload, and takes it for typical. */
  private static final long SAMPLE_CHARS = 1 << 20;

  /** What a value counts for besides its text. */
  private static final int CHARS_OF_A_VALUE = 16;

  private final RuleSet rules;
  private final Collector collector;

  /** For each event type or nested object, its members' numbers. */
  private final Map<String, Map<String, Integer>> numbers = new HashMap<>();

  /** How much more payload is weighed. The events after that are left out. */
  private long charsLeft;

  private TraceBaseline(RuleSet rules, long payloadChars) {
    charsLeft = payloadChars;
    this.rules = rules;
    collector = new Collector(rules);
  }

  /** The trace must be one that the nodes accept. A batch that is sent again counts once. */
  public static Baseline of(WorkloadFolder folder) {
    return sum(byEpoch(folder));
  }

  public static Baseline sum(List<Map<Long, Baseline>> byEpoch) {
    return byEpoch.stream()
        .flatMap(epochs -> epochs.values().stream())
        .reduce(Baseline.ZERO, Baseline::plus);
  }

  /** The same for each node, and each epoch in which it has events. */
  public static List<Map<Long, Baseline>> byEpoch(WorkloadFolder folder) {
    return folder.topology().nodes().parallelStream().map(node -> byEpoch(folder, node)).toList();
  }

  /** Empty if the node has no file. */
  public static Map<Long, Baseline> byEpoch(WorkloadFolder folder, String node) {
    return byEpoch(folder, node, Long.MAX_VALUE);
  }

  /** The same, reading no further than the beginning of {@code endEpoch}. */
  public static Map<Long, Baseline> byEpoch(WorkloadFolder folder, String node, long endEpoch) {
    Path file = TraceFolder.files(folder).get(node);
    return file != null
        ? new TraceBaseline(folder.ruleSet(), Long.MAX_VALUE).weigh(file, endEpoch)
        : Map.of();
  }

  /** The first batch with events in a request that was accepted, as a message of its own. */
  static Baseline ofFirstEvents(RuleSet rules, byte[] request) {
    var scales = new TraceBaseline(rules, SAMPLE_CHARS);
    try (var batches = scales.format().open(new ByteArrayInputStream(request));
        var raw = JSON.createParser(ObjectReadContext.empty(), request)) {
      for (var next = batches.next(); next.isPresent(); next = batches.next()) {
        Batch batch = next.get().batch();
        scales.addEvents(batch, 0, raw);
        if (!batch.events().isEmpty()) {
          return scales.collector.send(next.get().node(), batch.epoch());
        }
      }
      return Baseline.ZERO;
    }
  }

  private BatchJson format() {
    return new BatchJson(new Vocabulary(rules.schema(), rules.topology(), true));
  }

  /** Reads the file twice in step: once for the declared fields, and once for the rest. */
  private Map<Long, Baseline> weigh(Path file, long endEpoch) {
    try (var batches = format().open(FolderListing.open(file));
        var raw = JSON.createParser(ObjectReadContext.empty(), FolderListing.open(file))) {
      Map<Long, Baseline> epochs = new HashMap<>();
      Position saved = Position.START;
      int node = 0;
      for (var next = batches.next();
          next.isPresent() && saved.epoch() < endEpoch;
          next = batches.next()) {
        Batch batch = next.get().batch();
        node = next.get().node();
        // A trace begins at its deployment's first epoch.
        saved = saved.equals(Position.START) ? batch.start() : saved;
        int repeated = batch.epoch() < saved.epoch() ? Integer.MAX_VALUE : saved.offset();
        addEvents(batch, repeated, raw);
        if (batch.next().epoch() > saved.epoch()) {
          epochs.put(saved.epoch(), collector.send(node, saved.epoch()));
          saved = batch.next();
        } else if (batch.next().offset() > repeated) {
          saved = batch.next();
        }
      }
      epochs.put(saved.epoch(), collector.send(node, saved.epoch()));
      return epochs;
    }
  }

  private void addEvents(Batch batch, int firstNewIndex, JsonParser raw) {
    raw.nextToken();
    for (String name = raw.nextName(); name != null; name = raw.nextName()) {
      if (raw.nextToken() == JsonToken.START_ARRAY) {
        for (int place = 0; raw.nextToken() != JsonToken.END_ARRAY; place++) {
          Event event = batch.events().get(place);
          if (batch.offset() + place < firstNewIndex || charsLeft <= 0) {
            raw.skipChildren();
          } else {
            collector.add(event, (message, first) -> writePayload(event, raw, message, first));
          }
        }
      }
    }
  }

  private void writePayload(Event event, JsonParser raw, Protobuf message, int firstField) {
    for (String name = raw.nextName(); name != null; name = raw.nextName()) {
      raw.nextToken();
      if (!isDeclared(event, name) && admits(raw)) {
        writeValue(raw, message, firstField + number("#" + event.type(), name), 0);
      }
    }
  }

  private boolean isDeclared(Event event, String name) {
    return event.type() >= 0
        && (name.equals("type") || rules.schema().type(event.type()).field(name).isPresent());
  }

  /** Whether the value that has just begun is weighed. If not, the parser passes over it. */
  private boolean admits(JsonParser raw) {
    charsLeft -= CHARS_OF_A_VALUE;
    if (charsLeft <= 0) {
      raw.skipChildren();
    }
    return charsLeft > 0;
  }

  private String readText(JsonParser raw) {
    String whole = raw.getString();
    String text = whole.substring(0, (int) Math.min(whole.length(), charsLeft));
    charsLeft -= text.length();
    return text;
  }

  private void writeValue(JsonParser raw, Protobuf message, int field, int depth) {
    switch (raw.currentToken()) {
      case VALUE_STRING -> writeText(readText(raw), message, field);
      case VALUE_TRUE -> message.integer(field, 1);
      case VALUE_NUMBER_INT -> message.integer(field, raw.getNumberValue().longValue());
      case VALUE_NUMBER_FLOAT -> message.fraction(field, raw.getDoubleValue());
      case START_OBJECT -> message.message(field, readObject(raw, field, depth));
      case START_ARRAY -> {
        while (raw.nextToken() != JsonToken.END_ARRAY) {
          if (admits(raw)) {
            writeValue(raw, message, field, depth);
          }
        }
      }
      default -> {} // False and null take no room.
    }
  }

  private Protobuf readObject(JsonParser raw, int field, int depth) {
    Protobuf object = new Protobuf();
    for (String name = raw.nextName(); name != null; name = raw.nextName()) {
      raw.nextToken();
      if (admits(raw)) {
        writeValue(raw, object, 1 + number(depth + "/" + field, name), depth + 1);
      }
    }
    return object;
  }

  private static void writeText(String text, Protobuf message, int field) {
    if (SIXTEEN_BYTES.matcher(text).matches()) {
      String digits = text.replace("-", "");
      message.sixteenBytes(
          field,
          HexFormat.fromHexDigitsToLong(digits, 0, 16),
          HexFormat.fromHexDigitsToLong(digits, 16, 32));
    } else {
      message.text(field, text);
    }
  }

  private int number(String scope, String name) {
    Map<String, Integer> known = numbers.computeIfAbsent(scope, _ -> new HashMap<>());
    known.putIfAbsent(name, known.size());
    return known.getOrDefault(name, 0);
  }
}
