package obligo.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.transport.Envelope.Kind;
import obligo.transport.Envelope.Leg;
import org.junit.jupiter.api.Test;

/** Two nodes, each with a hub of its own. */
class RelayTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 1), 2);
  private static final Address NODE = new Address(0, 0);
  private static final Address OTHER_NODE = new Address(1, 0);
  private static final Address HUB = new Address(LAYOUT.hub(0), 0);
  private static final Address FOLLOWER = new Address(LAYOUT.hub(0), 1);
  private static final Address OTHER_HUB = new Address(LAYOUT.hub(1), 0);

  private final Detours atHub = new Detours(LAYOUT, HUB.participant(), (_, _) -> {});
  private final List<Address> senders = new ArrayList<>();

  @Test
  void aPacketThatIsPassedOnComesFromItsFirstSender() {
    Relay.forward(
        LAYOUT, FOLLOWER, NODE, envelope(Leg.TO_RELAY, HUB), (_, sent) -> receive(FOLLOWER, sent));

    assertThat(senders).containsExactly(NODE);
  }

  @Test
  void onlyAHubsOwnReplicasCanSpeakToItForANode() {
    for (Address forger : List.of(OTHER_NODE, OTHER_HUB)) {
      assertThatThrownBy(() -> receive(forger, envelope(Leg.FROM_RELAY, NODE)))
          .isInstanceOf(BadInput.class);
      assertThatThrownBy(
              () -> Relay.forward(LAYOUT, forger, NODE, envelope(Leg.TO_RELAY, HUB), (_, _) -> {}))
          .isInstanceOf(BadInput.class);
    }
  }

  private void receive(Address from, byte[] bytes) {
    atHub.receive(from, bytes, (sender, _) -> senders.add(sender));
  }

  private static byte[] envelope(Leg leg, Address other) {
    return new Envelope(leg, Kind.PACKET, other, new byte[] {0}).toBytes();
  }
}
