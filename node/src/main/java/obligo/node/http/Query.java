package obligo.node.http;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.formats.Json;
import obligo.formats.TimeRange;

/** A request's parameters, checked as they are read. An empty one counts as left out. */
final class Query {
  private final Map<String, String> parameters;

  Query(Request request, String... known) {
    parameters = request.parameters();
    for (String name : parameters.keySet()) {
      if (!List.of(known).contains(name)) {
        throw Problem.badRequest(
            "no parameter " + Json.quote(name) + "; there are " + List.of(known));
      }
    }
  }

  Optional<String> text(String name) {
    return Optional.ofNullable(parameters.get(name)).filter(value -> !value.isEmpty());
  }

  Optional<Long> number(String name, long least, long most) {
    return text(name)
        .map(
            text -> {
              long number = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
              if (number < least || number > most) {
                throw Problem.badRequest(name + " must be a number from " + least + " to " + most);
              }
              return number;
            });
  }

  /** Those between the parameters {@code since} and {@code until}. */
  TimeRange times() {
    return new TimeRange(time("since"), time("until"));
  }

  private Optional<Instant> time(String name) {
    return text(name).map(text -> TimeRange.parse(name, text));
  }

  static Problem missing(String name) {
    return Problem.badRequest("the parameter " + name + " is missing");
  }
}
