//! Waiting until this node, or every node, serves a write.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use mergemesh_api::{
    ApiError, ErrorCode, MAX_WAIT_SECONDS, NodeIdentity, PoolAddress, WaitParameters, WaitResult,
    WaitScope, get_unix_time_ms,
};
use mergemesh_protocol::{
    Identity, Lag, Loss, Outcome, QueryResult, QueryScope, SilentMember, WaitTarget,
};
use mergemesh_types::{ContributionSet, Hash};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    Condition, Question, decode_rows,
    members::{ProcessKey, get_process_key},
};
use crate::{Node, PublishedVersion};

/// A record can decide a condition without a publication, which would wake the waiter.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node delays a negative answer, so that one flood usually covers a write's spread.
const ROUND_DURATION: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A write that was just acknowledged elsewhere usually arrives within this time, without a flood.
const GOSSIP_DELAY: Duration = Duration::from_millis(500);
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn convert_identity(identity: Identity) -> NodeIdentity {
    let Identity { node_id, address, region } = identity;
    NodeIdentity { node_id, address: address.to_string(), region: region.to_string() }
}

/// By process, its identity and whether it serves the write.
type Answers = BTreeMap<ProcessKey, (Identity, bool)>;

/// A node that awaits other members than `member_hashes` name counts as lagging: behind a partition, it may
/// have brought a node up to date that the waiter has yet to learn of. Wire 5 sends no hash.
fn decode_answers(result: &QueryResult, member_hashes: Option<[u64; 2]>) -> Answers {
    let rows = match member_hashes {
        None => Vec::from_iter(decode_rows::<(Identity, bool)>(result).map(|(_, row)| row)),
        Some(hashes) => decode_rows::<(Identity, bool, u64)>(result)
            .map(|(_, (identity, is_served, hash))| (identity, is_served && hashes.contains(&hash)))
            .collect(),
    };
    let mut answers = Answers::new();
    for (identity, is_served) in rows {
        answers.entry(get_process_key(&identity)).or_insert((identity, true)).1 &= is_served;
    }
    answers
}

fn convert_lag(lag: Lag) -> ApiError {
    let is_unknown = matches!(lag, Lag::UnknownWrite(_) | Lag::UnknownContribution(_));
    ApiError::new(if is_unknown { ErrorCode::NotObserved } else { ErrorCode::CatchingUp }, lag)
}

fn create_question(
    pool_id: Hash,
    condition: Condition,
    state_hash: Hash,
    timeout: Duration,
) -> Question {
    match (condition.write.detail, condition.channels) {
        (Some(detail), channels) => {
            Question::ServesWithDetail { pool_id, condition, detail, channels, state_hash, timeout }
        }
        (None, true) => Question::ServesWithChannels { pool_id, condition, state_hash, timeout },
        (None, false) => Question::Serves { pool_id, condition, state_hash, timeout },
    }
}

impl Node {
    /// Fails with `catching_up` or `not_observed` if the condition may hold later.
    fn check_condition(
        &self,
        pool_id: Hash,
        condition: Condition,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        let state = self.read_state();
        let served = state.pools.get(&pool_id).and_then(|versions| versions.get_served());
        let served = served.filter(|version| !version.model.is_corrupt());
        let (version, pool) = served
            .and_then(|it| Some((it, state.core.get_served_pool(pool_id, &it.contributions)?)))
            .ok_or_else(|| {
                ApiError::new(ErrorCode::CatchingUp, "this node does not serve the pool yet")
            })?;
        match condition.get_outcome(&pool) {
            Outcome::Served | Outcome::Superseded => Ok(version.clone()),
            Outcome::Pending(lag) => Err(convert_lag(lag)),
            Outcome::Lost(loss @ Loss::Retracted(_)) => {
                Err(ApiError::new(ErrorCode::Retracted, loss))
            }
            // Only `check_contradiction` has the evidence that no peer's records change this.
            Outcome::Lost(loss) => Err(ApiError::new(ErrorCode::CatchingUp, loss)),
        }
    }

    /// Returns the served version as soon as it satisfies `condition`.
    async fn wait_for_condition(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        loop {
            let publication = pin!(self.0.driver.wait_for_publication());
            match self.check_condition(pool_id, condition) {
                Err(error) if error.code != ErrorCode::Retracted && Instant::now() < deadline => {}
                result => return result,
            }
            let _ = timeout_at(deadline.min(Instant::now() + RECHECK_INTERVAL), publication).await;
        }
    }

