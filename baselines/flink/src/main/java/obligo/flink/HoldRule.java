package obligo.flink;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * A hold is captured or released at its settlement node within 30 epochs. Event time is the epoch.
 * Either step may come first, and waits for the other. It relies on an id having one hold, so that
 * a payment costs one timer and is forgotten as soon as it is met.
 */
final class HoldRule extends KeyedProcessFunction<PaymentId, Step, Verdict> {
  private static final long serialVersionUID = 1;
  private static final int DEADLINE_EPOCHS = 30;

  private transient ValueState<List<Step>> waiting;

  @Override
  public void open(OpenContext context) {
    waiting =
        getRuntimeContext().getState(new ValueStateDescriptor<>("waiting", Types.LIST(Step.TYPE)));
  }

  @Override
  public void processElement(Step step, Context context, Collector<Verdict> out) throws Exception {
    List<Step> steps = waiting.value();
    if (steps == null) {
      steps = new ArrayList<>(1);
    }
    for (int place = 0; place < steps.size(); place++) {
      Step other = steps.get(place);
      if (settles(step, other) || settles(other, step)) {
        out.collect(Verdict.of(step.isHold() ? step : other, true));
        steps.remove(place);
        if (steps.isEmpty()) {
          context.timerService().deleteEventTimeTimer(expiry(other));
        }
        keep(steps);
        return;
      }
    }
    steps.add(step);
    keep(steps);
    context.timerService().registerEventTimeTimer(expiry(step));
  }

  @Override
  public void onTimer(long sealed, OnTimerContext context, Collector<Verdict> out)
      throws Exception {
    List<Step> steps = waiting.value();
    if (steps != null) {
      for (Step step : steps) {
        if (step.isHold() && expiry(step) <= sealed) {
          out.collect(Verdict.of(step, false));
        }
      }
      steps.removeIf(step -> expiry(step) <= sealed);
      keep(steps);
    }
  }

  private void keep(List<Step> steps) throws Exception {
    waiting.update(steps.isEmpty() ? null : steps);
  }

  private static boolean settles(Step settlement, Step hold) {
    return hold.isHold()
        && !settlement.isHold()
        && settlement.settler() == hold.settler()
        && settlement.epoch() >= hold.epoch()
        && settlement.epoch() <= expiry(hold);
  }

  /** Once every node has sealed this epoch, the step's partner can no longer come. */
  private static long expiry(Step step) {
    return step.isHold() ? step.epoch() + DEADLINE_EPOCHS : step.epoch();
  }
}
