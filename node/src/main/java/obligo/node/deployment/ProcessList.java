package obligo.node.deployment;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;

/** A deployment's processes, in their order, which can also be found by name. It never changes. */
final class ProcessList extends AbstractList<ProcessSpec> implements RandomAccess {
  private final List<ProcessSpec> all;
  private final Map<String, ProcessSpec> byName = new HashMap<>();

  private ProcessList(List<ProcessSpec> processes) {
    all = List.copyOf(processes);
    all.forEach(process -> byName.putIfAbsent(process.name(), process));
  }

  static ProcessList of(List<ProcessSpec> processes) {
    return processes instanceof ProcessList indexed ? indexed : new ProcessList(processes);
  }

  Optional<ProcessSpec> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  @Override
  public ProcessSpec get(int index) {
    return all.get(index);
  }

  @Override
  public int size() {
    return all.size();
  }
}
