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
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.X509EncodedKeySpec;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.KEM;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import obligo.model.BadInput;

/**
 * Carries a machine's files to it, on a port that its processes will use, and that the operator can
 * therefore reach. The token's key proves both ends. The files go under a key that is made for one
 * call and then forgotten, so the token does not open a recording of it.
 *
 * <pre>
 * token   = hex(key) "@" host ":" port
 * message = MARK nonce length ciphertext   AES-GCM
 * call    = offer answer files receipt     an X25519 public key, and the call's key encapsulated
 *                                          for it, both under the token's key; then the rest
 * </pre>
 */
record Invitation(String key, String host, int port) {
  private static final Pattern TOKEN = Pattern.compile("(\\p{XDigit}{64})@(\\S+):([0-9]{1,5})");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Clients may call that port already, and must not be waited for. */
  private static final int MARK = 0x6f626c6a;

  private static final String CURVE = "X25519";
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int MOST_BYTES = 1 << 28;
  private static final int SILENCE_MS = 30_000;

  static Invitation to(String host, int port) {
    return new Invitation(HexFormat.of().formatHex(random(KEY_BYTES)), host, port);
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
      SecretKey ofCall = askForKey(socket);
      send("files", ofCall, files, socket);
      var _ = receive("receipt", ofCall, socket);
    }
  }

  private SecretKey askForKey(Socket socket) throws IOException {
    try {
      KeyPair own = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
      send("offer", ofToken(), own.getPublic().getEncoded(), socket);
      byte[] answer = receive("answer", ofToken(), socket);
      return KEM.getInstance("DHKEM")
          .newDecapsulator(own.getPrivate())
          .decapsulate(answer, 0, KEY_BYTES, "AES");
    } catch (GeneralSecurityException e) {
      throw new IOException("the other end gave no usable key", e);
    }
  }

  private SecretKey giveKey(Socket socket) throws IOException {
    var offer = new X509EncodedKeySpec(receive("offer", ofToken(), socket));
    try {
      KEM.Encapsulated made =
          KEM.getInstance("DHKEM")
              .newEncapsulator(KeyFactory.getInstance(CURVE).generatePublic(offer))
              .encapsulate(0, KEY_BYTES, "AES");
      send("answer", ofToken(), made.encapsulation(), socket);
      return made.key();
    } catch (GeneralSecurityException e) {
      throw new IOException("the other end offered no usable key", e);
    }
  }

  private SecretKey ofToken() {
    return new SecretKeySpec(HexFormat.of().parseHex(key), "AES");
  }

  /** Waits for the files. Whoever calls without the key is ignored. */
  void accept(Consumer<byte[]> save) throws IOException {
    Set<String> said = new HashSet<>();
    try (var listener = listen()) {
      for (boolean isSaved = false; !isSaved; ) {
        Socket socket = listener.accept();
        try (socket) {
          SecretKey ofCall = giveKey(socket);
          save.accept(receive("files", ofCall, socket));
          isSaved = true;
          send("receipt", ofCall, new byte[0], socket);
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

  private static void send(String kind, SecretKey key, byte[] content, Socket socket)
      throws IOException {
    byte[] nonce = random(NONCE_BYTES);
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, kind, key, nonce, content);
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(MARK);
    out.write(nonce);
    out.writeInt(sealed.length);
    out.write(sealed);
  }

  private static byte[] receive(String kind, SecretKey key, Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MS);
    var in = new DataInputStream(socket.getInputStream());
    if (in.readInt() != MARK) {
      throw new IOException("the other end is some other program");
    }
    byte[] nonce = in.readNBytes(NONCE_BYTES);
    int length = Math.clamp(in.readInt(), 0, MOST_BYTES);
    return crypt(Cipher.DECRYPT_MODE, kind, key, nonce, in.readNBytes(length));
  }

  private static byte[] crypt(int mode, String kind, SecretKey key, byte[] nonce, byte[] input)
      throws IOException {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(128, nonce));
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
