package obligo.model;

import java.util.List;
import java.util.Optional;

/** The declared events, each at the place of its id. */
public record Schema(List<EventType> types) {
  public EventType type(int id) {
    return types.get(id);
  }

  public boolean isLaterThan(Schema other) {
    return types.size() > other.types.size();
  }

  /** Whether one of the two only adds to the other. Only a restore can make that false. */
  public boolean agreesWith(Schema other) {
    int common = Math.min(types.size(), other.types.size());
    return types.subList(0, common).equals(other.types.subList(0, common));
  }

  public Optional<EventType> type(String name) {
    return types.stream().filter(type -> type.name().equals(name)).findFirst();
  }
}
