package obligo.golden;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that shows a bug of the README's known issues. The test runs, and a failed assertion
 * is reported as a skip. It may also pass, since some of these bugs are races. Any other exception
 * means that the test itself is broken, and fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id, which its file in {@code journal/bugs/} names too. */
  String value();

  /** "old" or "new" if only that core has the bug, so that the test must pass on the other. */
  String core() default "";

  /** Turns the failure into a skip. */
  final class ExpectedFailure implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable thrown)
        throws Throwable {
      KnownBug bug = context.getRequiredTestMethod().getAnnotation(KnownBug.class);
      String core = System.getProperty("obligo.core", "old");
      if (thrown instanceof AssertionError && (bug.core().isEmpty() || bug.core().equals(core))) {
        Assumptions.abort("known bug " + bug.value() + ": " + thrown.getMessage());
      }
      throw thrown;
    }
  }
}