    /// Like [`Self::wait_for_condition`], but gives `not_observed` only if the peers confirm it.
    async fn wait_with_evidence(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        match self.wait_for_condition(pool_id, condition, deadline).await {
            Err(error) if error.code == ErrorCode::NotObserved => {
                self.synchronize_records().await?;
                self.check_condition(pool_id, condition)
            }
            result => result,
        }
    }

    /// With `may_precede_removal`, the client may have yet to remove the contribution of `excludes`.
    fn find_loss(
        &self,
        pool_id: Hash,
        condition: Condition,
        may_precede_removal: bool,
    ) -> Option<Loss> {
        let (state, served) = (self.read_state(), ContributionSet::default());
        let pool = state.core.get_served_pool(pool_id, &served)?;
        condition.iter_losses(&pool).find(|loss| match loss {
            Loss::Retracted(_) => false,
            Loss::Live(_) => !may_precede_removal,
            _ => true,
        })
    }

    pub(super) fn answer_may_serve(&self, pool_id: Hash, condition: Condition) -> bool {
        self.find_loss(pool_id, condition, false).is_none()
    }

    /// Returns `conflict` if no acknowledged write can satisfy `condition`: no node that answers has
    /// one, and fewer nodes are silent than a write needs.
    async fn check_contradiction(
        &self,
        pool_id: Hash,
        condition: Condition,
        may_precede_removal: bool,
    ) -> Result<(), ApiError> {
        let find_loss = || self.find_loss(pool_id, condition, may_precede_removal);
        let Some(loss) = find_loss() else { return Ok(()) };
        let is_confirmed = if matches!(loss, Loss::Channel(_)) {
            // The promotion that removes the contribution may be on its way.
            self.synchronize_records().await.is_ok() && find_loss().as_ref() == Some(&loss)
        } else {
            let excludes = condition.excludes.filter(|_| !may_precede_removal);
            let condition = Condition { excludes, ..condition };
            let question = match condition.write.detail {
                Some(detail) => Question::MayServeWithDetail { pool_id, condition, detail },
                None => Question::MayServe { pool_id, condition },
            };
            let result = self.query_fleet(QueryScope::EveryNode, &question, ANSWER_TIMEOUT).await;
            let (answered_ids, answers): (_, Vec<bool>) = decode_rows::<bool>(&result).unzip();
            !answers.contains(&true) && self.read_state().core.covers_every_write(&answered_ids)
        };
        if is_confirmed { Err(ApiError::new(ErrorCode::Conflict, loss)) } else { Ok(()) }
    }

    /// Like [`Self::wait_for_condition`], but fails early if the client has made no such write.
    pub(crate) async fn wait_unless_contradicted(
        &self,
        pool_id: Hash,
        condition: Condition,
        may_precede_removal: bool,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        let check_later = async {
            sleep(GOSSIP_DELAY).await;
            self.check_contradiction(pool_id, condition, may_precede_removal).await
        };
        tokio::select! {
            result = self.wait_with_evidence(pool_id, condition, deadline) => result,
            Err(error) = check_later => Err(error),
        }
    }

    /// `cache` has the last result and the record count at that time, since a cutoff reads every record.
    fn compute_state_hash(
        &self,
        pool_id: Hash,
        condition: Condition,
        cache: &mut Option<(usize, Hash)>,
    ) -> Hash {
        let state = self.read_state();
        let (records, pool) = (state.core.get_records(), state.core.get_pools().get_pool(&pool_id));
        cache.take_if(|(record_count, _)| *record_count != records.get_count());
        let compute_entry = || {
            let is_finalized = state.core.is_finalized(6);
            let hash = pool.map(|it| {
                let registers = (&it.contributions, &it.channels);
                condition.compute_state_hash(records, &pool_id, registers, is_finalized)
            });
            (records.get_count(), hash.unwrap_or_default())
        };
        cache.get_or_insert_with(compute_entry).1
    }

    /// Returns this node's identity, whether it serves the write, and the hash of the members that it awaits.
    pub(super) async fn answer_serves(
        &self,
        pool_id: Hash,
        condition: Condition,
        state_hash: Hash,
        timeout: Duration,
    ) -> (Identity, bool, u64) {
        let create_answer = |is_served| {
            (self.0.identity.clone(), is_served, self.read_state().core.hash_awaited_members())
        };
        let (deadline, mut cache) = (Instant::now() + timeout.min(ROUND_DURATION), None);
        // The records come first, so that the version is checked against them.
        while self.compute_state_hash(pool_id, condition, &mut cache) != state_hash {
            if Instant::now() >= deadline {
                return create_answer(false);
            }
            let _ =
                timeout_at(Instant::now() + RECHECK_INTERVAL, self.0.driver.wait_for_publication())
                    .await;
        }
        create_answer(self.wait_for_condition(pool_id, condition, deadline).await.is_ok())
    }

