package obligo.testbed.bench.drive;

import java.util.List;
import obligo.language.RuleSet;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.bench.plan.Schedule;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;

/** The synthetic workload. It is made as it runs, and each verdict is checked as it comes. */
public record GeneratedWorkload(Meridian meridian, Phases phases) implements Workload {
  @Override
  public RuleSet rules() {
    return meridian.rules();
  }

  @Override
  public Description description() {
    Sizing size = meridian.sizing();
    return new Description(
        size.variant().toString(), size.nodes(), size.rate(), size.rules(), size.seed());
  }

  @Override
  public Playback play(Assignment assignment, List<String> named, Schedule schedule) {
    return new Inspection(meridian, phases, named, assignment.owners(), schedule);
  }
}
