package obligo.golden;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/**
 * Marks a test of a mechanism that the new core does not have. It is skipped under {@code
 * -Dobligo.core=new}, which runs every other simulated cluster on the new core.
 */
@Target({ElementType.METHOD, ElementType.TYPE})
@Retention(RetentionPolicy.RUNTIME)
@DisabledIfSystemProperty(named = "obligo.core", matches = "new")
public @interface OldCoreOnly {
  /** The mechanism. */
  String value();
}
