package obligo.node.security;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import obligo.formats.SecretFiles;
import obligo.model.BadInput;

/** Reads keys and certificates with the JDK alone, so that a process never loads Bouncy Castle. */
final class Pem {
  private Pem() {}

  static X509Certificate certificate(Path file) {
    return certificates(file).getFirst();
  }

  static List<X509Certificate> certificates(Path file) {
    try {
      var factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> all = new ArrayList<>();
      for (byte[] block : blocks(file, "CERTIFICATE")) {
        all.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
      return List.copyOf(all);
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " holds no valid certificate", e);
    }
  }

  static List<X509CRL> lists(Path file) {
    try {
      var factory = CertificateFactory.getInstance("X.509");
      List<X509CRL> all = new ArrayList<>();
      for (byte[] block : blocks(file, "X509 CRL")) {
        all.add((X509CRL) factory.generateCRL(new ByteArrayInputStream(block)));
      }
      return List.copyOf(all);
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " holds no valid list of revocations", e);
    }
  }

  static PrivateKey privateKey(Path file) {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(blocks(file, "PRIVATE KEY").getFirst()));
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " holds no valid elliptic-curve key", e);
    }
  }

  private static List<byte[]> blocks(Path file, String label) {
    String text = SecretFiles.read(file);
    if (text.lastIndexOf("-----BEGIN") > text.lastIndexOf("-----END")) {
      throw new BadInput(file + " is cut short: copy it here again");
    }
    try {
      List<byte[]> blocks =
          Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
              .matcher(text)
              .results()
              .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
              .toList();
      if (blocks.isEmpty()) {
        throw new BadInput(file + " holds no " + label);
      }
      return blocks;
    } catch (IllegalArgumentException e) {
      throw new BadInput(file + " cannot be read: " + e.getMessage(), e);
    }
  }
}
