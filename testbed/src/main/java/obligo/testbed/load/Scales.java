package obligo.testbed.load;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import obligo.backtest.VirtualCluster;
import obligo.state.MemoryScratch;
import obligo.state.MemoryStateStore;
import obligo.verdicts.shelf.HeapShelfFiles;

/**
 * Weighs what a monitor holds by visiting every object that it can reach, short of the virtual
 * cluster around it. Sizes are those of a node's JVM: headers of 8 bytes, and references of 4.
 * Libraries that do this cannot be told to stop at given objects, only at given classes.
 */
public final class Scales {
  private static final int HEADER_BYTES = 8;
  private static final int REFERENCE_BYTES = 4;
  private static final Map<Class<?>, Integer> PRIMITIVE_BYTES =
      Map.of(
          long.class,
          8,
          double.class,
          8,
          short.class,
          2,
          char.class,
          2,
          byte.class,
          1,
          boolean.class,
          1);

  /** Fields that the JDK keeps closed are weighed, but not followed. */
  private record Shape(long bytes, List<Field> references, boolean outside) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return shapeOf(type);
        }
      };

  private final Set<Object> shared;

  /** What these two monitors both reach is there once here, but once for each process in life. */
  Scales(Object one, Object another) {
    shared = reach(one, _ -> false);
    shared.retainAll(reach(another, _ -> false));
  }

  /** All that one monitor holds, its rules included. */
  public static long bytesReachedFrom(Object root) {
    return reach(root, _ -> false).stream().mapToLong(Scales::bytesOf).sum();
  }

  /** The objects of one class that a monitor holds. */
  public static <T> List<T> reachedFrom(Object root, Class<T> type) {
    return reach(root, _ -> false).stream().filter(type::isInstance).map(type::cast).toList();
  }

  long sharedBytes() {
    return shared.stream().mapToLong(Scales::bytesOf).sum();
  }

  /** Leaves out what is shared. */
  long bytesHeldBy(Object root) {
    return reach(root, shared::contains).stream().mapToLong(Scales::bytesOf).sum();
  }

  private static Set<Object> reach(Object root, Predicate<Object> leftOut) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> unopened = new ArrayDeque<>(List.of(root));
    while (!unopened.isEmpty()) {
      for (Object next : referencesOf(unopened.removeLast())) {
        if (next != null
            && !SHAPES.get(next.getClass()).outside
            && !leftOut.test(next)
            && seen.add(next)) {
          unopened.add(next);
        }
      }
    }
    return seen;
  }

  private static Object[] referencesOf(Object object) {
    if (object instanceof Object[] elements) {
      return elements;
    }
    List<Field> fields = SHAPES.get(object.getClass()).references;
    Object[] references = new Object[fields.size()];
    try {
      for (int i = 0; i < references.length; i++) {
        references[i] = fields.get(i).get(object);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    return references;
  }

  private static long bytesOf(Object object) {
    Class<?> type = object.getClass();
    if (type.isArray()) {
      return arrayBytes((long) Array.getLength(object) * slotBytes(type.getComponentType()));
    }
    return SHAPES.get(type).bytes + (object instanceof String text ? arrayBytes(text.length()) : 0);
  }

  private static Shape shapeOf(Class<?> type) {
    long bytes = HEADER_BYTES;
    List<Field> references = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          bytes += slotBytes(field.getType());
          if (!field.getType().isPrimitive() && field.trySetAccessible()) {
            references.add(field);
          }
        }
      }
    }
    // A store or a shelf in the heap stands for a disk, as a journal there does.
    boolean outside =
        type.getPackageName().equals(VirtualCluster.class.getPackageName())
            || type == MemoryStateStore.class
            || type == MemoryScratch.Saved.class
            || type == HeapShelfFiles.class;
    return new Shape(aligned(bytes), references, outside);
  }

  private static int slotBytes(Class<?> type) {
    return PRIMITIVE_BYTES.getOrDefault(type, REFERENCE_BYTES);
  }

  private static long arrayBytes(long contentBytes) {
    return aligned(HEADER_BYTES + Integer.BYTES + contentBytes);
  }

  private static long aligned(long bytes) {
    return (bytes + 7) & -8;
  }
}
