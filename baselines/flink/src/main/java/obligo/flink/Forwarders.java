package obligo.flink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/** The source: one TCP connection to each node's forwarder, dealt out among the readers in turn. */
record Forwarders(int port, int nodes) implements Source<Step, Position, List<Position>> {
  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SourceReader<Step, Position> createReader(SourceReaderContext context) {
    return new Reader(port);
  }

  @Override
  public SplitEnumerator<Position, List<Position>> createEnumerator(
      SplitEnumeratorContext<Position> context) {
    return restoreEnumerator(
        context, IntStream.range(0, nodes).mapToObj(node -> new Position(node, 0)).toList());
  }

  @Override
  public SplitEnumerator<Position, List<Position>> restoreEnumerator(
      SplitEnumeratorContext<Position> context, List<Position> undealt) {
    return new Dealer(context, new ArrayList<>(undealt));
  }

  @Override
  public SimpleVersionedSerializer<Position> getSplitSerializer() {
    return new Position.Serializer();
  }

  @Override
  public SimpleVersionedSerializer<List<Position>> getEnumeratorCheckpointSerializer() {
    return new UndealtSerializer();
  }

  private record Dealer(SplitEnumeratorContext<Position> context, List<Position> undealt)
      implements SplitEnumerator<Position, List<Position>> {
    /** All of a reader's nodes come at once, so that its watermark overlooks none. */
    @Override
    public void addReader(int reader) {
      List<Position> hand =
          undealt.stream()
              .filter(it -> it.node() % context.currentParallelism() == reader)
              .toList();
      undealt.removeAll(hand);
      context.assignSplits(new SplitsAssignment<>(Map.of(reader, hand)));
    }

    @Override
    public void addSplitsBack(List<Position> positions, int reader) {
      undealt.addAll(positions);
    }

    @Override
    public List<Position> snapshotState(long checkpoint) {
      return List.copyOf(undealt);
    }

    @Override
    public void start() {}

    @Override
    public void handleSplitRequest(int reader, String host) {}

    @Override
    public void close() {}
  }

  private static final class UndealtSerializer
      implements SimpleVersionedSerializer<List<Position>> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(List<Position> undealt) throws IOException {
      var out = new DataOutputSerializer(64);
      SimpleVersionedSerialization.writeVersionAndSerializeList(
          new Position.Serializer(), undealt, out);
      return out.getCopyOfBuffer();
    }

    @Override
    public List<Position> deserialize(int version, byte[] bytes) throws IOException {
      return SimpleVersionedSerialization.readVersionAndDeserializeList(
          new Position.Serializer(), new DataInputDeserializer(bytes));
    }
  }
}
