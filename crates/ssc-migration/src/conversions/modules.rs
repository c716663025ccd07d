//! The access of namespaces to modules, which versions 1 and 2 gave to all.

use anyhow::Result;
use ssc_store::StateTree;
use ssc_types::{Bytes, Caller, ImportPlan, PublicKey, Registry, ServiceName, StateRead, StateWrite};

use super::visit_table;

const SERVICE_TABLE: u8 = 0x02;
const METADATA_TABLE: u8 = 0x50;
const IMPORT_TABLE: u8 = 0x56;
const MODULE_ACCESS_TABLE: u8 = 0x59;

/// The start of the metadata: the controllers with their grantors, and the ID of the previous module.
type MetadataPrefix = (Vec<(Caller, Option<PublicKey>)>, Option<u64>);

fn grant_module(tree: &mut StateTree, module_id: u64, name: &ServiceName) {
    let key = [&[MODULE_ACCESS_TABLE], &module_id.to_be_bytes()[..], name.get_namespace().as_bytes()].concat();
    tree.put(&key, Bytes::new());
}

/// Gives the namespace of each service access to its current and its previous module, and that of each staged import to its module.
pub fn grant_modules(tree: &mut StateTree, _: &Registry) -> Result<()> {
    visit_table(tree, IMPORT_TABLE, |tree, entry| {
        let ((_, _, module_id), _) = postcard::take_from_bytes::<(ImportPlan, u64, u64)>(&entry.value)?;
        grant_module(tree, module_id, &str::from_utf8(&entry.key[1..])?.parse()?);
        Ok(())
    })?;
    visit_table(tree, SERVICE_TABLE, |tree, entry| {
        let name: ServiceName = str::from_utf8(&entry.key[1..])?.parse()?;
        let ((service_id, module_id), _) = postcard::take_from_bytes::<(u64, u64)>(&entry.value)?;
        let mut module_ids = vec![module_id];
        if let Some(metadata) = tree.get(&[&[METADATA_TABLE], &service_id.to_be_bytes()[..]].concat())? {
            let ((_, previous_module_id), _) = postcard::take_from_bytes::<MetadataPrefix>(&metadata)?;
            module_ids.extend(previous_module_id);
        }
        module_ids.into_iter().for_each(|id| grant_module(tree, id, &name));
        Ok(())
    })
}
