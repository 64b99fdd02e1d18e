# The identity of a record

**Problem.** A source's `id` was one pointer, and a repeat was a record with the same id, type and declared fields. So what counts as a repeat changed whenever a field was declared. [W133](bugs/w133-a-record-that-differed-in-an-added-field.md) and its four remainders all came from that, and so did a status 413 for posts that 0.2.0 took.

**Decision.** `id` may be a list of pointers, which with the type alone decide. That needs no digests of members, and the manual uses it. Every pointer must find a value: were a missing one allowed, a misspelt pointer would make different records pass for repeats.

## One pointer

Existing sources have two promises: a record that differs in a declared field is saved, and one that differs only in an undeclared member is not. The plan was to delete the digests of members. Each way to do so breaks one of the two, so none was built.

| option | what breaks |
| --- | --- |
| the id alone decides | two refunds of one order pass for one |
| the fields of the first schema decide | W133 itself |
| the fields that were declared when the first copy was saved | the same, for `repeats_within` after a declaration |
| one digest of all members | a shipper that stamps each try has its resends saved twice |
| keep the post's body, and read it again after a declaration | nothing, but all payload would be stored three times |

So the digests stay for one pointer, and were completed:

- The journal has each member's path too, so a record that lacks a value differs from one that had it. Records of one post nearly all have the same paths, so a list of paths is written once for each post, and a record still costs a byte, and four for each undeclared member.
- A string is digested as decoded, and a number in its shortest plain form. Two strings stay different values even where a field would read them alike, as `"10.0"` and `"10.00"`.
- The limit of 65,536 members is gone. Their memory is charged to the post.

A value's digest has 32 bits. It is compared only between two records with the same 96-bit id on either side of a declaration.

## The status 413

A post was charged 16 MiB for two parsers' buffers once it was longer than 2 MiB, though only one long string can need that. It is now charged by its longest stretch without a quote. By the code's own figures, 45,000 lines with 20 undeclared members were charged about 27 MiB by 0.2.0, 45 MiB with the digests, and 25 MiB now, besides the body.
