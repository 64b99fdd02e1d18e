package obligo.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import obligo.model.BadInput;

/**
 * Carries a machine's files to it, on a port that its processes will use, and that the operator can
 * therefore reach. The token holds the key, which encrypts the files and proves both ends.
 *
 * <pre>
 * token   = hex(key) "@" host ":" port
 * message = MARK nonce length ciphertext   AES-GCM; first the files, then an empty receipt
 * </pre>
 */
record Invitation(String key, String host, int port) {
  private static final Pattern TOKEN = Pattern.compile("(\\p{XDigit}{64})@(\\S+):([0-9]{1,5})");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Clients may call that port already, and must not be waited for. */
  private static final int MARK = 0x6f626c6a;

  private static final int NONCE_BYTES = 12;
  private static final int MOST_BYTES = 1 << 28;
  private static final int SILENCE_MS = 30_000;

  static Invitation to(String host, int port) {
    return new Invitation(HexFormat.of().formatHex(random(32)), host, port);
  }

  static Invitation parse(String token) {
    Matcher parts = TOKEN.matcher(token.strip());
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 0xffff) {
      throw new BadInput("that is not a token of './obligo invite'; give the whole line");
    }
    return new Invitation(parts.group(1), parts.group(2), Integer.parseInt(parts.group(3)));
  }

  String token() {
    return key + "@" + this;
  }

  /** Returns once the machine has saved them. */
  void deliver(byte[] files) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), SILENCE_MS);
      send("files", files, socket);
      var _ = receive("receipt", socket);
    }
  }

  /** Waits for the files. Whoever calls without the key is ignored. */
  void accept(Consumer<byte[]> save) throws IOException {
    Set<String> said = new HashSet<>();
    try (var listener = listen()) {
      for (boolean isSaved = false; !isSaved; ) {
        Socket socket = listener.accept();
        try (socket) {
          save.accept(receive("files", socket));
          isSaved = true;
          send("receipt", new byte[0], socket);
        } catch (IOException e) {
          if (said.add(e.toString())) {
            System.err.println(
                "still waiting, after a call that brought no files: " + e.getMessage());
          }
        }
      }
    }
  }

  private ServerSocket listen() {
    try {
      return new ServerSocket(port, 0, InetAddress.getByName(host));
    } catch (IOException e) {
      throw new BadInput(
          "cannot listen on %s (%s). Is the token for this machine?"
              .formatted(this, e.getMessage()),
          e);
    }
  }

  private void send(String kind, byte[] content, Socket socket) throws IOException {
    byte[] nonce = random(NONCE_BYTES);
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, kind, nonce, content);
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(MARK);
    out.write(nonce);
    out.writeInt(sealed.length);
    out.write(sealed);
  }

  private byte[] receive(String kind, Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MS);
    var in = new DataInputStream(socket.getInputStream());
    if (in.readInt() != MARK) {
      throw new IOException("the other end is some other program");
    }
    byte[] nonce = in.readNBytes(NONCE_BYTES);
    int length = Math.clamp(in.readInt(), 0, MOST_BYTES);
    return crypt(Cipher.DECRYPT_MODE, kind, nonce, in.readNBytes(length));
  }

  private byte[] crypt(int mode, String kind, byte[] nonce, byte[] input) throws IOException {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(HexFormat.of().parseHex(key), "AES"),
          new GCMParameterSpec(128, nonce));
      cipher.updateAAD(kind.getBytes(UTF_8));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IOException("the other end has another token", e);
    }
  }

  private static byte[] random(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
