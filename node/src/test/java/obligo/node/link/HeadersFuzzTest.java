package obligo.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import obligo.golden.Mutations;
import obligo.model.BadInput;
import obligo.node.link.Frames.Frame;
import org.junit.jupiter.api.Test;

/** The readers of greetings and datagrams throw nothing but {@link BadInput}. */
class HeadersFuzzTest {
  private final Mutations mutations = new Mutations();

  @Test
  void greetings() {
    byte[] digest = {1, 2, 3, 4};
    Frame good = Greeting.of(digest);

    fuzz(good.body(), body -> Greeting.check("peer", new Frame(good.tag(), body), digest));
  }

  @Test
  void datagrams() {
    ByteBuffer encoded = new Datagram(Datagram.Kind.LAST, 300, 70_000, new byte[5]).encode();
    byte[] good = new byte[encoded.remaining()];
    encoded.get(good);

    fuzz(good, plain -> assertThat(Datagram.decode(plain).tag()).isNotNegative());
  }

  private void fuzz(byte[] good, Consumer<byte[]> reader) {
    mutations.check(
        5000,
        () -> mutations.damage(good),
        bytes -> {
          try {
            reader.accept(bytes);
          } catch (BadInput refused) {
            assertThat(refused.getMessage()).isNotBlank();
          }
        });
  }
}
