package obligo.golden;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/**
 * Marks a test that shows a bug of {@code docs/known-issues.md}, or what happens where an
 * assumption of {@code docs/promises.md} fails. The test runs, and the one failure that it names is
 * reported as a skip. Any other failure fails the build, and so does a pass.
 */
@Tag("known-bug")
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id, which its file in {@code journal/bugs/} names too. */
  String value();

  /**
   * The assertion that is expected to fail. This pattern must be found in the name of the project's
   * method that made it, a colon, and its message on one line.
   */
  String fails();

  /** Whether the test may also pass. */
  boolean race() default false;

  /** Turns that failure into a skip, and a pass into a failure. */
  final class ExpectedFailure implements TestExecutionExceptionHandler, AfterTestExecutionCallback {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable thrown)
        throws Throwable {
      KnownBug bug = bugOf(context);
      if (!(thrown instanceof AssertionError)) {
        throw thrown;
      }
      String failure = describe(thrown);
      if (Pattern.compile(bug.fails()).matcher(failure).find()) {
        Assumptions.abort("known bug " + bug.value() + ": " + failure);
      }
      throw new AssertionError("not the known bug " + bug.value() + ", but " + failure, thrown);
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
      if (context.getExecutionException().isEmpty() && !bugOf(context).race()) {
        throw new AssertionError(
            "this test passes, so take away its @KnownBug and its known issue");
      }
    }

    private static KnownBug bugOf(ExtensionContext context) {
      return context.getRequiredTestMethod().getAnnotation(KnownBug.class);
    }

    private static String describe(Throwable failure) {
      String method =
          Arrays.stream(failure.getStackTrace())
              .filter(frame -> frame.getClassName().startsWith("obligo."))
              .map(StackTraceElement::getMethodName)
              .findFirst()
              .orElse("");
      return method + ": " + String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
    }
  }
}
