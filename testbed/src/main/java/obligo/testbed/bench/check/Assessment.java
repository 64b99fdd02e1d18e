package obligo.testbed.bench.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whether some verdicts were right, and how long they took.
 *
 * @param checksum of the verdicts that came, where they were checked by their sum
 */
public record Assessment(
    Findings findings, Histograms histograms, List<Late> late, Optional<String> checksum) {

  public Assessment plus(Assessment other) {
    var sum = new Histograms();
    sum.add(histograms);
    sum.add(other.histograms);
    return new Assessment(
        findings.plus(other.findings),
        sum,
        Stream.concat(late.stream(), other.late.stream()).toList(),
        checksum.or(other::checksum));
  }
}
