package obligo.control;

import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * What a cluster is made of.
 *
 * @param nodes their names, by number
 * @param seats for each node and then each partition, the processes that hold its replicas
 * @param controlSeats the processes that hold the control log
 */
public record Roster(List<String> nodes, List<List<String>> seats, List<String> controlSeats) {
  public int partitions() {
    return seats.size() - nodes.size();
  }

  static Roster read(ByteReader in) {
    return new Roster(readNames(in), Lists.read(in, Roster::readNames), readNames(in));
  }

  void write(ByteWriter out) {
    writeNames(nodes, out);
    Lists.write(seats, out, Roster::writeNames);
    writeNames(controlSeats, out);
  }

  private static List<String> readNames(ByteReader in) {
    return Lists.read(in, ByteReader::readText);
  }

  private static void writeNames(List<String> names, ByteWriter out) {
    Lists.write(names, out, (name, to) -> to.writeText(name));
  }
}
