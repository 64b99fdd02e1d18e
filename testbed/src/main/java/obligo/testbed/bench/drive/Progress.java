package obligo.testbed.bench.drive;

import java.util.Locale;
import java.util.OptionalLong;
import obligo.cli.report.Report;
import obligo.testbed.bench.check.Findings;

/**
 * How a driver stands after some seconds.
 *
 * @param worstDelayMs among the verdicts of the last second. Empty if they are checked only
 *     afterwards
 * @param steady the steady part so far, for this driver's machines alone
 */
public record Progress(int second, Findings findings, OptionalLong worstDelayMs, Report steady) {
  public String line() {
    return String.format(
        Locale.ROOT,
        "%3d s  %,d met  %,d broken  %s%s",
        second,
        findings.met(),
        findings.broken(),
        worstDelayMs.isEmpty()
            ? ""
            : "%d wrong  worst delay %d ms  "
                .formatted(findings.wrong() - findings.missing(), worstDelayMs.getAsLong()),
        steady.baseline().events() == 0 || steady.traffic().messages() == 0
            ? "warming up"
            : steady.shares());
  }
}
