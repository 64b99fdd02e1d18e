package obligo.flink;

/** Never serialised by Flink, since the sink is chained to the rule. */
public record Verdict(int node, int epoch, int hold, boolean met) {
  static Verdict of(Step hold, boolean met) {
    return new Verdict(hold.node(), hold.epoch(), hold.hold(), met);
  }
}
