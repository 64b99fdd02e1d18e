package obligo.node.security;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.formats.Revocations;
import obligo.formats.Trust;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.storage.Parallel;

/**
 * A deployment's folder of secrets. A process needs the authority's certificate, its own identity
 * and the hashes of the tokens. The authority's key is needed only to make identities.
 */
public record Secrets(Path folder) {
  /** The secrets of a deployment whose paths are absolute. */
  public static Secrets of(Deployment deployment) {
    return new Secrets(Path.of(deployment.secrets()));
  }

  /** What clients trust, in PEM. It is not secret. */
  public Path authorityCertificate() {
    return folder.resolve("ca.crt");
  }

  /** Once a backup has been restored in this cluster's place, it names the new one's tokens. */
  public Path successorNote() {
    return folder.resolve("tokens-successor");
  }

  /** Throws {@link BadInput} if so, since this one would acknowledge events that that one lacks. */
  public void requireNoSuccessor() {
    if (Files.exists(successorNote())) {
      throw new BadInput(
          "a backup has been restored in this cluster's place, so it must not run again. If you have given up the restored one, delete "
              + successorNote());
    }
  }

  Path authorityKey() {
    return folder.resolve("ca.key");
  }

  /** Exists only during the first step of a {@link Rotation}. */
  Path nextAuthorityKey() {
    return folder.resolve("next-ca.key");
  }

  /** Exists only during the second step, in which it signs nothing but lists of revocations. */
  Path formerAuthorityKey() {
    return folder.resolve("former-ca.key");
  }

  /** A process's key and certificate, in PEM. */
  public Path identity(String process) {
    return folder.resolve("processes").resolve(process + ".pem");
  }

  /** The {@link Revocations}. It is not secret. */
  public Path revoked() {
    return folder.resolve(Revocations.FILE);
  }

  /** The same as a {@link RevocationList}, if the authority can vouch for one. It is not secret. */
  public Path revocationList() {
    return folder.resolve("revoked.crl");
  }

  Trust trust() {
    return trust(Revocations.read(revoked()));
  }

  Trust trust(Revocations revoked) {
    return new Trust(Pem.certificates(authorityCertificate()), revoked);
  }

  /** Withdraws every certificate that these processes were ever given, and gives them new ones. */
  public void revokeAndRenew(List<ProcessSpec> processes) throws IOException {
    var _ = Authority.open(this);
    Revocations all = Revocations.read(revoked());
    for (ProcessSpec process : processes) {
      all = all.withAllUpTo(Pem.certificate(identity(process.name())));
    }
    DurableFiles.replaceSecret(revoked(), all.text());
    certify(processes);
  }

  /**
   * Clients may have the old cluster's revocations, of which a backup cannot know all. So these
   * count on from the time, which has risen faster than any count of those.
   */
  public void certifyAfterARestore(List<ProcessSpec> processes) throws IOException {
    int times = Math.toIntExact(Instant.now().getEpochSecond() / 10);
    var all =
        new Revocations(
            processes.stream().collect(Collectors.toMap(ProcessSpec::name, _ -> times)), Set.of());
    DurableFiles.replaceSecret(revoked(), all.text());
    certify(processes);
  }

  public Tokens tokens() {
    return new Tokens(folder.resolve("tokens"));
  }

  /**
   * Makes the authority if there is none, and an identity for each process that has none for its
   * present host.
   */
  public void certifyMissing(List<ProcessSpec> processes) throws IOException {
    certify(processes.stream().filter(process -> !isCertified(process)).toList());
  }

  /** A process that no client accepts must not start, or it would lead and serve nobody. */
  public void requireCertified(ProcessSpec process) {
    if (!isCertified(process)) {
      throw new BadInput(
          ("%s is not for the host %s, so no client would accept it. Run ./obligo certs where"
                  + " ca.key is, and copy the new file here")
              .formatted(identity(process.name()), process.host()));
    }
  }

  private boolean isCertified(ProcessSpec process) {
    Path file = identity(process.name());
    try {
      return Files.exists(file)
          && Stream.ofNullable(Pem.certificate(file).getSubjectAlternativeNames())
              .flatMap(Collection::stream)
              .anyMatch(name -> spelled(name.getLast().toString()).equals(spelled(process.host())));
    } catch (CertificateParsingException e) {
      throw new BadInput(file + ": " + e.getMessage(), e);
    }
  }

  /** An IPv6 address can be written in several ways, and a name in either case. */
  private static String spelled(String host) {
    return host.contains(":")
        ? InetAddress.ofLiteral(host).getHostAddress()
        : host.toLowerCase(Locale.ROOT);
  }

  /** Gives these processes new identities, for their present hosts. */
  public void certify(List<ProcessSpec> processes) throws IOException {
    if (processes.isEmpty()) {
      return;
    }
    try {
      issueAndSave(processes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("not all certificates were made");
    }
  }

  private void issueAndSave(List<ProcessSpec> processes) throws IOException, InterruptedException {
    Authority authority = Authority.openOrCreate(this);
    Revocations revoked = Revocations.read(revoked());
    List<Authority.Issued> issued =
        Parallel.map(processes, process -> authority.issue(process, revoked));
    var list = new RevocationList(this);
    list.record(issued.stream().map(Authority.Issued::certificate).collect(Collectors.joining()));
    var _ =
        Parallel.map(
            IntStream.range(0, issued.size()).boxed().toList(),
            at -> save(processes.get(at), issued.get(at)));
    list.publish();
  }

  private Path save(ProcessSpec process, Authority.Issued its) throws IOException {
    Path file = identity(process.name());
    DurableFiles.replaceSecret(file, its.key() + its.certificate());
    return file;
  }
}
