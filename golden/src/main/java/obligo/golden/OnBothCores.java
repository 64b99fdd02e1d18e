package obligo.golden;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test of the testbed that {@code ./verify} runs a second time with {@code
 * -Dobligo.core=new}, which puts its simulated clusters on the new core.
 */
@Target({ElementType.METHOD, ElementType.TYPE})
@Retention(RetentionPolicy.RUNTIME)
@Tag("both-cores")
public @interface OnBothCores {}
