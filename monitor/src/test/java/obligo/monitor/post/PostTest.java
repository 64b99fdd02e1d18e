package obligo.monitor.post;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.monitor.Deposed;
import obligo.monitor.time.Pace;
import org.junit.jupiter.api.Test;

/** Node 0 of three, whose hub is participant 3. Looks for new packets with JAZZER_FUZZ=1. */
class PostTest {
  private static final int HUB = 3;

  private final List<String> read = new ArrayList<>();

  @Test
  void lettersAreReadOnceAndInOrder() {
    Post post = post();
    for (int number : new int[] {1, 0, 1, 2, 0}) {
      post.receive(new Address(1, 0), packet(1, 1, 1, number));
      post.deliver();
    }

    assertThat(read).containsExactly("1:0", "1:1", "1:2");
  }

  @Test
  void aNodeCannotSpeakAsAnotherButAHubMayRelay() {
    Post post = post();
    assertThatThrownBy(() -> post.receive(new Address(1, 0), packet(1, 2, 1, 0)))
        .isInstanceOf(BadInput.class);

    post.receive(new Address(HUB, 0), packet(HUB, 2, 1, 0));
    post.deliver();

    assertThat(read).containsExactly("2:0");
  }

  @Test
  void aDeposedMonitorsLettersAreIgnored() {
    Post post = post();
    post.meet(1, 2, 1);

    post.receive(new Address(1, 0), packet(1, 1, 1, 0));
    post.deliver();

    assertThat(read).isEmpty();
  }

  @FuzzTest(maxDuration = "60s")
  void anyPacketIsTakenOrRefused(byte[] packet) {
    Post post = post();
    try {
      post.receive(new Address(HUB, 0), packet);
      post.deliver();
      post.flush();
    } catch (BadInput | Deposed _) {
      // The two ways in which a packet may be refused.
    }
  }

  private static byte[] packet(int sender, int origin, int incarnation, int number) {
    Parcel parcel =
        new Parcel(
            incarnation, 1, false, false, Parcel.ABSENT, number, true, new byte[] {(byte) number});
    ByteWriter out = new ByteWriter();
    new Frame(origin, 0, false, parcel.encode()).write(sender, 0, out);
    return out.toByteArray();
  }

  private Post post() {
    Post post =
        new Post(
            new Layout(List.of(0, 0, 0), 1),
            0,
            true,
            (_, _) -> {},
            new Pace(100, 100),
            new Reader(0));
    post.open(1);
    return post;
  }

  private final class Reader implements Post.Office, Correspondent {
    private final int peer;

    Reader(int peer) {
      this.peer = peer;
    }

    @Override
    public Correspondent correspondent(int participant) {
      return new Reader(participant);
    }

    @Override
    public boolean read(byte[] letter) {
      return read.add(peer + ":" + (letter.length == 0 ? "" : letter[0]));
    }

    @Override
    public boolean hasLetter() {
      return false;
    }

    @Override
    public byte[] write() {
      return new byte[0];
    }

    @Override
    public void restart() {}

    @Override
    public void logMessage(Address from, byte[] message) {}

    @Override
    public void enclose(int participant, Consumer<byte[]> logMessages) {}
  }
}
