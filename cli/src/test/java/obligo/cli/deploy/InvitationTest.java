package obligo.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class InvitationTest {
  private final int port = PortPlan.free().next(Machine.LOCAL).http();
  private final Invitation invitation = Invitation.to(Machine.LOCAL.host(), port);

  @Test
  void aMachineTakesOnlyWhatComesWithItsToken() throws Exception {
    List<byte[]> saved = new ArrayList<>();
    var joining =
        new FutureTask<>(
            () -> {
              Invitation.parse(invitation.token() + "\r").accept(saved::add);
              return saved;
            });
    Thread.startVirtualThread(joining);
    var another = Invitation.to(Machine.LOCAL.host(), port);
    while (catchThrowable(() -> another.deliver(new byte[] {1})) instanceof ConnectException) {
      Thread.sleep(10);
    }
    assertThatThrownBy(() -> another.deliver(new byte[] {1})).isInstanceOf(IOException.class);

    invitation.deliver(new byte[] {2});

    assertThat(joining.get()).containsExactly(new byte[] {2});
  }

  @Test
  void aTokenThatIsCutShortIsRefused() {
    assertThatThrownBy(() -> Invitation.parse(invitation.token().substring(1)))
        .hasMessageContaining("not a token");
  }

  @Test
  void nothingIsUnpackedOutsideTheFolder(@TempDir Path folder) {
    var parcel = new Parcel("m", Map.of("../beside", new byte[0]));

    assertThatThrownBy(() -> parcel.unpackInto(folder.resolve("m")))
        .hasMessageContaining("outside");
    assertThat(folder).isEmptyDirectory();
  }
}
