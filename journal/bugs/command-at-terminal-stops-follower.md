# A command that used the terminal stopped its follower

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** After `stty` or a read of standard input in `--exec`, the follower hung without a warning, and kept a retracted contribution.
- **Cause.** The command was a background process group of the terminal's session, so SIGTTOU or SIGTTIN stopped it.
- **Fix.** It has its own session, to which job control does not apply.
- **Cost.** It cannot open `/dev/tty`, so a password prompt fails.
- **Test.** `command_at_terminal_stops_follower`.
