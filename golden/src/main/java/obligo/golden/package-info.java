/**
 * Golden files and the mark of a known bug, for the tests of other modules. It depends on none of
 * them, and is not shipped.
 */
package obligo.golden;
