//! Checks the state files on a disk against their names, without the store's own verification.

use ssc_store::FileSystem;
use ssc_types::{Digest, ReplicaId};

use super::{Property, Violation, require};

/// Returns the digest of the state file `data`, or `None` if its chunk list does not match its content.
fn compute_file_digest(data: &[u8]) -> Option<Digest> {
    let (data_before_size, chunk_bytes) = data.split_last_chunk()?;
    let content_length = u64::from_le_bytes(*data_before_size.last_chunk()?);
    let (content, chunk_list) = data.split_at_checked(content_length as usize)?;
    let chunks = content.chunks((u32::from_le_bytes(*chunk_bytes) as usize).max(1));
    let hashes: Vec<u8> = chunks.flat_map(|chunk| *blake3::hash(chunk).as_bytes()).collect();
    chunk_list.starts_with(&hashes).then(|| Digest(blake3::hash(chunk_list).into()))
}

fn read_file(disk: &impl FileSystem, name: &str) -> std::io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut data = vec![0; file.get_length()? as usize];
    file.read_at(0, &mut data).map(|()| data)
}

/// Checks every state file of a disk whose contents no fault has altered. A failing disk may hide files.
pub fn check_state_files(replica: ReplicaId, disk: &impl FileSystem) -> Result<(), Violation> {
    for name in disk.list_files().unwrap_or_default() {
        if let Some(expected) = name.strip_prefix("state-")
            && let Ok(data) = read_file(disk, &name)
        {
            let is_intact = compute_file_digest(&data).is_some_and(|digest| digest.to_string() == expected);
            require!(is_intact, Property::Durability, "the file {name} of replica {replica} does not match its name");
        }
    }
    Ok(())
}

/// Returns the name of a file on `disk` that contains `bytes`.
pub fn find_file_with_bytes(disk: &impl FileSystem, bytes: &[u8]) -> Option<String> {
    disk.list_files().expect("the disk faults have ended").into_iter().find(|name| {
        let data = read_file(disk, name).expect("the disk faults have ended");
        data.windows(bytes.len()).any(|window| window == bytes)
    })
}
