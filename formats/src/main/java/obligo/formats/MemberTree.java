package obligo.formats;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * The members of a JSON object that hold some fields, or lead to them. It is not changed once made.
 */
final class MemberTree {
  /**
   * One member.
   *
   * @param number its place among all the members of the tree
   * @param field the place in the list of the field that it holds, or -1 for an object
   */
  record Member(String path, int number, int field, Map<String, Member> inner) {}

  private final Member root = new Member("", -1, -1, new LinkedHashMap<>());
  private final Map<String, Member> byPath = new LinkedHashMap<>();

  MemberTree(List<Field> fields) {
    for (int place = 0; place < fields.size(); place++) {
      add(fields.get(place).name(), place);
    }
  }

  Member root() {
    return root;
  }

  int size() {
    return byPath.size();
  }

  @Nullable Member at(String path) {
    return byPath.get(path);
  }

  private Member add(String path, int field) {
    Member member = byPath.get(path);
    if (member == null) {
      int dot = path.lastIndexOf('.');
      Member outer = dot < 0 ? root : add(path.substring(0, dot), -1);
      member = new Member(path, byPath.size(), field, new LinkedHashMap<>());
      byPath.put(path, member);
      outer.inner.put(path.substring(dot + 1), member);
    }
    return member;
  }
}
