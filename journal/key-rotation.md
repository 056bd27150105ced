# Keys that change on a running fleet

## The problem

One secret authenticated links and signed tokens, and a node read it once. Replacing it stopped the fleet and invalidated every token at once.
Any node's key file created admin tokens. SIGHUP, which operators send after renewing a certificate, ended the process.

## Decisions

**The key file lists several keys; the first is used and all are accepted.** A second setting for accepted keys was considered. It needs a restart to add, and
two files cannot be replaced atomically. With one key the handshake and the file are those of d9e2014f.

**Links are renewed one at a time in step 2.** Three designs were considered, and only the last was built:

- Close the old key's links at step 3. Every link of a node would end together, and its writes would be refused until it had dialed again.
- Prove the new key on the open connection. Without a binding to the TLS session, a holder of the old key could relay the proof. It also needs a new message.
- Close each connection on which the node presented its former key, about one a second, and count those that remain. To the protocol this is a lost link, which
  the simulation already covers. Step 3 then closes only the connections of nodes that missed step 2.

**One rule for a reload and for a start: the file must still list the key last used.** That refuses a skipped step and another fleet's file, and allows undoing step 2.
A node that was down for the whole rotation cannot be told from a directory of another fleet, so it needs `--previous-key-fingerprint`.

**The `fleet` label stays the fingerprint of the key in use.** The fleet id would be constant, but an unfinalized fleet has none. While step 2 runs, the alerts compare two groups
separately, so `RotationStalled` reports a step 2 that lasts 30 minutes.

**A reload applies all files or none.** Replacing a certificate and its key takes two writes, and a signal between them must not install half.

**Tokens of a signing key are EdDSA JSON Web Tokens**, through `jsonwebtoken` and `aws-lc-rs`, which were already dependencies. Each key is tried only with its own algorithm. Revocations
name token ids and teams, so they apply to every key.

`x509-parser` read the expiry first, but changed the features of `num-traits` and `displaydoc` and added 13 crates. `x509-cert` adds 6 and changes none.

## Evidence

The system test `keys::the_key_and_the_certificates_change_under_load_without_a_failed_command` runs `push --wait fleet` and `pull` at each of 3 nodes, each command with one URL.
A lost link costs most at that size, since a write needs both peers. No larger fleet was rotated.
