package obligo.model;

/** The type of a declared field. */
public enum FieldType {
  INT,
  TEXT,
  BOOL,
  UUID,
  NODE
}