    async fn resolve_wait_target(
        &self,
        pool_id: Hash,
        write_id: Hash,
        deadline: Instant,
    ) -> Result<WaitTarget, ApiError> {
        let resolve_id = || {
            let core = &self.read_state().core;
            let set = &core.get_pools().get_pool(&pool_id)?.contributions;
            WaitTarget::resolve_id(core.get_records(), set, write_id)
        };
        loop {
            if let Some(target) = resolve_id() {
                return Ok(target);
            } else if Instant::now() >= deadline {
                self.synchronize_records().await?;
                return resolve_id().ok_or_else(|| convert_lag(Lag::UnknownWrite(write_id)));
            }
            sleep(RECHECK_INTERVAL).await;
        }
    }

    pub async fn wait_for_write(
        &self,
        address: &PoolAddress,
        parameters: WaitParameters,
    ) -> Result<WaitResult, ApiError> {
        let WaitParameters { includes, weight, excludes, write, holds, channels, scope, .. } =
            parameters;
        let timeout = parameters.timeout.unwrap_or(MAX_WAIT_SECONDS);
        if timeout > MAX_WAIT_SECONDS {
            let message = format!("timeout must be 0 to {MAX_WAIT_SECONDS} seconds, got {timeout}");
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        } else if includes.or(excludes).or(write).or(holds).is_none()
            || includes.is_some() && includes == excludes
        {
            let message = "give includes, excludes, write or holds; the first two must be different contribution ids";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        } else if weight.is_some() && includes.is_none() {
            return Err(ApiError::new(ErrorCode::InvalidParameter, "weight requires includes"));
        }
        let deadline = Instant::now() + Duration::from_secs(timeout);
        let pool_id = self.resolve_pool(address).await?;
        let write = match write {
            Some(write_id) => self.resolve_wait_target(pool_id, write_id, deadline).await?,
            None => WaitTarget::default(),
        };
        let condition = Condition {
            includes,
            weight,
            excludes,
            write,
            holds,
            needs_live_weight: true,
            channels,
        };
        let mut is_served = self.wait_for_node(pool_id, condition, deadline).await?;
        if scope == Some(WaitScope::Fleet) {
            let allow_unreachable = parameters.allow_unreachable;
            return self.wait_for_fleet(pool_id, condition, allow_unreachable, deadline).await;
        } else if is_served && self.needs_evidence(pool_id, condition) {
            is_served = self.synchronize_until(deadline).await
                && self.wait_for_node(pool_id, condition, deadline).await?;
        }
        let lagging = (!is_served).then(|| convert_identity(self.0.identity.clone()));
        Ok(WaitResult {
            complete: is_served,
            serving_count: is_served.into(),
            lagging: lagging.into_iter().collect(),
            unreachable: Vec::new(),
            replaced: self.list_replaced_members(),
        })
    }

    fn list_replaced_members(&self) -> Vec<NodeIdentity> {
        let members = self.read_state().core.list_silent_members([].into_iter());
        let replaced = members.into_iter().filter(|it| it.is_superseded && !it.has_stopped);
        replaced.map(|member| convert_identity(member.identity)).collect()
    }

