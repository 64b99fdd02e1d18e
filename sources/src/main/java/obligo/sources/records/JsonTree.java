package obligo.sources.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import obligo.formats.EventBuilder;
import obligo.formats.EventJson;
import obligo.model.BadInput;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.sources.settings.EventMapping;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;

/** A JSON value, with only those of its parts that some pointers lead to. */
record JsonTree(Object root) implements RecordValues {
  private static final Object NULL = new Object();
  private static final Pattern JSON = Pattern.compile("\\s*\\[?\\s*\\{\\s*\"");

  /**
   * Stands for the values of a member that is given twice, which is a flaw only if it is needed.
   */
  private record Twice(String path) {}

  /** Which parts of a value to keep. It is not changed once all pointers have been added. */
  static final class Wanted {
    private final Map<String, Wanted> members = new HashMap<>();

    /** The same parts are kept of every element that is kept. */
    private @Nullable Wanted ofElements;

    private int lastIndex = -1;
    private boolean wantsEach;

    /** {@code each} is null, or the list in whose elements the pointer starts. */
    void add(@Nullable JsonPointer each, JsonPointer pointer) {
      Wanted start = this;
      if (each != null) {
        Wanted list = at(each);
        list.wantsEach = true;
        start = list.ofElements();
      }
      var _ = start.at(pointer);
    }

    private Wanted at(JsonPointer pointer) {
      if (pointer.matches()) {
        return this;
      }
      int index = pointer.getMatchingIndex();
      lastIndex = Math.max(lastIndex, index);
      return members
          .computeIfAbsent(
              pointer.getMatchingProperty(), _ -> index < 0 ? new Wanted() : ofElements())
          .at(pointer.tail());
    }

    private Wanted ofElements() {
      if (ofElements == null) {
        ofElements = new Wanted();
      }
      return ofElements;
    }

    /** Reads the value that the parser has just begun. */
    JsonTree read(JsonParser in) {
      return new JsonTree(value(in));
    }

    private Object value(JsonParser in) {
      return switch (in.currentToken()) {
        case START_OBJECT -> object(in);
        case START_ARRAY -> list(in);
        case VALUE_NULL -> NULL;
        default -> EventJson.readValue(in);
      };
    }

    private Map<String, Object> object(JsonParser in) {
      Map<String, Object> kept = HashMap.newHashMap(members.size());
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        Wanted member = members.get(name);
        if (member == null) {
          in.skipChildren();
        } else if (kept.put(name, member.value(in)) != null) {
          kept.put(name, new Twice(JsonRecords.pathOf(in)));
        }
      }
      return kept;
    }

    /** One element too many is kept, to be refused only if an entry that fits asks for them. */
    private List<Object> list(JsonParser in) {
      int most = Math.max(lastIndex, wantsEach ? RecordMapper.MOST_EVENTS : -1) + 1;
      List<Object> kept = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (ofElements != null && kept.size() < most) {
          kept.add(ofElements.value(in));
        } else {
          in.skipChildren();
        }
      }
      return kept;
    }
  }

  @Override
  public @Nullable Object at(JsonPointer pointer) {
    return find(pointer, _ -> false);
  }

  /** Other records may have any value on the way, but one that holds JSON may well fit. */
  @Override
  public @Nullable Object forCondition(EventMapping.Condition condition) {
    return find(condition.place().pointer(), JsonTree::holdsJson);
  }

  private static boolean holdsJson(Object value) {
    return value instanceof String text && JSON.matcher(text).lookingAt();
  }

  @Override
  public @Nullable Object forField(JsonPointer pointer, Field field) {
    Object value = find(pointer, _ -> true);
    return value instanceof String text && field.type() == FieldType.INT
        ? EventBuilder.Digits.ifPlain(text)
        : value;
  }

  @Override
  public List<RecordValues> elements(JsonPointer pointer) {
    return switch (find(pointer, _ -> true)) {
      case null -> List.of();
      case List<?> list when list.size() <= RecordMapper.MOST_EVENTS ->
          list.stream().<RecordValues>map(JsonTree::new).toList();
      default ->
          throw new BadInput(
              "\"each\" points to %s, which must be a list of at most %d elements"
                  .formatted(pointer, RecordMapper.MOST_EVENTS));
    };
  }

  /** What lies inside a string, as JSON may, must not pass for absent where it is needed. */
  @SuppressWarnings("ReferenceEquality") // There is only one.
  private @Nullable Object find(JsonPointer pointer, Predicate<Object> mayHideIt) {
    Object value = root;
    for (JsonPointer rest = pointer;
        !rest.matches() && value != null && value != NULL;
        rest = rest.tail()) {
      int index = rest.getMatchingIndex();
      if (value instanceof Map<?, ?> object) {
        value = object.get(rest.getMatchingProperty());
      } else if (value instanceof List<?> list && index >= 0) {
        value = index < list.size() ? list.get(index) : null;
      } else if (mayHideIt.test(value)) {
        throw new BadInput("%s leads through a value that is no object".formatted(pointer));
      } else {
        value = null;
      }
      if (value instanceof Twice(String path)) {
        throw JsonRecords.givenTwice(path);
      }
    }
    return value == NULL ? null : value;
  }
}
