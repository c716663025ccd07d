//! The choice of heights at which no group depends on a later block of another one.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::{Certificate, Digest, GroupId};

/// A header that certifies a slice: its group and its body digest.
pub(crate) type Dependency = (GroupId, Digest);

/// A block at which the cut can lie.
pub(crate) struct Candidate {
    pub certificate: Option<Certificate>,
    pub dependencies: Vec<Dependency>,
}

/// The blocks of one group between two fresh heights. All first heights were read before any second one.
#[derive(Default)]
pub(crate) struct Window {
    /// The dependencies of the blocks between the checkpoint and the first candidate.
    pub earlier_dependencies: BTreeSet<Dependency>,
    pub candidates: Vec<Candidate>,
}

/// Returns the lowest candidates that include all their dependencies. Returns `None` if a slice could come from a candidate
/// without naming a known header: that of a block without a certificate, or of a descendant of a handover.
/// A frozen state is no cut either, because only the next protocol version continues it.
pub(crate) fn select_cut(windows: &[&Window]) -> Option<Vec<Certificate>> {
    let mut indices = BTreeMap::<Dependency, usize>::new();
    for (group, window) in (0..).zip(windows) {
        for (index, candidate) in window.candidates.iter().enumerate() {
            let certificate = candidate
                .certificate
                .as_ref()
                .filter(|certificate| certificate.header.handover.is_none() && !certificate.header.is_frozen())?;
            indices.insert((GroupId(group), certificate.header.compute_body_digest()), index);
        }
    }
    let mut cut = vec![0; windows.len()];
    let mut pending = Vec::from_iter(
        windows.iter().flat_map(|window| window.earlier_dependencies.iter().chain(&window.candidates[0].dependencies)),
    );
    while let Some(dependency @ (group, _)) = pending.pop() {
        if let Some(&index) = indices.get(dependency).filter(|index| **index > cut[group.to_index()]) {
            let previous_index = std::mem::replace(&mut cut[group.to_index()], index);
            let added = &windows[group.to_index()].candidates[previous_index + 1..=index];
            pending.extend(added.iter().flat_map(|candidate| &candidate.dependencies));
        }
    }
    windows.iter().zip(cut).map(|(window, index)| window.candidates[index].certificate.clone()).collect()
}

#[cfg(test)]
mod tests {
    use ssc_types::{Header, Height};

    use super::*;

    fn build_window(dependencies: &[&[(u16, Height)]]) -> Window {
        let build_header = |height| Header { height, ..Header::default() };
        let build_dependency = |&(group, height)| (GroupId(group), build_header(height).compute_body_digest());
        let candidates = (10..).zip(dependencies).map(|(height, dependencies)| Candidate {
            certificate: Some(Certificate { header: build_header(height), signature: Default::default() }),
            dependencies: dependencies.iter().map(build_dependency).collect(),
        });
        Window { candidates: candidates.collect(), ..Window::default() }
    }

    #[test]
    fn cut_follows_dependencies_transitively_and_needs_every_header() {
        let first = build_window(&[&[(1, 9), (7, 11)], &[(2, 11)], &[], &[(1, 11)]]);
        let second = build_window(&[&[(0, 12)], &[]]);
        let mut third = build_window(&[&[], &[], &[]]);
        let cut = select_cut(&[&first, &second, &third]).unwrap();
        assert_eq!(Vec::from_iter(cut.iter().map(|certificate| certificate.header.height)), [12, 10, 11]);
        third.candidates[2].certificate = None;
        assert_eq!(select_cut(&[&first, &second, &third]), None);
    }
}
