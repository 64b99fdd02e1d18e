package obligo.storage.raft;

import java.lang.reflect.Field;

/** Reaches the private fields of Ratis 3.3.0. Another version fails at once, and says why. */
final class RatisFields {
  private RatisFields() {}

  static Object get(Object owner, String name) {
    return get(owner.getClass(), owner, name);
  }

  /** The same for a field that a superclass declares. */
  static Object get(Class<?> declaring, Object owner, String name) {
    try {
      return field(declaring, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw missing(name, e);
    }
  }

  static void set(Object owner, String name, Object value) {
    try {
      field(owner.getClass(), name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw missing(name, e);
    }
  }

  private static Field field(Class<?> declaring, String name) throws NoSuchFieldException {
    Field field = declaring.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static LinkageError missing(String name, ReflectiveOperationException cause) {
    return new LinkageError("this version of Ratis has no field " + name, cause);
  }
}
