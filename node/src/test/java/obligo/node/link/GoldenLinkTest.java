package obligo.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import org.junit.jupiter.api.Test;

class GoldenLinkTest {
  private static final byte[] DIGEST = {1, 2, 3, 4, 5, 6, 7, 8};

  @Test
  void framesAndDatagramsAreWrittenAsTheyWere() {
    var said = new ByteWriter();
    // The rest of a greeting is the versions of other formats.
    said.writeBytes(Arrays.copyOf(Greeting.of(DIGEST).body(), 1 + DIGEST.length));
    said.writeBytes(ByteBufUtil.getBytes(Frames.encode(new Frames.Frame(300, DIGEST))));
    for (Datagram.Kind kind : Datagram.Kind.values()) {
      said.writeText(kind.name());
      said.writeBytes(
          ByteBufUtil.getBytes(Unpooled.wrappedBuffer(new Datagram(kind, 70, 5, DIGEST).encode())));
    }
    said.writeText(Arrays.toString(ControlFrame.values()));

    Golden.of(Format.LINK.id()).pin("frames", said.toByteArray());
  }

  @Test
  void aPeerWithAnotherVersionOfAnyFormatThatItSharesIsRefused() {
    Frames.Frame ours = Greeting.of(DIGEST);
    Greeting.check("b", ours, DIGEST);

    for (Format format : List.of(Format.MONITOR_FRAMES, Format.REPLICATION, Format.JOURNAL)) {
      byte[] body =
          new String(ours.body(), UTF_8).replace(format.id(), format.id() + "0").getBytes(UTF_8);
      assertThatThrownBy(() -> Greeting.check("b", new Frames.Frame(ours.tag(), body), DIGEST))
          .hasMessageContainingAll("what b sends", format.id() + "0");
    }
    assertThatThrownBy(() -> Greeting.check("b", new Frames.Frame(2, DIGEST), DIGEST))
        .hasMessageContaining("version 2 of the link format");
  }
}
