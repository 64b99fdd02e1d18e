package obligo.engine.session;

import java.util.List;
import obligo.engine.parallel.Workers;

/** All that holds for sessions holds too while the nodes' workers code their messages. */
class SessionsWithWorkersTest extends SessionsTest {
  @Override
  Workers workers() {
    return new Workers() {
      @Override
      public int count() {
        return 4;
      }

      @Override
      public int leastWork() {
        return 0;
      }

      @Override
      public void runAll(List<Runnable> tasks) {
        tasks.reversed().forEach(Runnable::run);
      }
    };
  }
}
