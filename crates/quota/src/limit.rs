//! A limit with dynamic thresholds: an account may hold a multiple of what is still free. One account
//! alone gets most of the capacity, and busy accounts converge to equal shares as their requests end.

use std::{collections::HashMap, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode};
use parking_lot::Mutex;

use crate::Account;

/// An account may hold this many times the free shared capacity, so a busy one leaves a fifth of it.
const THRESHOLD_FACTOR: usize = 4;
/// The reserve for accounts' first requests, as a divisor of `max_share`. With 128 writes it is 32,
/// about one for each team of a large lab.
const RESERVE_DIVISOR: usize = 4;
/// The part of the reserve that only admins and removals may take, as a divisor.
const PRIORITY_DIVISOR: usize = 4;

#[derive(Default)]
struct Usage {
    total: usize,
    /// Without the accounts that hold nothing.
    by_account: HashMap<Account, usize>,
}

/// Refuses instead of queueing, so that a client can fail over at once.
pub struct FairLimit {
    usage: Arc<Mutex<Usage>>,
    max_share: usize,
    resource_name: &'static str,
}

/// Returns its amount to the limit when it is dropped.
pub struct Permit {
    usage: Arc<Mutex<Usage>>,
    account: Account,
    amount: usize,
}

impl FairLimit {
    /// One account alone can hold `max_share`, and all together 1.5 times that.
    pub fn new(max_share: usize, resource_name: &'static str) -> Self {
        Self { usage: Arc::default(), max_share, resource_name }
    }

    pub fn acquire_permit(&self, account: &Account) -> Result<Permit, ApiError> {
        self.acquire_amount(account, 1)
    }

    /// An `amount` above `max_share` takes that whole share, so that it is not refused forever.
    pub fn acquire_amount(&self, account: &Account, amount: usize) -> Result<Permit, ApiError> {
        let amount = amount.min(self.max_share);
        Permit::acquire(&self.usage, account, amount, |held, total| {
            let Self { max_share, resource_name, .. } = self;
            (!self.is_admitted(account, held, total, amount)).then(|| {
                format!(
                    "{max_share} {resource_name}: it holds {held}, and others hold {}",
                    total - held
                )
            })
        })
    }

    fn is_admitted(&self, account: &Account, held: usize, total: usize, amount: usize) -> bool {
        let shared_capacity = self.max_share + self.max_share.div_ceil(THRESHOLD_FACTOR);
        if held > 0 {
            let free = shared_capacity.saturating_sub(total + amount);
            return held + amount <= self.max_share.min(THRESHOLD_FACTOR * free);
        }
        let mut reserve = self.max_share.div_ceil(RESERVE_DIVISOR);
        if !account.is_admin && !account.is_removal {
            reserve -= reserve.div_ceil(PRIORITY_DIVISOR);
        }
        total + amount <= shared_capacity + reserve
    }
}

/// Shares disk space, whose free size changes for other reasons too.
#[derive(Default)]
pub struct SpaceLimit(Arc<Mutex<Usage>>);

impl SpaceLimit {
    /// An account's first request is admitted, and so is one that exceeds `free_size`: the allocation
    /// itself then frees space or reports the full disk.
    pub fn acquire_space(
        &self,
        account: &Account,
        size: u64,
        free_size: u64,
    ) -> Result<Permit, ApiError> {
        Permit::acquire(&self.0, account, size as usize, |held, _| {
            let max_share = free_size.checked_sub(size)?.saturating_mul(THRESHOLD_FACTOR as u64);
            (held > 0 && held as u64 + size > max_share).then(|| {
                format!("{max_share} bytes of disk space for incomplete uploads: it holds {held}, and needs {size} more")
            })
        })
    }
}

impl Permit {
    /// `describe_excess` gets the account's usage and the total, and describes a share that they exceed.
    fn acquire(
        shared_usage: &Arc<Mutex<Usage>>,
        account: &Account,
        amount: usize,
        describe_excess: impl FnOnce(usize, usize) -> Option<String>,
    ) -> Result<Self, ApiError> {
        let mut usage = shared_usage.lock();
        let held = usage.by_account.get(account).copied().unwrap_or(0);
        if let Some(share) = describe_excess(held, usage.total) {
            let team = &account.team;
            let message =
                format!("team {team} is at its share of this node, which is at most {share}");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        usage.total += amount;
        usage.by_account.insert(account.clone(), held + amount);
        Ok(Self { usage: shared_usage.clone(), account: account.clone(), amount })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total -= self.amount;
        let Some(held) = usage.by_account.get_mut(&self.account) else { return };
        *held -= self.amount;
        if *held == 0 {
            usage.by_account.remove(&self.account);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;
    use crate::create_account;

    fn acquire_all(limit: &FairLimit, account: &Account) -> Vec<Permit> {
        iter::from_fn(|| limit.acquire_permit(account).ok()).collect()
    }

    #[test]
    fn leaves_capacity_for_other_teams_and_then_for_admins_and_removals() {
        let limit = FairLimit::new(128, "writes");
        let permits: Vec<_> =
            (0..40).map(|team| acquire_all(&limit, &create_account(team))).collect();
        let counts: Vec<_> = permits.iter().map(Vec::len).collect();
        assert_eq!(counts[..5], [128, 25, 5, 1, 1]);
        assert_eq!(counts.iter().sum::<usize>(), 184);

        let admin = Account { is_admin: true, ..create_account(0) };
        let mut priority_permits = acquire_all(&limit, &admin);
        assert_eq!(priority_permits.len(), 1);
        for team in 0..40 {
            let removal = Account { is_removal: true, ..create_account(team) };
            priority_permits.extend(acquire_all(&limit, &removal));
        }
        assert_eq!(priority_permits.len(), 8);

        drop((permits, priority_permits));
        let usage = limit.usage.lock();
        assert_eq!((usage.total, usage.by_account.len()), (0, 0));
    }

    #[test]
    fn converges_to_equal_shares_although_the_first_team_retries_first() {
        let limit = FairLimit::new(128, "writes");
        let accounts = ["first", "second", "third"].map(create_account);
        let mut permits = accounts.each_ref().map(|account| acquire_all(&limit, account));
        for index in (0..accounts.len()).cycle().take(1000) {
            permits[index].pop();
            for (permits, account) in permits.iter_mut().zip(&accounts) {
                permits.extend(acquire_all(&limit, account));
            }
        }
        let counts = permits.each_ref().map(Vec::len);
        assert!(counts.iter().all(|count| (47..=52).contains(count)), "{counts:?}");
    }

    #[test]
    fn leaves_a_fifth_of_the_free_space_to_other_teams() {
        let (limit, mut permits) = (SpaceLimit::default(), Vec::new());
        let acquire_10 =
            |team, free_size| limit.acquire_space(&create_account(team), 10, free_size);
        while let Ok(permit) = acquire_10("heavy", 100 - 10 * permits.len() as u64) {
            permits.push(permit);
        }
        assert_eq!(permits.len(), 8);
        assert!(acquire_10("other", 10).is_ok());
    }

    #[test]
    fn counts_amounts_and_names_the_usage() {
        let limit = FairLimit::new(64, "bytes");
        let acquire_16 = |team| limit.acquire_amount(&create_account(team), 16);
        let _permits = ["a", "a", "a", "a", "b"].map(|team| acquire_16(team).unwrap());
        let message = acquire_16("a").err().unwrap().message;
        assert!(message.ends_with("64 bytes: it holds 64, and others hold 16"), "{message}");
    }
}
