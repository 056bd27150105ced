# Who may retract and resubmit

On fe223f3, a team that pushed another team's bytes could retract them, a write token could resubmit what an admin had retracted, and
an admin's resubmission took the entry from its team.

**One owner.** The team of the prevailing add, which the listing shows, is the only one that may retract. A duplicate's timestamp is
above that add's, so a slow clock cannot take a contribution. Requiring every pusher's consent was rejected: any team could then block
the owner's retraction by pushing its bytes. A retraction still removes every copy (promise 30).

**An admin's retraction** adds a second record, which restricts resubmission. The retraction's `team` cannot show the role, since an
admin may belong to the owner's team. A new kind of retraction would be one record instead of two, but every reader of retractions would
have to know both kinds. For tombstones of fe223f3, a team that never pushed the bytes counts as an admin.

**Limit.** The entry node checks rights against the records that it has, so that every tombstone stays valid. Two teams that push the
same bytes on two sides of a partition each own them until the heal. Promise 43 had the wider, unstated limit of any duplicate.
