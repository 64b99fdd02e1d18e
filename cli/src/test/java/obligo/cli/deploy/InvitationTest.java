package obligo.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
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

  @Test
  void theTokenDoesNotOpenARecordingOfTheFiles() throws Exception {
    byte[] files = new byte[1000];
    ByteBuffer recording = ByteBuffer.wrap(recordDeliveryOf(files));
    byte[] nonce = new byte[12];
    byte[] last = {};
    while (recording.hasRemaining()) {
      recording.position(recording.position() + 4).get(nonce);
      last = new byte[recording.getInt()];
      recording.get(last);
    }
    byte[] sealedFiles = last;
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(HexFormat.of().parseHex(invitation.key()), "AES"),
        new GCMParameterSpec(128, nonce));
    cipher.updateAAD("files".getBytes(UTF_8));

    assertThat(sealedFiles).hasSizeGreaterThan(files.length);
    assertThatThrownBy(() -> cipher.doFinal(sealedFiles)).isInstanceOf(AEADBadTagException.class);
  }

  /** What the inviting end sends, as a relay sees it. */
  private byte[] recordDeliveryOf(byte[] files) throws Exception {
    InetAddress here = InetAddress.getLoopbackAddress();
    var recording = new ByteArrayOutputStream();
    List<byte[]> saved = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var relay = new ServerSocket(0, 1, here)) {
      var _ =
          threads.submit(
              () -> {
                invitation.accept(saved::add);
                return true;
              });
      while (catchThrowable(() -> new Socket(here, port).close()) != null) {
        Thread.sleep(10);
      }
      var relayed = new Invitation(invitation.key(), invitation.host(), relay.getLocalPort());
      var _ =
          threads.submit(
              () -> {
                relayed.deliver(files);
                return true;
              });
      try (Socket from = relay.accept();
          var to = new Socket(here, port)) {
        var _ = threads.submit(() -> to.getInputStream().transferTo(from.getOutputStream()));
        for (int next = from.getInputStream().read();
            next >= 0;
            next = from.getInputStream().read()) {
          recording.write(next);
          to.getOutputStream().write(next);
        }
      }
    }
    assertThat(saved).containsExactly(files);
    return recording.toByteArray();
  }
}
