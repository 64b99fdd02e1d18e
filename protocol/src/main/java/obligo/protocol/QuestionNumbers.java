package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Numbers the questions of one batch, in the order in which they come. */
final class QuestionNumbers {
  private final List<Question> all = new ArrayList<>(2);
  private final IntArrayList byRow = new IntArrayList();

  private final Object2IntOpenHashMap<Question> numbers = new Object2IntOpenHashMap<>(0);

  /** Numbers the rows that it has not seen, of the first so many. */
  void follow(Question[] rows, int size) {
    while (byRow.size() < size) {
      byRow.add(numberOf(rows[byRow.size()]));
    }
  }

  int numberOf(Question question) {

    int known = numbers.getOrDefault(question, -1);
    return known >= 0 ? known : append(question);
  }

  private int append(Question question) {
    numbers.put(question, all.size());
    all.add(question);
    return all.size() - 1;
  }

  Question addRow(int number) {
    byRow.add(number);
    return all.get(number);
  }

  /** Whether numbering the rows' questions as they come would give the same list. */
  boolean areImplied() {
    int seen = 0;
    for (int row = 0; row < byRow.size() && ofRow(row) <= seen; row++) {
      seen = Math.max(seen, ofRow(row) + 1);
    }
    return seen == all.size();
  }

  int ofRow(int row) {
    return byRow.getInt(row);
  }

  List<Question> all() {
    return all;
  }
}
