package obligo.node.security;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The process's mask for the modes of new files. Ratis makes its own files and takes no mode for
 * them, so only the mask can make them private.
 */
public final class Umask {
  private static final int OWNER_ONLY = 0b000_111_111;

  private Umask() {}

  /** From now on, only this process's user can use the files and folders that it makes. */
  @SuppressWarnings("restricted") // Java has no call of its own for this.
  public static void restrictToOwner() {
    Linker linker = Linker.nativeLinker();
    MethodHandle umask =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("umask"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      var _ = (int) umask.invokeExact(OWNER_ONLY);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set the umask", e);
    }
  }
}
