# Failing seeds of 3b37f70e

The 2,000 seeds from 954000000 pass, and so do the 1,000 from 954500000 with `--sharing --chains`. Of the 300 from 987100000, which ran on an earlier commit, one failed.

| Seed | Check | Cause | State |
|---|---|---|---|
| 987100045 | `NoStarvation` | The oracle. At 41.6 s a client repeats the push of a published payload through node 3, in another form. The node then finds its published file damaged, as is every other copy. It waits 5 s for the missing chunk before it changes to the uploaded file, and its shared merge then waits for peers that still fetch that. Promise 25 allows both waits. The oracle took the payload as held from the upload on, since the disk had an intact file | The first 5 s after the loss do not count while the node has not adopted another file. The product is unchanged |

The tests are `a_push_waits_until_a_node_has_changed_to_the_alternate_copy_of_a_lost_payload`, which runs the seed, and
`an_intact_copy_in_another_form_ends_the_wait_for_a_lost_payload_only_after_a_timeout`, which causes the same state directly and shows that the excuse ends.

**Not built:** a change to the uploaded file at once, which would shorten this wait by 5 s. The timeout keeps a node from alternating between two damaged forms.
