# A member that was paused repeatedly published no push

- **Found by:** an independent model-run test of shared merges.
- **How it showed:** A member that was stopped for 2.2 s after every 1.3 s of running served none of 4 pushes in 41 s, and stayed ready.
- **Cause:** Since `91516d97`, each pause of the process restarted the 1.5 s in which a member starts no job, whatever the age of its ready writes.
- **Fix:** That wait applies only while every ready write became ready after the last pause. So a write waits for it at most once, and a pause moves no deadline.
- **Test:** `a_process_pause_does_not_move_the_deadline_of_a_ready_write` in `crates/protocol/src/publish/cuts/tests.rs`, and the script `repeatedly_paused_member_never_publishes`.
- **Cost:** A member that is paused with a ready write can start a set that [its cell has left](../slow-members.md), as before `91516d97`.
