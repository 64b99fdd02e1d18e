package obligo.model;

import java.util.List;
import java.util.Optional;

/** The declared events, each at the place of its id. */
public record Schema(List<EventType> types) {
  public EventType type(int id) {
    return types.get(id);
  }

  public Optional<EventType> type(String name) {
    return types.stream().filter(type -> type.name().equals(name)).findFirst();
  }
}
