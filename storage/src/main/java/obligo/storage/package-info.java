/** The journal and the verdict log, on Apache Ratis. */
package obligo.storage;
