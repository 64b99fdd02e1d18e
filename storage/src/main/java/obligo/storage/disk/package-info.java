/** One replica's files: its log, its snapshot and its archive, and their repair after damage. */
package obligo.storage.disk;
