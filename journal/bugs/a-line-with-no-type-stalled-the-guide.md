# One line with no type stalled a node under the guide's shipper

A model that tested input at e2d2d397 gave it as a lead.

**Cause.** Such a line gets status 400, the guide's syslog-ng sends a refused post for ever, and a source seals nothing meanwhile. Services often log other messages among their events.

**Fix.** The guide's shipper sends only the lines that have the member `event`. The source still refuses a line with no type, and `status` names it. To pass over it would make every verdict false in silence if `type` pointed at the wrong member.

**Test.** None in the build, which has no syslog-ng. The guide was run with such a line, with and without the filter.
