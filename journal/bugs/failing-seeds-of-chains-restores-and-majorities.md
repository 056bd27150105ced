# Five failing seeds of `73aef984`

None was a loss or a wrong answer. Three causes were in the product, and one in the simulated operator. Each test below failed before its fix.

## 730000577, and 731000417 with `--sharing`: a form that was abandoned and fetched again

One seed lacked an alarm, and in the other a node never became ready. Both traces show one chained file that is created, filled and deleted every 6 s.

Its reference was retracted, and every copy of the file or of the reference was damaged, so no node could rebase. A node gives up such a form after 5 s without progress.
A payload is withheld only while a form names it, so the form then looked obtainable again. The node fetched the same chunks from a peer's partial copy, and each counted as progress.
The timeout of a lost payload never ended.

| Option | Result |
|---|---|
| Keep the reference withheld while the transfer lasts | Not built. It misses forms that need each other, and a reference that another file keeps |
| Count only chunks that the transfer has never had as progress | Not built. It ends the timeout, but not the downloads |
| Return to an abandoned form only for a peer that holds the payload (chosen) | Such a peer is a real holder, so no alarm is due |

Test: `a_wiped_node_raises_the_alarm_for_a_lost_payload_whose_link_is_retracted`.

## 730000911: a channel after a restore

The oracle said that the node had served a version, which it had not. Its pool was deleted before it held the channel's files, and it fetched them for the deleted pool.
A restore then arrived with a move of the channel. The node held the previous version, but still followed the rule for a channel without a served version: only the current one.
Readers would have waited for the new files.

That rule exists because readers may have got any current version meanwhile. A deleted pool has no readers, so the oracle's bound is right: the sequence number that was current at the deletion.
The node now keeps that number. Excusing the case in the oracle was the alternative.

Test: `serves_the_version_that_was_current_at_the_deletion_after_a_restore_and_a_move`.

## 731000290 with `--sharing`: superseded members returned over wire 5

Five nodes ran, and counted ten members. The first guess was that new nodes had not replaced their predecessors. They had, but floods carried those predecessors over wire 5, where they are only down.
The receiver inferred replacements among them, which raises their incarnations, and flooded them back over wire 5. They then outranked the superseded entries.

The previous release keeps one entry for each address, so it would have dropped them. The simulation imitates it with this release's state machine, which keeps all. So the cycle was seen only there.
Roots and repairs on such a link already covered one entry for each address, and floods now do too.

Treating every down entry from wire 5 as superseded, if it was before, would hide a member that had refuted its replacement.

Test: `a_flood_on_a_link_of_wire_5_omits_a_member_that_another_outranks_at_its_address`.

## 730000439: the operator counted a member twice

Clones and wiped disks had left 5 of 10 node ids, so the nodes were right to wait. A new node had replaced a member whose clone was down at another address. That member therefore stays in the directory.
The operator modelled only the majority of the remembered members, in which a new node stands for the one at its address. It now also models the majority of the whole directory, as
[the catch-up](../../docs/internals/gossip.md#catch-up) requires, from the disks alone.

Test: `a_new_node_stands_for_no_member_that_is_down_at_another_address`, which also checks that no start is declared without the clone.

## SIGTERM in random seeds: an announcement without its member count

No random seed had run a handover, a shutdown or a measurement of the disk. With the fault `termination`, 17 of the first 40 seeds failed `ValidMessage`.
A link that opened after the announcement got the node's entry in `Members`, which cannot encode the count of remembered members. A wait for the fleet needs that count to tell whether the stopped nodes can restart.
The entry now takes the same path as every other, and a sample omits stopped members.

Test: `a_link_that_opens_after_the_announcement_gets_the_count_of_remembered_members`.

## 841140 with `--sharing`, on `c7e53012`: a waiting rollback dropped a plain push

This one was a wrong version. A node served a plain push, and missed the records that moved it to a slot and replaced it there. It then stored a rollback that selects it in that slot.
Any such write ends the push's implicit slot, but the rollback waited for the missed records. So no slot showed the push, and the node started a version without it.

| Option | Result |
|---|---|
| The push stands in as the slot's predecessor | Not built. If the slot has a contribution, the node cannot tell whether the missed move precedes it |
| The implicit slot stays until the rollback is published | Not built. It delays nothing, but a version's slots and the oracle would have to follow it |
| No version until the move arrives or the rollback is published (chosen) | It delays the pool's other writes on that node, which the README lists |

Test: `a_waiting_rollback_drops_no_plain_push_whose_move_has_not_arrived`.

## 741000181 with `--chains`: the oracle expected a retracted link to be repaired

A pool's base was lost, so a node's chained link could not be decoded. Peers had that link in its canonical form, and the oracle therefore counted the node's transfer as a leak.
But the link was retracted, and `RetractedLinkWithheld` forbids them to send it. For such a link, only the node's own copy now counts.

## Open

- 840090 has [since been fixed](failing-seeds-of-ties-and-successors.md).
- 841079 with `--sharing`, on `c7e53012`: one shared merge ran for over 5 s, during which a peer lost power and a second partition began. It is not diagnosed, and has since taken another course.
- 742000039: a node keeps 2.4 MB that the oracle counts against its limit of 2 MB. It is not diagnosed.
