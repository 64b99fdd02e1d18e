/**
 * Golden files, the mark of a known bug and mutations for fuzzing, for the tests of other modules.
 * It depends on none of them, and is not shipped.
 */
package obligo.golden;
