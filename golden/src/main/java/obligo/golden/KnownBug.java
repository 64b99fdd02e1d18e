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

  /** Turns the failure into a skip. */
  final class ExpectedFailure implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable thrown)
        throws Throwable {
      if (thrown instanceof AssertionError) {
        String id = context.getRequiredTestMethod().getAnnotation(KnownBug.class).value();
        Assumptions.abort("known bug " + id + ": " + thrown.getMessage());
      }
      throw thrown;
    }
  }
}
