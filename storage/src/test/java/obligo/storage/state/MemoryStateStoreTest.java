package obligo.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import obligo.state.Changes;
import obligo.state.MemoryStateStore;
import obligo.state.StateStore;
import obligo.state.Table;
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
