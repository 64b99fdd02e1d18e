package obligo.formats;

import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** Whom a certificate was issued to: a process, in one of its generations. */
public record Subject(String process, int generation) {
  private static final Map<String, String> KEYWORDS = Map.of("2.5.4.44", "GENERATION");
  private static final Pattern SUCCESSOR = Pattern.compile("GENERATION=([0-9]{1,9}),CN=(.*)");

  public static Subject of(X509Certificate certificate) {
    String text = certificate.getSubjectX500Principal().getName(X500Principal.RFC2253, KEYWORDS);
    Matcher name = SUCCESSOR.matcher(text);
    return name.matches()
        ? new Subject(name.group(2), Integer.parseInt(name.group(1)))
        : new Subject(text.replaceFirst("^CN=", ""), 0);
  }
}
