package obligo.node.link;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import obligo.formats.Trust;
import obligo.model.BadInput;
import obligo.node.security.Identity;
import org.jspecify.annotations.Nullable;

/**
 * What a process shows when it connects, and demands of others: mutual TLS 1.3, then the digest of
 * what all processes must agree on. Netty uses BoringSSL where it can, which matters because the
 * JDK pads every record with 16 bytes.
 */
public final class Credentials {
  private static final int HANDSHAKE_TIMEOUT_MS = 15_000;

  /**
   * A link that was lost resumes its session, and so checks no certificate. Any change of the
   * identity or of the trust makes new contexts, which know none of the earlier sessions.
   */
  private static final long RESUMABLE_SECONDS = 24 * 3_600;

  private final byte[] clusterDigest;
  private volatile Identity identity;
  private volatile SslContext accepting;
  private volatile SslContext dialling;
  private @Nullable SSLContext datagrams;

  public Credentials(Identity identity, byte[] clusterDigest) {
    this.clusterDigest = clusterDigest.clone();
    set(identity);
  }

  /** From now on. A connection that is up goes on for as long as its peer is trusted. */
  public synchronized void use(Identity fresh) {
    set(fresh);
  }

  private void set(Identity identity) {
    this.accepting =
        build(
            identity,
            SslContextBuilder.forServer(identity.key(), identity.certificate())
                .clientAuth(ClientAuth.REQUIRE));
    // A peer is known by the name in its certificate, whatever host it has moved to.
    this.dialling =
        build(
            identity,
            SslContextBuilder.forClient()
                .keyManager(identity.key(), identity.certificate())
                .endpointIdentificationAlgorithm(null));
    this.datagrams = null;
    // Last, so that no connection takes an older context for this identity's.
    this.identity = identity;
  }

  private static SslContext build(Identity identity, SslContextBuilder builder) {
    try {
      return builder
          .keyStoreType(Identity.KEY_STORE_TYPE)
          .trustManager(identity.trust().managers())
          .protocols("TLSv1.3")
          .sessionTimeout(RESUMABLE_SECONDS)
          // BoringSSL's default, a post-quantum hybrid, would add 2 KB to every handshake.
          .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
          .build();
    } catch (SSLException | GeneralSecurityException e) {
      throw new BadInput(identity + " cannot be used for TLS: " + e.getMessage(), e);
    }
  }

  Trust trust() {
    return identity.trust();
  }

  String process() {
    return identity.process();
  }

  byte[] clusterDigest() {
    return clusterDigest;
  }

  /** The first call is slow, as it loads the JDK's engine. */
  synchronized Dtls dtls(boolean dialled) throws SSLException {
    if (datagrams == null) {
      datagrams = identity.context("DTLSv1.2");
      // No session is ever resumed, and 0 would keep them all.
      datagrams.getServerSessionContext().setSessionCacheSize(1);
      datagrams.getClientSessionContext().setSessionCacheSize(1);
    }
    return new Dtls(datagrams, dialled);
  }

  /** For a connection that dials a peer, or with null for one that was accepted. */
  SslHandler handler(@Nullable String dialled, ByteBufAllocator allocator, Executor slowSteps) {
    // Sessions are kept by host and port. A name with no dot is not sent in the clear as a host's.
    SslHandler handler =
        dialled == null
            ? accepting.newHandler(allocator, slowSteps)
            : dialling.newHandler(allocator, dialled.replace('.', '-'), 1, slowSteps);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    return handler;
  }
}
