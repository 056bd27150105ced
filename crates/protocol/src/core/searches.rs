//! Routes between the searches for holders and the queries that carry them, and fetches the earlier
//! contributions that slots need.

use super::Core;
use crate::{query::SearchOutput, transfer::SearchAction};

impl Core {
    pub(super) fn advance_searches(&mut self) {
        // A received background search must postpone this node's own before the check can start it.
        self.route_search_outputs();
        if self.catch_up.is_complete() && self.transfers.poll_search_check(self.context.now) {
            self.fetch_replaced_payloads();
            let recalled_ids = Vec::from_iter(self.coordinator.iter_recalled_ids());
            let actions = self.transfers.start_due_searches(
                &mut self.context,
                transfer_view!(self),
                recalled_ids.iter(),
            );
            self.route_search_actions(actions);
            self.route_search_outputs();
        }
    }

    fn route_search_outputs(&mut self) {
        while let Some(output) = self.queries.poll_search_output() {
            let (context, view) = (&mut self.context, transfer_view!(self));
            match output {
                SearchOutput::Question { query_id, question } => {
                    let value = self.transfers.answer_search(context.now, view, &question);
                    let node_id = self.peers.get_identity().node_id;
                    self.queries.handle_own_answer(context, view.links, node_id, query_id, value);
                }
                SearchOutput::Finished { query_id, rows }
                    if self.collector.is_backfill_query(query_id) =>
                {
                    let answers = self.transfers.finish_backfill_search(context.now, view, &rows);
                    let (view, down_ids) =
                        (collector_view!(self), self.find_unlinked_members().down_ids);
                    self.collector.finish_backfill_query(view, &answers, &down_ids);
                }
                SearchOutput::Finished { query_id, rows } => {
                    let actions = self.transfers.finish_search(context, view, query_id, &rows);
                    self.route_search_actions(actions);
                }
            }
        }
    }

    pub(super) fn route_search_actions(&mut self, actions: Vec<SearchAction>) {
        for action in actions {
            let (context, links) = (&mut self.context, self.peers.get_links());
            match action {
                SearchAction::StartQuery { query_id, account_id, question } => {
                    self.queries.start_search(context, links, query_id, account_id, question)
                }
                SearchAction::Dial(filter) => self.peers.dial_random_member(context, &filter),
            }
        }
    }

    fn fetch_replaced_payloads(&mut self) {
        let pools = self.records.get_pools();
        for (payload, is_predecessor) in self.publishers.list_replaced_payloads(pools) {
            let is_new = self.transfers.get_blob(&payload.get_payload_id()).is_none();
            if is_predecessor {
                self.transfers.fetch_predecessor(&self.context, transfer_view!(self), payload);
            } else {
                self.transfers.fetch_blob(&self.context, transfer_view!(self), payload);
            }
            // No record needs the payload, so only the collector's check ends its transfer.
            self.release_blobs(is_new.then(|| payload.get_payload_id()));
        }
    }
}
