package obligo.engine.session;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import obligo.protocol.Peers;
import org.jspecify.annotations.Nullable;

/** What an owner asks and cancels while the settler has the sessions, on another thread. */
final class HeldCalls {
  private final Queue<Runnable> calls = new ArrayDeque<>(0);
  private boolean isHolding;

  boolean isHolding() {
    return isHolding;
  }

  /** Holds calls back during some tasks, and then makes them in their order. */
  void during(Runnable tasks) {
    isHolding = true;
    tasks.run();
    isHolding = false;
    while (!calls.isEmpty()) {
      calls.remove().run();
    }
  }

  /** Makes a call now, unless calls are being held. */
  void make(Runnable call) {
    if (isHolding) {
      calls.add(call);
    } else {
      call.run();
    }
  }

  /** Holds an asking. The result can be cancelled at any time. */
  Peers.Inquiry hold(Supplier<Peers.Inquiry> asking) {
    var held = new HeldInquiry();
    calls.add(() -> held.asked = asking.get());
    return held;
  }

  private final class HeldInquiry implements Peers.Inquiry {
    private Peers.@Nullable Inquiry asked;

    @Override
    public void cancel() {
      if (asked == null) {
        calls.add(this::cancel);
      } else {
        asked.cancel();
      }
    }
  }
}
