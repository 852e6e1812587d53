//! Posts, requests, cancels and withdraws files during the faults of a case, and then checks what each server has.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use thicket_core::{
    Attachment, Draft, FileDraft, FileFormat, MessageKind, Node, Priority, RoomId, Storage, TimelineEntry,
};

use super::FuzzFailure;
use super::convergence::{POLL_INTERVAL_US, count_disk_losses, get_faults_end_us, has_permanent_outage};
use super::random::{FuzzRng, choose_value};
use super::rooms::commit_operation;
use crate::scenario::{MICROSECONDS_PER_SECOND, convert_seconds_to_us};
use crate::simulator::{Disk, Simulator};

const STEP_COUNT: u64 = 40;
const MAX_FILE_COUNT: usize = 4;
const USER: &str = "amina";
/// After the faults, a requested file has this long. Allowances leave files half of each window.
const TIMEOUT_US: u64 = 20 * 86_400 * MICROSECONDS_PER_SECOND;

struct PostedFile {
    attachment: Attachment,
    content: Vec<u8>,
    room: usize,
    /// The nodes with a saved request.
    readers: BTreeSet<usize>,
    is_withdrawn: bool,
}

impl PostedFile {
    fn get_origin(&self) -> usize {
        self.attachment.file.message.log.origin.0.into()
    }
}

fn build_draft(room: usize, kind: MessageKind) -> Draft {
    let room = RoomId::from_configured_index(room);
    Draft { room, kind, priority: Priority::Normal, user: USER.into(), payload: Default::default() }
}

fn post_file(simulator: &mut Simulator, rng: &mut FuzzRng) -> Result<Option<PostedFile>, FuzzFailure> {
    let rooms = &simulator.get_scenario().rooms;
    let room = rng.random_range(0..rooms.len());
    let Some(&origin) = rooms[room].nodes.choose(rng) else { return Ok(None) };
    let content = Vec::from_iter((0..choose_value(rng, &[1, 200, 1500, 4000])).map(|_| rng.random::<u8>()));
    let file = FileDraft { format: FileFormat::Plain, name: String::new(), content: content.clone() };
    let draft = build_draft(room, MessageKind::FILE);
    let sent = commit_operation(simulator, origin, |core, now| core.send_file(now, draft, file))?;
    let attachment = sent.and_then(|(id, _)| simulator.get_disk(origin).contents.get_message(id)?.get_attachment());
    Ok(attachment.map(|attachment| PostedFile {
        attachment,
        content,
        room,
        readers: BTreeSet::new(),
        is_withdrawn: false,
    }))
}

fn act_on_file(simulator: &mut Simulator, rng: &mut FuzzRng, posted: &mut PostedFile) -> Result<(), FuzzFailure> {
    let (file, members) = (posted.attachment.file, &simulator.get_scenario().rooms[posted.room].nodes);
    let reader = *members.choose(rng).expect("the origin is a member");
    match rng.random_range(0..30) {
        0 => {
            let draft = build_draft(posted.room, MessageKind::WITHDRAWAL);
            let withdraw_file = |core: &mut Node<Disk>, now| core.send_relation(now, draft, file.message);
            posted.is_withdrawn |= commit_operation(simulator, posted.get_origin(), withdraw_file)?.is_some();
        }
        1..5 => {
            commit_operation(simulator, reader, |core, now| Ok(core.cancel_file_request(now, file)?))?;
            posted.readers.remove(&reader);
        }
        _ => {
            let result = commit_operation(simulator, reader, |core, now| core.request_file(now, USER.into(), file))?;
            posted.readers.extend(result.map(|_| reader));
        }
    }
    Ok(())
}

/// Returns whether `node` has the whole file, and fails if that has other content.
fn check_content(simulator: &mut Simulator, node: usize, posted: &PostedFile) -> Result<bool, FuzzFailure> {
    match simulator.call_node(node, |core, now| core.read_file(now, &posted.attachment).ok().flatten())?.flatten() {
        Some(content) if content != posted.content => {
            Err(FuzzFailure::Files(format!("node={node} has other content for {:?}", posted.attachment.file)))
        }
        content => Ok(content.is_some()),
    }
}

/// Only a disk loss of the origin or the reader, a withdrawal or a permanent outage excuses a request.
fn wait_for_readers(simulator: &mut Simulator, posted: &PostedFile, deadline_us: u64) -> Result<(), FuzzFailure> {
    let scenario = simulator.get_scenario();
    let has_kept_disk = |node| count_disk_losses(scenario, node) == 0;
    let is_due = !posted.is_withdrawn && has_kept_disk(posted.get_origin()) && !has_permanent_outage(simulator);
    for &reader in posted.readers.iter().filter(|&&reader| is_due && has_kept_disk(reader)) {
        while !check_content(simulator, reader, posted)? {
            if simulator.get_time_us() > deadline_us {
                let status = simulator.call_node(reader, |core, now| core.get_file_status(now, &posted.attachment))?;
                return Err(FuzzFailure::Files(format!(
                    "node={reader} has {status:?} for {:?}",
                    posted.attachment.file
                )));
            }
            simulator.run_until_time(simulator.get_time_us() + POLL_INTERVAL_US)?;
        }
    }
    Ok(())
}

/// Fails if `node` has shown the withdrawal of `posted`, and still has a chunk of it.
fn check_erasure(simulator: &Simulator, node: usize, posted: &PostedFile) -> Result<(), FuzzFailure> {
    let (file, mut disk) = (posted.attachment.file, simulator.get_disk(node).contents.clone());
    let is_withdrawal = |entry: &TimelineEntry| matches!(entry, TimelineEntry::Message(id, _) if disk.get_message(*id).is_some_and(|message| message.get_target() == Some(file.message)));
    if disk.get_timeline().iter().any(is_withdrawal)
        && disk.read_file_chunks(file).is_ok_and(|chunks| !chunks.is_empty())
    {
        return Err(FuzzFailure::Files(format!("node={node} keeps chunks of the withdrawn {file:?}")));
    }
    Ok(())
}

pub(super) fn run_file_transfers(simulator: &mut Simulator, seed: u64) -> Result<(), FuzzFailure> {
    let (scenario, rng, mut files) = (simulator.get_scenario(), &mut FuzzRng::seed_from_u64(!seed), Vec::new());
    let period_us = convert_seconds_to_us(scenario.duration_s.max(600.0));
    for step in 1..=STEP_COUNT {
        simulator.run_until_time(period_us * step / STEP_COUNT)?;
        if files.is_empty() || files.len() < MAX_FILE_COUNT && rng.random_bool(0.15) {
            files.extend(post_file(simulator, rng)?);
        } else {
            let index = rng.random_range(0..files.len());
            act_on_file(simulator, rng, &mut files[index])?;
        }
    }
    let faults_end_us = get_faults_end_us(scenario).max(period_us) + POLL_INTERVAL_US;
    simulator.run_until_time(faults_end_us)?;
    files.iter().try_for_each(|posted| wait_for_readers(simulator, posted, faults_end_us + TIMEOUT_US))?;
    for (node, posted) in (0..scenario.nodes.len()).flat_map(|node| files.iter().map(move |posted| (node, posted))) {
        check_content(simulator, node, posted)?;
        posted.is_withdrawn.then(|| check_erasure(simulator, node, posted)).transpose()?;
        // An open request is repeated now and then, so the federation would not be idle.
        commit_operation(simulator, node, |core, now| Ok(core.cancel_file_request(now, posted.attachment.file)?))?;
    }
    Ok(())
}
