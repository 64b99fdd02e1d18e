package obligo.verdicts;

import java.util.function.BooleanSupplier;

/**
 * The start of a hub whose process has not yet seen its partition at work. A restore is only a
 * copying of files, so any such start may follow one.
 *
 * @param nonce a fresh random number
 * @param mayGoOn asked at each step, once the partition has all its versions
 * @param whenChecked runs, on the hub's thread, once the partition may go on
 */
public record ColdStart(long nonce, BooleanSupplier mayGoOn, Runnable whenChecked) {
  public ColdStart(long nonce, Runnable whenChecked) {
    this(nonce, () -> true, whenChecked);
  }
}
