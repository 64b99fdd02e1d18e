package obligo.sources;

import java.util.List;

/**
 * The ids that a record would have got from leaders that knew fewer of its type's added fields.
 * Such a leader cannot tell two records apart by the others, so it and its successors go by these.
 *
 * @param mayStillLead whether such a leader may yet follow, since the journal has not noted the
 *     fields
 */
public record EarlierIds(List<SourceRecord.Id> ids, boolean mayStillLead) {
  public static final EarlierIds NONE = new EarlierIds(List.of(), false);

  /** What must be saved beside the record's id for such a leader to know a repeat of it. */
  List<SourceRecord.Id> toSave() {
    return mayStillLead ? ids.stream().map(SourceRecord.Id::ofAFullerRecord).toList() : List.of();
  }
}
