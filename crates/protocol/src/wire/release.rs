//! How a node names the program that it runs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::PROTOCOL_VERSION;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The version that `mergemesh --version` prints.
    pub name: Arc<str>,
    /// The highest wire version that the release speaks. On a link, the highest that both ends speak.
    pub wire_version: u32,
}

impl Release {
    pub fn get_current() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), wire_version: PROTOCOL_VERSION }
    }
}
