package obligo.sources.records;

import java.text.Normalizer;
import java.util.List;
import obligo.formats.EventBuilder;
import obligo.model.Field;
import obligo.sources.settings.EventMapping;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * What pointers find in one record, or in an element of one of its lists, whatever form it came in.
 * Complaints are {@link obligo.model.BadInput}.
 */
public interface RecordValues {
  /** Null if there is none, or it is null. */
  @Nullable Object at(JsonPointer pointer);

  /** The same, in the form in which that condition is to judge it. */
  default @Nullable Object forCondition(EventMapping.Condition condition) {
    return at(condition.place().pointer());
  }

  /** The same, in the form in which {@link EventBuilder#set} takes it for that field. */
  @Nullable Object forField(JsonPointer pointer, Field field);

  /** Empty if the list is missing or null. */
  List<RecordValues> elements(JsonPointer pointer);

  /**
   * Without the spaces at either end, and in one form where Unicode has several that look alike.
   */
  static String plain(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC).strip();
  }

  /** That of a string or a number. Otherwise null. */
  static @Nullable String textOf(@Nullable Object value) {
    return switch (value) {
      case String text -> text;
      case Number number -> number.toString();
      case EventBuilder.Digits digits -> digits.text();
      case null, default -> null;
    };
  }
}
