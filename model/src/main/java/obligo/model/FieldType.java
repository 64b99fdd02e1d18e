package obligo.model;

/** How an event keeps a field. See {@link DeclaredType} for the rest of its declaration. */
public enum FieldType {
  INT,
  TEXT,
  BOOL,
  UUID,
  NODE
}
