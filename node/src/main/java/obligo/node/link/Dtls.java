package obligo.node.link;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import obligo.node.security.Identity;
import org.jspecify.annotations.Nullable;

/**
 * One end of a DTLS 1.2 session, on the JDK's engine. Of a record's 13 bytes of header, the
 * receiver can work out all but the lowest byte of its number, so only that is sent:
 *
 * <pre>
 * | number: lowest byte | ciphertext | tag: 16 bytes |
 * </pre>
 *
 * The engine sees and authenticates whole records, so a wrong number fails like any forgery. It
 * does not notice replays: the caller must take each number once. One thread at a time.
 */
final class Dtls {
  static final int OVERHEAD_BYTES = 17;
  static final int MAX_PLAIN_BYTES = 16_384;

  /** AES-GCM would put 8 more bytes in each record. */
  private static final String CIPHER = "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256";

  private static final int HEADER_BYTES = 13;
  private static final byte APPLICATION_DATA = 23;
  private static final short VERSION = (short) 0xFEFD;

  /** Epoch 1, after the record that ends the handshake. */
  private static final long FIRST_RECORD = (1L << 48) + 1;

  /** The engine wants room for the largest record, which is too much to keep for each session. */
  private static final ThreadLocal<byte[]> ROOM =
      ThreadLocal.withInitial(() -> new byte[MAX_PLAIN_BYTES + 1024]);

  private final SSLEngine engine;

  Dtls(SSLContext context, boolean client) throws SSLException {
    engine = context.createSSLEngine();
    engine.setUseClientMode(client);
    var parameters = new SSLParameters(new String[] {CIPHER}, new String[] {"DTLSv1.2"});
    parameters.setNeedClientAuth(true);
    parameters.setNamedGroups(new String[] {"x25519", "secp256r1"});
    parameters.setSignatureSchemes(new String[] {"ecdsa_secp256r1_sha256"});
    parameters.setEnableRetransmissions(false);
    engine.setSSLParameters(parameters);
    engine.beginHandshake();
  }

  /** Takes the other end's flight, which must arrive whole and once, and returns ours, if any. */
  byte[] shake(byte[] flight) throws SSLException {
    ByteBuffer in = ByteBuffer.wrap(flight);
    var out = new ByteArrayOutputStream();
    while (!isReady()) {
      ByteBuffer room = ByteBuffer.wrap(ROOM.get());
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP ->
            out.write(room.array(), 0, engine.wrap(ByteBuffer.allocate(0), room).bytesProduced());
        case NEED_UNWRAP_AGAIN -> engine.unwrap(ByteBuffer.allocate(0), room);
        default -> {
          if (!in.hasRemaining() || engine.unwrap(in, room).bytesConsumed() == 0) {
            return out.toByteArray();
          }
        }
      }
    }
    return out.toByteArray();
  }

  boolean isReady() {
    return engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
  }

  String peer() throws SSLException {
    return Identity.peerOf(engine.getSession()).process();
  }

  /** Seals a record. They are numbered from 0, without gaps. */
  byte[] seal(long number, ByteBuffer plain) {
    ByteBuffer record = ByteBuffer.wrap(ROOM.get());
    try {
      engine.wrap(plain, record);
    } catch (SSLException e) {
      throw new IllegalStateException("a datagram could not be sealed", e);
    }
    if (plain.hasRemaining() || record.getLong(3) != FIRST_RECORD + number) {
      throw new IllegalStateException("this Java lays out DTLS records in another way");
    }
    record.put(HEADER_BYTES - 1, (byte) number);
    return Arrays.copyOfRange(record.array(), HEADER_BYTES - 1, record.position());
  }

  /** The first number, from this one on, that a sealed record could have. */
  static long numberOf(byte[] sealed, long from) {
    return from + ((sealed[0] - from) & 0xFF);
  }

  /** What the peer sealed under this number, or null if it did not. */
  byte @Nullable [] open(long number, byte[] sealed) {
    if (sealed.length <= OVERHEAD_BYTES || sealed.length > OVERHEAD_BYTES + MAX_PLAIN_BYTES) {
      return null;
    }
    int length = sealed.length - 1;
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + length);
    record.put(APPLICATION_DATA).putShort(VERSION).putLong(FIRST_RECORD + number);
    record.putShort((short) length).put(sealed, 1, length).flip();
    ByteBuffer plain = ByteBuffer.wrap(ROOM.get());
    try {
      int opened = engine.unwrap(record, plain).bytesProduced();
      return opened == 0 ? null : Arrays.copyOf(plain.array(), opened);
    } catch (SSLException e) {
      throw new IllegalStateException("a datagram could not be opened", e);
    }
  }
}
