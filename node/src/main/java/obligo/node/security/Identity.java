package obligo.node.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import obligo.formats.Subject;
import obligo.formats.Trust;
import obligo.model.BadInput;

/** What one process proves its name with, and what it checks the names of others against. */
public record Identity(String process, PrivateKey key, X509Certificate certificate, Trust trust) {
  /**
   * For key stores that never leave memory. The default type would stretch their empty password
   * with 10,000 rounds of hashing, whenever a key goes in or out.
   */
  public static final String KEY_STORE_TYPE = "JKS";

  public static Identity load(Secrets secrets, String process) {
    return load(secrets, process, secrets.trust());
  }

  static Identity load(Secrets secrets, String process, Trust trust) {
    Path file = secrets.identity(process);
    X509Certificate certificate = Pem.certificate(file);
    if (!nameIn(certificate).equals(process)) {
      throw new BadInput(file + " is the certificate of " + nameIn(certificate));
    }
    if (trust.revoked().covers(certificate)) {
      throw new BadInput(file + " is revoked. Copy the new one here from where ca.key is");
    } else if (!trust.accepts(certificate)) {
      throw new BadInput(file + " was not signed by " + secrets.authorityCertificate());
    }
    return new Identity(process, Pem.privateKey(file), certificate, trust);
  }

  Identity with(Trust other) {
    return new Identity(process, key, certificate, other);
  }

  /** The process at the other end of a session. */
  public static Subject peerOf(SSLSession session) throws SSLPeerUnverifiedException {
    return Subject.of((X509Certificate) session.getPeerCertificates()[0]);
  }

  private static String nameIn(X509Certificate certificate) {
    return Subject.of(certificate).process();
  }

  public int generation() {
    return Subject.of(certificate).generation();
  }

  /** For serving HTTPS, and for calling the HTTPS of other processes. */
  public SSLContext httpsContext() {
    return context("TLS");
  }

  /** Shows this identity and trusts its authority, in one of the JDK's protocols. */
  public SSLContext context(String protocol) {
    try {
      KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
      store.load(null, null);
      store.setKeyEntry("self", key, new char[0], new Certificate[] {certificate});
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, new char[0]);
      SSLContext context = SSLContext.getInstance(protocol);
      context.init(keys.getKeyManagers(), trust.managers().getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this Java cannot set up " + protocol, e);
    }
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return "the identity of " + process;
  }
}
