package obligo.storage;

import java.util.List;

/**
 * The replicas of one participant.
 *
 * @param seats the process in each seat: three different ones, or a single one
 */
public record Group(int participant, List<String> seats) {
  public Group {
    seats = List.copyOf(seats);
    if ((seats.size() != 1 && seats.size() != 3)
        || seats.stream().distinct().count() != seats.size()) {
      throw new IllegalArgumentException("a group needs one or three processes, not " + seats);
    }
  }
}
