package obligo.formats;

import java.io.CharConversionException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * A value in a small JSON document. It knows its path, so asking it for what it is not throws a
 * {@link BadInput} that says where.
 */
public final class Json {
  private static final int MAX_DEPTH = 256;
  private static final int MAX_QUOTED_CHARS = 80;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          // Escapes carry a lone surrogate, which UTF-8 cannot.
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .disable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .rootValueSeparator((String) null)
          .build();

  private final String path;
  private final @Nullable Object value;

  private Json(String path, @Nullable Object value) {
    this.path = path;
    this.value = value;
  }

  /** Reads a document that is exactly one value. */
  public static Json parse(String text) {
    return parse(text, unused -> {});
  }

  /** The same, telling {@code memory} of the heap that it takes. See {@link DecodedSize}. */
  public static Json parse(String text, LongConsumer memory) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      if (parser.nextToken() == null) {
        throw new BadInput("expected JSON, but found nothing");
      }
      Json document = read(parser, "", memory);
      if (parser.nextToken() != null) {
        throw new BadInput("more follows the end of the JSON");
      }
      return document;
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new BadInput(line + describe(e), e);
    }
  }

  /** The text of whatever {@code content} writes. */
  public static String write(Consumer<JsonGenerator> content) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      content.accept(generator);
    }
    return text.toString();
  }

  /** A stranger's text, fit to go in a complaint: quoted, escaped and short. */
  public static String quote(String text) {
    return write(out -> out.writeString(Excerpts.of(text, MAX_QUOTED_CHARS)));
  }

  /** Jackson's complaint, without its advice to programmers. */
  public static String describe(JacksonException e) {
    String message = String.valueOf(e.getOriginalMessage());
    return (e instanceof JacksonIOException && !(e.getCause() instanceof CharConversionException)
            ? "cannot be read: "
            : "not JSON: ")
        + message.replaceAll(
            "(?s), from `[^`]*`|(: enable `| \\(start marker| \\(for \\w+ starting).*", "");
  }

  private static Json read(JsonParser parser, String path, LongConsumer memory) {
    memory.accept(DecodedSize.JSON_VALUE + DecodedSize.of(path));
    return new Json(
        path,
        switch (parser.currentToken()) {
          case START_OBJECT -> readMembers(parser, path, memory);
          case START_ARRAY -> readElements(parser, path, memory);
          case VALUE_STRING -> {
            memory.accept(DecodedSize.of(parser.getString()));
            yield parser.getString();
          }
          case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> parser.getNumberValue();
          case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
          default -> null;
        });
  }

  private record Members(Map<String, Json> byName) {}

  private record Elements(List<Json> inOrder) {}

  private static Members readMembers(JsonParser parser, String path, LongConsumer memory) {
    Map<String, Json> members = new LinkedHashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      Json member = read(parser, path.isEmpty() ? name : path + "." + name, memory);
      if (members.put(name, member) != null) {
        throw member.bad("is given twice");
      }
    }
    return new Members(members);
  }

  private static Elements readElements(JsonParser parser, String path, LongConsumer memory) {
    List<Json> elements = new ArrayList<>();
    while (!parser.nextToken().isStructEnd()) {
      elements.add(read(parser, path + "[" + elements.size() + "]", memory));
    }
    return new Elements(elements);
  }

  /** As maps, lists and scalars, which are equal if two documents say the same. */
  public Object plain() {
    if (value instanceof Elements list) {
      return list.inOrder.stream().map(Json::plain).toList();
    } else if (value instanceof Members object) {
      return object.byName.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, it -> it.getValue().plain()));
    }
    return Optional.ofNullable(value);
  }

  /** An object's members, in the order written. */
  public Map<String, Json> members() {
    if (value instanceof Members object) {
      return object.byName;
    }
    throw bad("must be an object");
  }

  /** The member of that name, unless it is absent or null. */
  public Optional<Json> find(String name) {
    return Optional.ofNullable(members().get(name)).filter(member -> member.value != null);
  }

  public Json get(String name) {
    return find(name).orElseThrow(() -> bad("lacks \"" + name + "\""));
  }

  public List<Json> elements() {
    if (value instanceof Elements list) {
      return list.inOrder;
    }
    throw bad("must be a list");
  }

  public boolean isList() {
    return value instanceof Elements;
  }

  /** A {@code String}, a {@code Number} or a {@code Boolean}. Empty if it is null. */
  public Optional<Object> scalar() {
    if (value instanceof Members || isList()) {
      throw bad("must be a string, a number, true, false or null");
    }
    return Optional.ofNullable(value);
  }

  public boolean isText() {
    return value instanceof String;
  }

  public String text() {
    if (value instanceof String text) {
      return text;
    }
    throw bad("must be a string");
  }

  public long integer() {
    if (value instanceof Integer || value instanceof Long) {
      return ((Number) value).longValue();
    }
    throw bad("must be a whole number of 64 bits");
  }

  public double number() {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    throw bad("must be a number");
  }

  public boolean bool() {
    if (value instanceof Boolean bool) {
      return bool;
    }
    throw bad("must be true or false");
  }

  /** A complaint about this value, for the caller to throw. */
  public BadInput bad(String problem) {
    return new BadInput(
        (path.isEmpty() ? "the document" : path.replace("\n", "\\n")) + " " + problem);
  }
}
