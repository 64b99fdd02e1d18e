package obligo.formats;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * Whose certificates a process or a client accepts.
 *
 * @param authorities two while one is being rotated out, and otherwise one
 */
public record Trust(List<X509Certificate> authorities, Revocations revoked) {

  /** Whether one of the authorities signed it, and it is not revoked. */
  public boolean accepts(X509Certificate certificate) {
    return !revoked.covers(certificate)
        && authorities.stream().anyMatch(authority -> isSignedBy(certificate, authority));
  }

  public static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException signedByAnother) {
      // That is how the JDK says no.
      return false;
    }
  }

  /** For handshakes. */
  public TrustManagerFactory managers() throws GeneralSecurityException {
    var parameters =
        new PKIXBuilderParameters(
            authorities.stream().map(it -> new TrustAnchor(it, null)).collect(Collectors.toSet()),
            null);
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(new NotRevoked(this));
    var managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(new CertPathTrustManagerParameters(parameters));
    return managers;
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final Trust trust;

    NotRevoked(Trust trust) {
      this.trust = trust;
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
        throws CertPathValidatorException {
      if (trust.revoked.covers((X509Certificate) certificate)) {
        throw new CertPathValidatorException("its certificate is revoked");
      }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }
  }
}
