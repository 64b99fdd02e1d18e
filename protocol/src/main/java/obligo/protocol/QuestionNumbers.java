package obligo.protocol;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Numbers the questions of one batch, in the order in which they come. */
final class QuestionNumbers {
  private final List<Question> all = new ArrayList<>(2);
  private final IntArrayList byRow = new IntArrayList();

  /** It has the first so many questions. */
  private final Object2IntOpenHashMap<Question> numbers = new Object2IntOpenHashMap<>(0);

  private int hashed;

  /** Numbers the rows that it has not seen, of the first so many. */
  void follow(Question[] rows, int size) {
    while (byRow.size() < size) {
      byRow.add(numberOf(rows[byRow.size()]));
    }
  }

  int numberOf(Question question) {
    for (; hashed < all.size(); hashed++) {
      numbers.put(all.get(hashed), hashed);
    }
    int known = numbers.getOrDefault(question, -1);
    return known >= 0 ? known : append(question);
  }

  int append(Question question) {
    all.add(question);
    return all.size() - 1;
  }

  Question addRow(int number) {
    byRow.add(number);
    return all.get(number);
  }

  int ofRow(int row) {
    return byRow.getInt(row);
  }

  List<Question> all() {
    return all;
  }
}
