//! The encoding of the file `members`: the list that every release has, and then which of its
//! members have announced their shutdown.

use std::sync::Arc;

use mergemesh_protocol::{Identity, Member};

/// The identity, incarnation, down mark and wire version.
type Entry = (Identity, u64, Option<u64>, u32);

pub(crate) fn encode_members(members: &[Arc<Member>]) -> postcard::Result<Vec<u8>> {
    let split_member = |member: &Arc<Member>| {
        let Member { identity, incarnation, down_at_ms, wire_version, has_stopped } =
            Member::clone(member);
        ((identity, incarnation, down_at_ms, wire_version), has_stopped)
    };
    let lists: (Vec<Entry>, Vec<bool>) = members.iter().map(split_member).unzip();
    postcard::to_stdvec(&lists)
}

pub(crate) fn decode_members(bytes: &[u8]) -> Option<Vec<Arc<Member>>> {
    let (entries, trailing_bytes) = postcard::take_from_bytes::<Vec<Entry>>(bytes).ok()?;
    let mut stop_flags =
        postcard::from_bytes::<Vec<bool>>(trailing_bytes).unwrap_or_default().into_iter();
    let create_member = |(identity, incarnation, down_at_ms, wire_version)| {
        let has_stopped = stop_flags.next().unwrap_or(false);
        Arc::new(Member { identity, incarnation, down_at_ms, wire_version, has_stopped })
    };
    Some(entries.into_iter().map(create_member).collect())
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;

    use super::*;

    #[test]
    fn keeps_announced_shutdowns_and_reads_a_file_without_them() {
        let identity =
            Identity { node_id: Hash([7; 32]), address: "a:1".into(), region: "eu".into() };
        let running = Member { wire_version: 4, ..Member::new(identity, 5) };
        let stopped = Member { down_at_ms: Some(9), has_stopped: true, ..running.clone() };
        let members = [running, stopped].map(Arc::new);
        assert_eq!(decode_members(&encode_members(&members).unwrap()).unwrap(), members);

        let earlier_file = vec![(Hash([7; 32]), "a:1", "eu", 5_u64, None::<u64>, 4_u32)];
        let bytes = postcard::to_stdvec(&earlier_file).unwrap();
        assert_eq!(decode_members(&bytes).unwrap(), members[..1]);
    }
}
