package obligo.golden;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
  interface Marked {
    @KnownBug(value = "slow", fails = "is late")
    void always();

    @KnownBug(value = "slow", fails = "is late", race = true)
    void sometimes();
  }

  private final KnownBug.ExpectedFailure mark = new KnownBug.ExpectedFailure();

  @Test
  void onlyTheNamedFailureIsASkip() {
    assertThatThrownBy(
            () ->
                mark.handleTestExecutionException(of("always"), new AssertionError("it is\n late")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(
            () ->
                mark.handleTestExecutionException(of("always"), new AssertionError("it is wrong")))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void onlyARaceMayPass() {
    assertThatThrownBy(() -> mark.afterTestExecution(of("always")))
        .isInstanceOf(AssertionError.class);
    assertThatNoException().isThrownBy(() -> mark.afterTestExecution(of("sometimes")));
  }

  /** That method as a test, which has thrown nothing so far. */
  private static ExtensionContext of(String method) {
    return (ExtensionContext)
        Proxy.newProxyInstance(
            Marked.class.getClassLoader(),
            new Class<?>[] {ExtensionContext.class},
            (_, asked, _) ->
                asked.getName().equals("getRequiredTestMethod")
                    ? Marked.class.getMethod(method)
                    : Optional.empty());
  }
}
