package obligo.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import obligo.engine.store.Changes;
import obligo.engine.store.MemoryStateStore;
import obligo.engine.store.StateStore;
import obligo.engine.store.Table;
import org.junit.jupiter.api.Test;

class MemoryStateStoreTest extends StateStoreContract {
  private final MemoryStateStore store = new MemoryStateStore();

  @Override
  protected StateStore open() {
    return store.open(monitorThread::add);
  }

  @Test
  void aCrashLosesACommitThatIsNotYetSaved() {
    var changes = new Changes();
    changes.set(Table.INSTANCES, KEY, KEY);
    open().commit(changes, () -> fail("it was said to be saved"));

    StateStore successor = open();
    monitorThread.forEach(Runnable::run);

    assertThat(successor.get(Table.INSTANCES, KEY)).isNull();
  }
}
