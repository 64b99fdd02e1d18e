package obligo.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import obligo.formats.DurableFiles;
import obligo.formats.SecretFiles;
import obligo.formats.Trust;

/**
 * The revocations as a standard list (a CRL), for clients that are not ours. That must name each
 * certificate, so the folder records all that are issued. The record of an authority begins with
 * its own certificate. Without that it may lack some, and no list is published.
 */
record RevocationList(Secrets secrets) {
  /** Must come before these certificates, in PEM, are given to anybody. */
  void record(String certificates) throws IOException {
    Path file = issued();
    DurableFiles.replaceSecret(
        file, (DurableFiles.exists(file) ? SecretFiles.read(file) : "") + certificates);
  }

  /**
   * Writes a list for each authority that is trusted, or removes the file if one cannot have any.
   */
  void publish() throws IOException {
    Trust trust = secrets.trust();
    List<X509Certificate> issued =
        DurableFiles.exists(issued()) ? Pem.certificates(issued()) : List.of();
    // Our authorities share a name, so a client may take either's list for the other's.
    List<X509Certificate> revoked =
        issued.stream()
            .filter(it -> it.getBasicConstraints() < 0 && trust.revoked().covers(it))
            .toList();
    var lists = new StringBuilder();
    for (X509Certificate authority : trust.authorities()) {
      Optional<String> list =
          issued.contains(authority) ? listOf(authority, revoked) : Optional.empty();
      if (list.isEmpty()) {
        Files.deleteIfExists(secrets.revocationList());
        return;
      }
      lists.append(list.get());
    }
    DurableFiles.replaceSecret(secrets.revocationList(), lists.toString());
  }

  /**
   * If an earlier release began the rotation, the old key is gone and only its last list can serve.
   */
  private Optional<String> listOf(X509Certificate authority, List<X509Certificate> revoked)
      throws IOException {
    for (Path key :
        List.of(secrets.authorityKey(), secrets.nextAuthorityKey(), secrets.formerAuthorityKey())) {
      Optional<Authority> signer = Authority.ifKeyOf(key, authority);
      if (signer.isPresent()) {
        return Optional.of(signer.get().listAsRevoked(revoked));
      }
    }
    Path last = secrets.revocationList();
    for (X509CRL list : DurableFiles.exists(last) ? Pem.lists(last) : List.<X509CRL>of()) {
      if (isSignedBy(list, authority) && revoked.stream().allMatch(list::isRevoked)) {
        return Optional.of(Authority.pem(list));
      }
    }
    return Optional.empty();
  }

  private static boolean isSignedBy(X509CRL list, X509Certificate authority) {
    try {
      list.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException signedByAnother) {
      // That is how the JDK says no.
      return false;
    }
  }

  private Path issued() {
    return secrets.folder().resolve("issued");
  }
}
