package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.Samples.Given;
import obligo.model.BadInput;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever the bytes, a reader throws {@link BadInput}, or returns something that survives being
 * written and read again. The ordinary build runs the seeds and past findings; docs/testing.md says
 * how to search for more.
 */
class ReadersFuzzTest {
  private static final BatchJson JSON = new BatchJson(Samples.LENIENT);
  private static final BatchBytes BYTES = new BatchBytes(Samples.LENIENT);
  private static final BatchRequest REQUEST = new BatchRequest(Samples.LENIENT);

  @MethodSource("jsonSeeds")
  @FuzzTest(maxDuration = "1m")
  void jsonBatches(byte[] body) {
    readAndRewrite(body, JSON::read);
  }

  @MethodSource("binarySeeds")
  @FuzzTest(maxDuration = "1m")
  void binaryBatches(byte[] body) {
    readAndRewrite(body, REQUEST::read);
  }

  @MethodSource("frameSeeds")
  @FuzzTest(maxDuration = "1m")
  void verdictFrames(byte[] stream) {
    VerdictBlock block;
    List<Given> given;
    try {
      if (!(VerdictFrame.read(new ByteArrayInputStream(stream))
          instanceof VerdictFrame.Verdicts frame)) {
        return;
      }
      block = frame.block();
      given = Samples.verdictsOf(block);
    } catch (BadInput | IOException refused) {
      return;
    }
    VerdictBlock rewritten = block.select(0, (_, _, _, _) -> true);
    assertThat(Samples.verdictsOf(rewritten)).isEqualTo(given);
    assertThat(rewritten.span()).isEqualTo(block.span());
  }

  private static void readAndRewrite(byte[] body, Function<byte[], List<NodeBatch>> reader) {
    List<NodeBatch> batches;
    try {
      batches = reader.apply(body);
    } catch (BadInput refused) {
      return;
    }
    for (NodeBatch read : batches) {
      assertThat(JSON.read(asJson(read))).containsExactly(read);
      assertThat(REQUEST.read(asBinary(read))).containsExactly(read);
    }
  }

  static Stream<byte[]> jsonSeeds() {
    return seeds(random -> asJson(new NodeBatch(1, Samples.batch(random))));
  }

  static Stream<byte[]> binarySeeds() {
    return seeds(random -> asBinary(new NodeBatch(1, Samples.batch(random))));
  }

  static Stream<byte[]> frameSeeds() {
    return Stream.concat(
        Stream.of(
            new VerdictFrame.Start(2, Samples.VOCABULARY).encode(),
            new VerdictFrame.Version(1, 0, List.of("a", "b"), Samples.VOCABULARY.schema())
                .encode()),
        seeds(
            random -> {
              var block = Samples.blockOf(Samples.verdicts(random), new VerdictBlock.Builder());
              return new VerdictFrame.Verdicts(1, 7, 77, block).encode();
            }));
  }

  private static Stream<byte[]> seeds(Function<Random, byte[]> make) {
    return IntStream.range(0, 20).mapToObj(Random::new).map(make);
  }

  private static byte[] asJson(NodeBatch named) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    JSON.write(named.node(), named.batch(), line);
    return line.toByteArray();
  }

  private static byte[] asBinary(NodeBatch named) {
    return REQUEST.write(named.node(), List.of(BYTES.encode(named.batch())));
  }
}
