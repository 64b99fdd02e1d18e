package obligo.cli.report;

import obligo.node.report.ProcessReport;

/**
 * What the monitor's processes sent each other.
 *
 * @param messages of both kinds, heartbeats and replies included
 * @param copyBytes among the replicas of one journal or partition
 * @param crossSiteBytes of both kinds, that went from one site to another
 */
public record Traffic(long messages, long monitoringBytes, long copyBytes, long crossSiteBytes) {
  public static final Traffic ZERO = new Traffic(0, 0, 0);

  /** Where sites are not told apart. */
  public Traffic(long messages, long monitoringBytes, long copyBytes) {
    this(messages, monitoringBytes, copyBytes, 0);
  }

  public static Traffic of(ProcessReport report) {
    return new Traffic(
        report.monitoring().messages() + report.copy().messages(),
        report.monitoring().bytes(),
        report.copy().bytes(),
        report.monitoring().crossSiteBytes() + report.copy().crossSiteBytes());
  }

  public Traffic plus(Traffic other) {
    return new Traffic(
        messages + other.messages,
        monitoringBytes + other.monitoringBytes,
        copyBytes + other.copyBytes,
        crossSiteBytes + other.crossSiteBytes);
  }

  public Traffic minus(Traffic other) {
    return plus(
        new Traffic(
            -other.messages, -other.monitoringBytes, -other.copyBytes, -other.crossSiteBytes));
  }
}
