package obligo.cli.alert;

/** Where the manual says what to do about each alert. */
final class Runbook {
  private Runbook() {}

  static String sectionFor(String alertName) {
    return switch (alertName) {
      case "ObligoRuleBroken" -> "docs/runbook.md#a-rule-is-broken";
      case "ObligoNodeStalled", "ObligoLogStalled" ->
          "docs/runbook.md#verdicts-are-late-or-have-stopped";
      case "ObligoLedgersSilent" -> "docs/runbook.md#a-node-ends-no-epochs";
      case "ObligoEventsLate" -> "docs/runbook.md#events-arrive-late";
      case "ObligoLedgerAhead" -> "docs/runbook.md#a-clock-is-wrong";
      case "ObligoUnreachable", "ObligoAlerterRefused", "ObligoCursorRefused" ->
          "docs/runbook.md#alerts-or-metrics-have-stopped";
      default -> "docs/runbook.md";
    };
  }
}
