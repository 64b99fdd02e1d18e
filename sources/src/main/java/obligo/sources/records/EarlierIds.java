package obligo.sources.records;

import java.util.List;

/**
 * The ids that a record would have got from leaders that knew fewer of its type's added fields.
 * Such a leader cannot tell two records apart by the others, so it and its successors go by these.
 *
 * @param mayStillLead whether such a leader may yet follow, since the journal has not noted the
 *     fields
 * @param members tell it from records that have the same one of these ids, now or after a later
 *     declaration
 */
public record EarlierIds(List<SourceRecord.Id> ids, boolean mayStillLead, MemberDigests members) {
  public static final EarlierIds NONE = new EarlierIds(List.of(), false, MemberDigests.NONE);

  /** Whether the id is one of these, and the record that was saved with it had other values. */
  public boolean differsFrom(SourceRecord.Id id, MemberDigests.Undeclared itsMembers) {
    int form = ids.indexOf(id);
    return form >= 0 && members.differsFrom(form, itsMembers);
  }

  /** What must be saved beside the record's id for such a leader to know a repeat of it. */
  public List<SourceRecord.Id> toSave() {
    return mayStillLead ? ids.stream().map(SourceRecord.Id::ofAFullerRecord).toList() : List.of();
  }
}
