package obligo.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The declared events, each at the place of its id. */
public record Schema(List<EventType> types) {
  public EventType type(int id) {
    return types.get(id);
  }

  public boolean isLaterThan(Schema other) {
    return types.size() > other.types.size() || addedFields() > other.addedFields();
  }

  public int addedFields() {
    int count = 0;
    for (EventType type : types) {
      count += type.fields().size() - type.firstFields();
    }
    return count;
  }

  /** Whether one of the two only adds to the other. Only a restore can make that false. */
  public boolean agreesWith(Schema other) {
    int common = Math.min(types.size(), other.types.size());
    return IntStream.range(0, common)
        .allMatch(id -> type(id).hasAllOf(other.type(id)) || other.type(id).hasAllOf(type(id)));
  }

  public Optional<EventType> type(String name) {
    return types.stream().filter(type -> type.name().equals(name)).findFirst();
  }
}
