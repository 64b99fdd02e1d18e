package obligo.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertStore;
import java.security.cert.CertificateFactory;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.node.deployment.Placement;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client here knows only the standards, and reads only ca.crt and revoked.crl. */
class RevocationListTest {
  private static final List<ProcessSpec> ALL =
      Placement.onThisMachine("rules", List.of("a", "b"), Set.of(), Settings.DEFAULT).processes();
  private static final List<ProcessSpec> A = ALL.subList(0, 1);

  private Secrets secrets;
  private Rotation rotation;

  @BeforeEach
  void certify(@TempDir Path folder) throws IOException {
    secrets = new Secrets(folder);
    secrets.certifyMissing(ALL);
    rotation = new Rotation(secrets, ALL);
  }

  @Test
  void itNamesEveryCertificateThatARevokedProcessWasEverGiven() throws Exception {
    X509Certificate first = certificateOf(0);
    secrets.certify(A);
    X509Certificate renewed = certificateOf(0);
    assertThat(verdicts(first, renewed)).containsExactly("good", "good");

    secrets.revokeAndRenew(A);

    assertThat(verdicts(first, renewed, certificateOf(0), certificateOf(1)))
        .containsExactly("REVOKED", "REVOKED", "good", "good");
  }

  @Test
  void itServesThroughARotation() throws Exception {
    X509Certificate stolen = certificateOf(0);
    X509Certificate old = certificateOf(1);
    secrets.revokeAndRenew(A);
    rotation.begin();
    String ofTheFirstStep = Files.readString(secrets.revocationList());
    rotation.issue();
    assertThat(verdicts(stolen, old, certificateOf(1))).containsExactly("REVOKED", "good", "good");

    Files.writeString(secrets.revocationList(), ofTheFirstStep);
    assertThat(verdicts(stolen, old, certificateOf(1))).containsExactly("REVOKED", "good", "good");

    rotation.finish();
    assertThat(verdicts(certificateOf(0), certificateOf(1))).containsOnly("good");
  }

  @Test
  void aRevocationInTheMiddleOfARotationIsListedForBothAuthorities() throws Exception {
    X509Certificate stolen = certificateOf(0);
    X509Certificate old = certificateOf(1);
    rotation.begin();
    rotation.issue();
    X509Certificate stolenSince = certificateOf(0);

    secrets.revokeAndRenew(A);

    assertThat(secrets.revocationList()).exists();
    assertThat(verdicts(stolen, stolenSince, old, certificateOf(0), certificateOf(1)))
        .containsExactly("REVOKED", "REVOKED", "good", "good", "good");
    rotation.finish();
    assertThat(secrets.formerAuthorityKey()).doesNotExist();
  }

  @Test
  void noneIsPublishedThatMayLackACertificate() throws Exception {
    Files.delete(secrets.folder().resolve("issued"));
    secrets.revokeAndRenew(A);
    assertThat(secrets.revocationList()).doesNotExist();

    rotation.begin();
    rotation.issue();
    rotation.finish();
    assertThat(verdicts(certificateOf(0))).containsExactly("good");

    rotation.begin();
    rotation.issue();
    Files.delete(secrets.formerAuthorityKey());
    secrets.revokeAndRenew(A);
    assertThat(secrets.revocationList()).as("the old key is gone").doesNotExist();
  }

  private X509Certificate certificateOf(int process) {
    return Pem.certificate(secrets.identity(ALL.get(process).name()));
  }

  private List<String> verdicts(X509Certificate... certificates) throws GeneralSecurityException {
    List<X509Certificate> authorities = Pem.certificates(secrets.authorityCertificate());
    assertThat(authorities).as("OpenSSL wants cRLSign").allMatch(it -> it.getKeyUsage()[6]);
    var trust =
        new PKIXParameters(
            authorities.stream().map(it -> new TrustAnchor(it, null)).collect(Collectors.toSet()));
    var lists = new CollectionCertStoreParameters(Pem.lists(secrets.revocationList()));
    trust.addCertStore(CertStore.getInstance("Collection", lists));
    String[] verdicts = new String[certificates.length];
    for (int at = 0; at < verdicts.length; at++) {
      var path =
          CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificates[at]));
      try {
        CertPathValidator.getInstance("PKIX").validate(path, trust);
        verdicts[at] = "good";
      } catch (CertPathValidatorException e) {
        verdicts[at] = e.getReason().toString();
      }
    }
    return List.of(verdicts);
  }
}
