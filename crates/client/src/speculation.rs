//! Runs a command on a node's current records while that node synchronizes, which takes a round
//! trip between regions.

use std::{
    future::pending,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, channel::oneshot, future::Shared};

use crate::{Client, ClientError, Freshness};

/// Resolves once a synchronized node has returned the state on which a client speculates.
pub(crate) type Confirmation = Shared<oneshot::Receiver<()>>;

impl Client {
    /// Is equivalent to `run(self, &read_state(self).await?)`, but first starts `run` with the state
    /// that a node has without synchronizing. That call is cancelled unless the same node returns an
    /// equal state after synchronizing.
    ///
    /// Until then, the call's client delays every read that is not [`Freshness::Local`], and the end
    /// of [`Self::push_upload`]. `run` must not write in any other way.
    pub async fn run_speculatively<S: PartialEq, T, E: From<ClientError>>(
        &self,
        read_state: impl AsyncFn(&Self) -> Result<S, ClientError>,
        run: impl AsyncFn(&Self, &S) -> Result<T, E>,
    ) -> Result<T, E> {
        let get_index = |client: &Self| client.preferred_index.load(Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        let client = Self {
            preferred_index: Arc::new(get_index(self).into()),
            confirmation: Some(receiver.shared()),
            ..self.clone()
        };
        let local_client =
            Self { retry_timeout: Duration::ZERO, ..client.with_freshness(Freshness::Local) };
        let mut synchronized_read = pin!(read_state(self));
        let local_state = tokio::select! {
            biased;
            state = &mut synchronized_read => return run(self, &state?).await,
            state = read_state(&local_client) => state,
        };
        let Ok(local_state) = local_state else {
            return run(self, &synchronized_read.await?).await;
        };
        let local_index = get_index(&client);
        let mut attempt = Box::pin(futures::future::maybe_done(run(&client, &local_state)));
        let state = tokio::select! {
            state = &mut synchronized_read => state?,
            () = &mut attempt => synchronized_read.await?,
        };
        // A node that cannot synchronize would only refuse the write later.
        if state != local_state || get_index(self) != local_index {
            drop(attempt);
            return run(self, &state).await;
        }
        let _ = sender.send(());
        attempt.as_mut().await;
        attempt.as_mut().take_output().expect("the attempt has finished")
    }

    /// Returns at once, except in the speculative call of [`Self::run_speculatively`].
    pub(crate) async fn wait_for_confirmation(&self) {
        if let Some(confirmation) = self.confirmation.clone()
            && confirmation.await.is_err()
        {
            pending().await
        }
    }
}
