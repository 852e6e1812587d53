//! The part of the node's interface that exports and imports bundles. Each call does a bounded part, so other inputs can come between.

use crate::bundle::{BundleError, BundleExport, BundleKeys, BundlePart};
use crate::engine::{BundleImport, HeldOrigin};
use crate::message::ServerId;
use crate::node::Node;
use crate::storage::{Storage, StorageError};
use crate::time::Instant;

/// Like any other output, the result of a call is valid only if the next [`Self::commit`] succeeds.
impl<S: Storage + 'static> Node<S> {
    /// Plans a bundle with the stored messages for `recipient`. Unless `includes_acknowledged`, it omits those that `recipient` has
    /// reported. An export counts as no copy of a message.
    pub fn begin_bundle_export(
        &mut self,
        now: Instant,
        recipient: ServerId,
        includes_acknowledged: bool,
    ) -> Result<BundleExport, BundleError> {
        self.apply_timed_input(now, |engine, store| engine.begin_export(store, recipient, includes_acknowledged))?
    }

    /// Returns the next bytes of the file, or `None` after its end.
    pub fn export_bundle_part(
        &mut self,
        now: Instant,
        export: &mut BundleExport,
    ) -> Result<Option<Vec<u8>>, BundleError> {
        let federation = self.config.federation.clone();
        self.apply_timed_input(now, |engine, store| export.write_part(&federation, &mut engine.logs, store))?
    }

    pub fn get_bundle_keys(&self) -> BundleKeys {
        BundleKeys(self.config.clone())
    }

    /// Stores and shows what `part` has. Any parts of any bundles can be imported in any order, and repeatedly.
    pub fn import_bundle_part(
        &mut self,
        now: Instant,
        import: &mut BundleImport,
        part: BundlePart,
    ) -> Result<(), StorageError> {
        self.apply_timed_input(now, |engine, store| engine.import_part(now, store, import, part))
    }

    /// Lists the origins of which messages wait for earlier ones.
    pub fn list_held_origins(&mut self, now: Instant) -> Result<Vec<HeldOrigin>, StorageError> {
        self.apply_timed_input(now, |engine, store| engine.list_held_origins(store))
    }
}
