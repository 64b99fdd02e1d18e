package obligo.node.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import obligo.formats.DurableFiles;
import obligo.formats.Revocations;
import obligo.formats.Trust;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** The cluster's own certificate authority. A certificate names its process and its generation. */
final class Authority {
  private static final X500Name NAME = new X500Name("CN=Obligo CA");
  private static final String SIGNATURE = "SHA256withECDSA";
  private static final Duration LIFE = Duration.ofDays(3650);

  /** Certificates are dated back, so that a machine whose clock is behind still accepts them. */
  private static final Duration CLOCK_ERROR = Duration.ofDays(366);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey key;
  private final X509Certificate own;

  private Authority(PrivateKey key, X509Certificate own) {
    this.key = key;
    this.own = own;
  }

  static Authority openOrCreate(Secrets secrets) throws IOException {
    if (!DurableFiles.exists(secrets.authorityCertificate())) {
      String certificate = create(secrets, secrets.authorityKey());
      DurableFiles.replaceSecret(secrets.authorityCertificate(), certificate);
    }
    return open(secrets);
  }

  /** Saves the key of a new authority, and returns its certificate, in PEM. */
  static String create(Secrets secrets, Path keyFile) throws IOException {
    KeyPair keys = newKeys();
    DurableFiles.replaceSecret(keyFile, pem(keys.getPrivate()));
    String certificate = certifyItself(keys);
    new RevocationList(secrets).record(certificate);
    return certificate;
  }

  static Optional<Authority> ifKeyOf(Path keyFile, X509Certificate authority) throws IOException {
    return DurableFiles.exists(keyFile)
        ? Optional.of(Pem.privateKey(keyFile))
            .filter(key -> isPair(key, authority.getPublicKey()))
            .map(key -> new Authority(key, authority))
        : Optional.empty();
  }

  static Authority open(Secrets secrets) throws IOException {
    if (!DurableFiles.exists(secrets.authorityKey())) {
      throw new BadInput(
          secrets.authorityKey() + " is needed to make certificates, and is missing");
    }
    PrivateKey key = Pem.privateKey(secrets.authorityKey());
    for (X509Certificate certificate : secrets.trust().authorities()) {
      if (isPair(key, certificate.getPublicKey())) {
        return new Authority(key, certificate);
      }
    }
    throw new BadInput(
        secrets.authorityKey() + " is not the key of " + secrets.authorityCertificate());
  }

  private static boolean isPair(PrivateKey key, PublicKey other) {
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(other);
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      // Only a key on a curve can be ours.
      return false;
    }
  }

  String certificatePem() throws IOException {
    return pem(own);
  }

  boolean hasSigned(X509Certificate certificate) {
    return Trust.isSignedBy(certificate, own);
  }

  /** A standard list of revocations, in PEM. It outlasts its certificates. */
  String listAsRevoked(List<X509Certificate> revoked) throws IOException {
    Instant now = Instant.now();
    Date dated = Date.from(now.minus(CLOCK_ERROR));
    var list =
        new X509v2CRLBuilder(NAME, dated)
            .setNextUpdate(Date.from(now.plus(LIFE)))
            .addExtension(
                Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(revoked.size())))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                identifiers().createAuthorityKeyIdentifier(own.getPublicKey()));
    revoked.forEach(it -> list.addCRLEntry(it.getSerialNumber(), dated, CRLReason.unspecified));
    return pem(list.build(signer(key)));
  }

  /** A new key and its certificate, in PEM. */
  record Issued(String key, String certificate) {}

  Issued issue(ProcessSpec process, Revocations revoked) throws IOException {
    KeyPair its = newKeys();
    int kind = IPAddress.isValid(process.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
    var certificate =
        draft(subjectOf(process), its.getPublic(), revoked.newSerial(process.name(), RANDOM))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(new GeneralName(kind, process.host())))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                identifiers().createAuthorityKeyIdentifier(own.getPublicKey()));
    return new Issued(pem(its.getPrivate()), pem(sign(key, certificate)));
  }

  private static X500Name subjectOf(ProcessSpec process) {
    var subject = new X500NameBuilder().addRDN(BCStyle.CN, process.name());
    if (process.generation() > 0) {
      subject.addRDN(BCStyle.GENERATION, Integer.toString(process.generation()));
    }
    return subject.build();
  }

  private static String certifyItself(KeyPair keys) throws IOException {
    return pem(
        sign(
            keys.getPrivate(),
            draft(NAME, keys.getPublic(), new BigInteger(63, RANDOM))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(
                    Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
                .addExtension(
                    Extension.subjectKeyIdentifier,
                    false,
                    identifiers().createSubjectKeyIdentifier(keys.getPublic()))));
  }

  private static X509v3CertificateBuilder draft(
      X500Name subject, PublicKey key, BigInteger serial) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        NAME, serial, Date.from(now.minus(CLOCK_ERROR)), Date.from(now.plus(LIFE)), subject, key);
  }

  private static X509CertificateHolder sign(PrivateKey key, X509v3CertificateBuilder draft) {
    return draft.build(signer(key));
  }

  private static ContentSigner signer(PrivateKey key) {
    try {
      return new JcaContentSignerBuilder(SIGNATURE).build(key);
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("this Java cannot sign with ECDSA", e);
    }
  }

  private static JcaX509ExtensionUtils identifiers() {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java cannot make P-256 keys", e);
    }
  }

  static String pem(Object keyOrCertificate) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(
          keyOrCertificate instanceof PrivateKey key
              ? new JcaPKCS8Generator(key, null)
              : keyOrCertificate);
    }
    return text.toString();
  }
}
