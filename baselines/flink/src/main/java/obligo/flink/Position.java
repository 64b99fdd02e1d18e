package obligo.flink;

import java.nio.ByteBuffer;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** A split of the source: a node, and the next epoch to read from it. */
record Position(int node, int epoch) implements SourceSplit {
  @Override
  public String splitId() {
    return Integer.toString(node);
  }

  byte[] bytes() {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(node).putInt(epoch).array();
  }

  static final class Serializer implements SimpleVersionedSerializer<Position> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(Position position) {
      return position.bytes();
    }

    @Override
    public Position deserialize(int version, byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return new Position(in.getInt(), in.getInt());
    }
  }
}
