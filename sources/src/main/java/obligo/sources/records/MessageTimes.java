package obligo.sources.records;

import obligo.formats.JsonLines;
import obligo.model.BadInput;
import obligo.sources.settings.Source;
import obligo.sources.settings.Timestamps;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.filter.FilteringParserDelegate;
import tools.jackson.core.filter.JsonPointerBasedFilter;
import tools.jackson.core.filter.TokenFilter.Inclusion;

/** Reads only the time in a message, for a reader that looks for where to begin in a topic. */
public final class MessageTimes {
  private final JsonPointer pointer;
  private final Timestamps timestamps;

  public MessageTimes(JsonPointer pointer, Source.Shape shape) {
    this.pointer = pointer;
    timestamps = new Timestamps(shape.unit(), shape.zone());
  }

  /** Whether it holds a time that can be read, and that is not before the given one. */
  public boolean isAtOrAfter(byte @Nullable [] value, long timeMs) {
    if (value == null) {
      return false;
    }
    var filter = new JsonPointerBasedFilter(pointer);
    try (JsonParser parser =
        new FilteringParserDelegate(
            JsonLines.parser(Gzip.plainValue(value)), filter, Inclusion.ONLY_INCLUDE_ALL, false)) {
      JsonToken token = parser.nextToken();
      return token != null
          && token.isScalarValue()
          && Timestamps.toMs(timestamps.parseNs(parser.getString())) >= timeMs;
    } catch (JacksonException | BadInput _) {
      // A topic's past may hold anything. Such a message is dated by its timestamp alone.
      return false;
    }
  }
}
