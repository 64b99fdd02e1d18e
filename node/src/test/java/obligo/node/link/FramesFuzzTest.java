package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Seats;
import obligo.node.deployment.Settings;
import obligo.node.link.Frames.Frame;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever a peer sends, and however TCP cuts it up, the same frames come out or the connection is
 * refused; and no packet appears to come from a seat that the peer does not hold.
 */
class FramesFuzzTest {
  private static final int MAX_BODY_BYTES = 300;
  private static final Seats SEATS =
      new Seats(
          Placement.onThisMachine(
              "rules", List.of("a", "b", "c", "d"), Set.of(), Settings.DEFAULT));

  static Stream<byte[]> seeds() {
    return Stream.of(
            "0003616263" + "0800",
            "7f0100",
            "00ffffffff0f",
            "ffffffffffffffff7f00",
            "ffffffffffffffffff0100",
            "00ac02" + "00".repeat(MAX_BODY_BYTES),
            "00ad02",
            "80")
        .map(HexFormat.of()::parseHex);
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "30s")
  void framesFromAPeer(byte[] stream) {
    List<Frame> frames = decode(stream, Math.max(1, stream.length));

    assertThat(decode(stream, 1)).usingRecursiveComparison().isEqualTo(frames);
    for (Frame frame : frames) {
      assertThat(frame.tag()).isNotNegative();
      assertThat(frame.body().length).isLessThanOrEqualTo(MAX_BODY_BYTES);
      assertThat(decode(encode(frame), 2)).usingRecursiveComparison().isEqualTo(List.of(frame));
      route(frame);
    }
  }

  private static void route(Frame frame) {
    PacketProtocol.Receiver check =
        (from, to, _) -> {
          assertThat(SEATS.of(from.participant()).get(from.replica())).isEqualTo("d");
          assertThat(SEATS.of(to.participant()).get(to.replica())).isEqualTo("a");
        };
    try {
      new PacketProtocol.Inbound(new PacketRoutes(SEATS), "a", check).route("d", frame);
    } catch (BadInput refused) {
      assertThat(refused).hasMessageContaining("does not hold");
    }
  }

  private static byte[] encode(Frame frame) {
    ByteBuf bytes = Frames.encode(frame);
    return ByteBufUtil.getBytes(bytes);
  }

  /** The frames before the stream ends or is refused. */
  private static List<Frame> decode(byte[] stream, int pieceBytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new Frames(MAX_BODY_BYTES));
    try {
      for (int at = 0; at < stream.length; at += pieceBytes) {
        channel.writeInbound(
            Unpooled.copiedBuffer(stream, at, Math.min(pieceBytes, stream.length - at)));
      }
    } catch (DecoderException refused) {
      assertThat(refused).hasCauseInstanceOf(BadInput.class);
    }
    List<Frame> frames = new ArrayList<>();
    channel.inboundMessages().forEach(frame -> frames.add((Frame) frame));
    channel.finishAndReleaseAll();
    return frames;
  }
}
