package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The texts and uuids that one version's rules name. A message can refer to one by its number. They
 * outlive their plan, so that to code an answer never means to compile that again.
 */
public final class Constants {
  private final List<Plan.WideValue> values = new ArrayList<>();
  private final Map<Plan.WideValue, Integer> numbers = new HashMap<>();

  public int size() {
    return values.size();
  }

  public Plan.WideValue get(int number) {
    return values.get(number);
  }

  /** It is -1 for a value that no rule names. */
  public int numberOf(Plan.WideValue value) {
    return numbers.getOrDefault(value, -1);
  }

  List<Plan.WideValue> values() {
    return values;
  }

  void add(Plan.WideValue value) {
    if (numbers.putIfAbsent(value, values.size()) == null) {
      values.add(value);
    }
  }
}
