//! Runs one export or import on a blocking thread. The node handles a bounded part at a time, and a temporary file holds the rest.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use thicket_core::{
    BundleError, BundleImport, BundleKeys, BundleReader, ExportSummary, HeldOrigin, Instant, MAX_BUNDLE_BYTES, ServerId,
};
use tokio::runtime::Handle;

use super::{BundleProgress, Bundles};
use crate::driver::SqliteNode;
use crate::mutex::lock_mutex;
use crate::web::format_text;

const HEADER_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Transfer(Bundles);

impl Drop for Transfer {
    fn drop(&mut self) {
        *lock_mutex(&self.0.progress) = None;
    }
}

/// Writes all that is read from `input` to `copy`.
struct CopyingReader<'a, R> {
    input: R,
    copy: &'a File,
}

impl<R: Read> Read for CopyingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.copy.write_all(&buffer[..length]).map(|()| length)
    }
}

impl Transfer {
    /// Returns `None` while another one exists.
    pub fn begin(state: Bundles) -> Option<Self> {
        let mut progress = lock_mutex(&state.progress);
        if progress.is_some() {
            return None;
        }
        *progress = Some(BundleProgress { phase: "bundle.starting".to_owned(), done_count: 0, total_count: 0 });
        drop(progress);
        Some(Self(state))
    }

    fn set_progress(&self, phase: &str, (done_count, total_count): (u64, u64)) {
        *lock_mutex(&self.0.progress) = Some(BundleProgress { phase: phase.to_owned(), done_count, total_count });
    }

    /// Returns once the writes of `operation` are durable.
    fn call_node<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SqliteNode, Instant) -> T + Send + 'static,
    ) -> Result<T> {
        Ok(Handle::current().block_on(self.0.context.node.call(operation))?)
    }

    /// The file has no name, so nothing remains of it after a crash.
    fn create_temporary_file(&self) -> Result<File> {
        tempfile::tempfile_in(&self.0.context.config.data_directory).context("cannot create a file in data_directory")
    }

    pub fn export_bundle(&self, recipient: ServerId, includes_acknowledged: bool) -> Result<(File, ExportSummary)> {
        let mut export = loop {
            match self.call_node(move |node, now| node.begin_bundle_export(now, recipient, includes_acknowledged))? {
                Err(BundleError::MissingHeader) => self.set_progress("bundle.waiting", (0, 0)),
                result => break result?,
            }
            std::thread::sleep(HEADER_POLL_INTERVAL);
        };
        let mut file = self.create_temporary_file()?;
        loop {
            self.set_progress("bundle.exporting", export.get_progress());
            let result;
            (result, export) = self.call_node(|node, now| (node.export_bundle_part(now, &mut export), export))?;
            let Some(bytes) = result? else { break };
            file.write_all(&bytes).context("cannot write the bundle to data_directory")?;
        }
        file.rewind()?;
        Ok((file, export.get_summary()))
    }

    /// Returns the size of the bundle.
    fn verify_bundle(&self, keys: BundleKeys, input: impl Read, expected_bytes: u64) -> Result<u64, BundleError> {
        let mut reader = BundleReader::open(keys, input)?;
        while reader.read_part()?.is_some() {
            self.set_progress("bundle.verifying", (reader.get_offset(), expected_bytes));
        }
        Ok(reader.get_offset())
    }

    /// Imports nothing unless all of `upload` is valid. Returns the report in `language`.
    pub fn import_bundle(&self, mut upload: impl Read, expected_bytes: u64, language: &str) -> Result<String> {
        let (keys, mut file) = (self.call_node(|node, _| node.get_bundle_keys())?, self.create_temporary_file()?);
        let result =
            self.verify_bundle(keys.clone(), CopyingReader { input: &mut upload, copy: &file }, expected_bytes);
        // A client that is still sending would get a reset instead of the error.
        io::copy(&mut upload.take(MAX_BUNDLE_BYTES), &mut io::sink()).ok();
        let byte_count = result?;
        file.rewind()?;
        let (mut reader, mut import) = (BundleReader::open(keys, BufReader::new(file))?, BundleImport::default());
        while let Some(part) = reader.read_part()? {
            self.set_progress("bundle.importing", (reader.get_offset(), byte_count));
            let result = self.call_node(|node, now| node.import_bundle_part(now, &mut import, part).map(|()| import));
            import = result.and_then(|result| Ok(result?)).context("the import has stopped; it can be repeated")?;
        }
        let (roster, BundleImport { new_count, duplicate_count, .. }) = (self.0.context.node.get_roster(), import);
        let exporter = roster.get_server_name(reader.get_exporter());
        tracing::info!(exporter, new_count, duplicate_count, "imported a bundle");
        let format_line = |key, parameters: &[(&str, &str)]| format_text(language, key, parameters) + "\n";
        let (number, duplicates) = (new_count.to_string(), duplicate_count.to_string());
        let mut report = format_line(
            "bundle.import_summary",
            &[("number", &number), ("camp", &exporter), ("duplicates", &duplicates)],
        );
        let held_origins = self.call_node(|node, now| node.list_held_origins(now))??;
        for &HeldOrigin { origin, held_count, missing_count } in &held_origins {
            let (camp, number, missing) =
                (roster.get_server_name(origin), held_count.to_string(), missing_count.to_string());
            report += &format_line("bundle.held", &[("number", &number), ("camp", &camp), ("missing", &missing)]);
        }
        if !held_origins.is_empty() {
            report += &format_line("bundle.held_hint", &[]);
        }
        Ok(report)
    }
}