    /// Returns whether this node's version satisfies `condition` by `deadline`.
    async fn wait_for_node(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<bool, ApiError> {
        match self.wait_unless_contradicted(pool_id, condition, true, deadline).await {
            Err(error) if error.code != ErrorCode::CatchingUp => Err(error),
            result => Ok(result.is_ok()),
        }
    }

    fn needs_evidence(&self, pool_id: Hash, condition: Condition) -> bool {
        let state = self.read_state();
        let pool = state.core.get_pools().get_pool(&pool_id);
        pool.is_none_or(|pool| condition.needs_evidence(&pool.contributions))
    }

    /// Returns whether this node has stored its peers' records by `deadline`.
    async fn synchronize_until(&self, deadline: Instant) -> bool {
        while self.synchronize_records().await.is_err() {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(ROUND_INTERVAL).await;
        }
        true
    }

    /// A silent member counts as lagging until it is marked down, since it may only be slow. Even then
    /// it may serve clients behind a partition, unless it has announced its shutdown.
    fn summarize_answers(&self, answers: &Answers, allow_unreachable: bool) -> WaitResult {
        let behind = answers.values().filter(|(_, is_served)| !is_served);
        let mut lagging = Vec::from_iter(behind.map(|(it, _)| convert_identity(it.clone())));
        let (serving_count, mut unreachable) = ((answers.len() - lagging.len()) as u64, Vec::new());
        let silent = self.read_state().core.list_silent_members(answers.values().map(|(it, _)| it));
        for SilentMember { identity, is_live, .. } in
            silent.into_iter().filter(|it| !it.has_stopped)
        {
            if is_live { &mut lagging } else { &mut unreachable }.push(convert_identity(identity));
        }
        let complete = lagging.is_empty() && (allow_unreachable || unreachable.is_empty());
        WaitResult {
            complete,
            serving_count,
            lagging,
            unreachable,
            replaced: self.list_replaced_members(),
        }
    }

    /// A node's answer relies on its own records. Where those may mislead it, all nodes must also have
    /// this node's records, which then decide.
    async fn wait_for_fleet(
        &self,
        pool_id: Hash,
        condition: Condition,
        allow_unreachable: bool,
        deadline: Instant,
    ) -> Result<WaitResult, ApiError> {
        let wait_for_answers =
            |asked| self.wait_for_answers(pool_id, asked, condition, allow_unreachable, deadline);
        let wait_for_records = || {
            let asked = Condition::for_records(
                self.read_state().core.get_records(),
                &pool_id,
                get_unix_time_ms(),
            );
            wait_for_answers(asked)
        };
        // Without the staging's records, a node takes an earlier replacement for a later one.
        if condition.holds.is_some()
            && let result @ WaitResult { complete: false, .. } = wait_for_records().await?
        {
            return Ok(result);
        }
        let result = wait_for_answers(condition).await?;
        // The previous release confirms some writes that have lost against records which this node lacks.
        if result.complete && condition.has_batch() && !self.read_state().core.is_finalized(7) {
            return wait_for_records().await;
        }
        Ok(result)
    }

    /// Asks the fleet for `asked`. This node counts only if it also satisfies `condition` after the answers.
    async fn wait_for_answers(
        &self,
        pool_id: Hash,
        asked: Condition,
        condition: Condition,
        allow_unreachable: bool,
        deadline: Instant,
    ) -> Result<WaitResult, ApiError> {
        let (mut answers, mut cache) = (Answers::new(), None);
        let mut previous_hash = None;
        loop {
            let state_hash = self.compute_state_hash(pool_id, asked, &mut cache);
            // A node that has served the write need not answer again, unless the records have changed.
            let is_unchanged = previous_hash.replace(state_hash) == Some(state_hash);
            answers.retain(|_, (_, is_served)| *is_served && is_unchanged);
            let timeout = ROUND_DURATION.min(deadline - Instant::now());
            let question = create_question(pool_id, asked, state_hash, timeout);
            let hash_members = || self.read_state().core.hash_awaited_members();
            let is_finalized = self.read_state().core.is_finalized(6);
            let first_hash = is_finalized.then(hash_members);
            let rows =
                self.query_fleet(QueryScope::EveryNode, &question, timeout + ANSWER_TIMEOUT).await;
            answers.extend(decode_answers(&rows, first_hash.map(|hash| [hash, hash_members()])));
            let own_error = self.check_condition(pool_id, condition).err();
            if own_error.is_some() {
                let identity = &self.0.identity;
                answers.insert(get_process_key(identity), (identity.clone(), false));
            }
            let result = self.summarize_answers(&answers, allow_unreachable);
            if result.complete || Instant::now() >= deadline {
                return Ok(result);
            }
            if let Some(error) = own_error.filter(|it| it.code == ErrorCode::Retracted) {
                return Err(error);
            }
            self.check_contradiction(pool_id, condition, true).await?;
            // A failed machine must not use up the account's rate of queries.
            let interval = if result.lagging.is_empty() { ROUND_DURATION } else { ROUND_INTERVAL };
            sleep_until(deadline.min(Instant::now() + interval)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::QueryRow;

    use super::{super::encode_value, *};

    #[test]
    fn an_answer_counts_only_if_its_node_awaits_the_same_members() {
        let node_id = Hash([1; 32]);
        let identity = Identity { node_id, address: "a:1".into(), region: "eu".into() };
        for (value, member_hashes, expected) in [
            (encode_value(&(&identity, true, 7_u64)), Some([7, 8]), true),
            (encode_value(&(&identity, true, 9_u64)), Some([7, 8]), false),
            (encode_value(&(&identity, false, 7_u64)), Some([7, 8]), false),
            (encode_value(&(&identity, true, 9_u64)), None, true),
            (encode_value(&(&identity, true)), None, true),
        ] {
            let result =
                QueryResult { rows: vec![QueryRow { node_id, value }], ..Default::default() };
            let answers = decode_answers(&result, member_hashes);
            assert_eq!(answers[&get_process_key(&identity)].1, expected, "{member_hashes:?}");
        }
    }
}
