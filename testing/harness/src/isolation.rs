//! Private namespaces, so that a run's firewall rules and mounts affect nothing else.

use std::{
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result};
use rustix::{
    mount::{MountPropagationFlags, mount_change},
    process::{getegid, geteuid},
    thread::{UnshareFlags, unshare_unsafe},
};

use crate::command::run_command;

static HAS_PRIVATE_NAMESPACES: AtomicBool = AtomicBool::new(false);

pub fn has_private_namespaces() -> bool {
    HAS_PRIVATE_NAMESPACES.load(Ordering::Relaxed)
}

/// Moves this process into new network and mount namespaces. It must have only one thread.
pub fn enter_namespaces() -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    let mut flags = UnshareFlags::NEWNET | UnshareFlags::NEWNS;
    flags.set(UnshareFlags::NEWUSER, !user.is_root());
    // SAFETY: `flags` does not contain `FILES`.
    unsafe { unshare_unsafe(flags) }
        .context("cannot create namespaces; that needs root or unprivileged user namespaces")?;
    if !user.is_root() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE)?;
    HAS_PRIVATE_NAMESPACES.store(true, Ordering::Relaxed);
    run_command(Command::new("ip").args(["link", "set", "lo", "up"]))
        .context("a network namespace needs `ip`, from the package iproute2")
        .map(drop)
}
