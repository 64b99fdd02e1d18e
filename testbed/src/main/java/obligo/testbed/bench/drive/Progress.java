package obligo.testbed.bench.drive;

import java.util.Locale;
import obligo.cli.report.Report;
import obligo.testbed.bench.check.Findings;

/**
 * How a driver stands after some seconds.
 *
 * @param worstDelayMs among the verdicts of the last second
 * @param steady the steady part so far, for this driver's machines alone
 */
public record Progress(int second, Findings findings, long worstDelayMs, Report steady) {
  public String line() {
    return String.format(
        Locale.ROOT,
        "%3d s  %,d met  %,d broken  %d wrong  worst delay %d ms  %s",
        second,
        findings.met(),
        findings.broken(),
        findings.wrong() - findings.missing(),
        worstDelayMs,
        steady.baseline().events() == 0 || steady.traffic().messages() == 0
            ? "warming up"
            : steady.shares());
  }
}
