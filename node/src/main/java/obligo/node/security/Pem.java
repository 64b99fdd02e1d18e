package obligo.node.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import obligo.model.BadInput;

/** Reads keys and certificates with the JDK alone, so that a process never loads Bouncy Castle. */
final class Pem {
  private Pem() {}

  static X509Certificate certificate(Path file) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(block(file, "CERTIFICATE")));
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " holds no valid certificate", e);
    }
  }

  static PrivateKey privateKey(Path file) {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(block(file, "PRIVATE KEY")));
    } catch (GeneralSecurityException e) {
      throw new BadInput(file + " holds no valid elliptic-curve key", e);
    }
  }

  private static byte[] block(Path file, String label) {
    try {
      Matcher block =
          Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
              .matcher(Files.readString(file));
      if (!block.find()) {
        throw new BadInput(file + " holds no " + label);
      }
      return Base64.getMimeDecoder().decode(block.group(1));
    } catch (NoSuchFileException e) {
      throw new BadInput(
          file + " is missing: make the deployment's certificates, and copy it here", e);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInput(file + " cannot be read: " + e.getMessage(), e);
    }
  }
}
