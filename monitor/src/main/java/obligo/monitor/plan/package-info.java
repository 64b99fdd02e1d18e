/**
 * Compiles rules into what a monitor runs: a formula for each rule, the joins that its atoms need,
 * and the templates of the obligations that travel. Everything here is immutable once it is built.
 */
package obligo.monitor.plan;
