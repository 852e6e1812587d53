//! Random changes to one private room, whose messages are delayed for much longer than the simulator's links delay them.

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::*;

const REGRESSION_SEEDS: [u64; 6] = [658, 794, 3951, 12_448, 14_531, 17_025];
const STEP_COUNT: usize = 150;
const ACTOR_COUNT: usize = 4;
/// The timers run this often after the last message, at intervals of 1,000 s.
const QUIET_ROUND_COUNT: usize = 4;
const MAX_MESSAGE_COUNT: usize = 600;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Faults {
    Delays,
    DiskLosses,
    DiskAndKeyLosses,
}

struct SentText {
    id: MessageId,
    origin_view: Room,
}

struct Run {
    cluster: Cluster,
    rng: ChaCha12Rng,
    room: RoomId,
    server_count: usize,
    faults: Faults,
    /// The changes of administrators, each with its author.
    changes: Vec<(UserId, state::RoomState)>,
    /// Each user whom another server has removed, with the remover's state.
    revocations: Vec<(UserId, state::RoomState)>,
    texts: Vec<SentText>,
    /// The users who have left or were removed, and whether an invitation has followed.
    exits: BTreeMap<UserId, bool>,
    appointed_users: BTreeSet<UserId>,
    /// For each exit of an administrator, the remaining ones that its author knew of.
    handovers: Vec<Vec<UserId>>,
    /// The users whose invitation or appointment may be undone.
    uncertain_users: BTreeSet<UserId>,
    steps: Vec<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut cluster, mut rng) = (Cluster::new(), ChaCha12Rng::seed_from_u64(seed));
        let (server_count, is_signed) = (if rng.random_bool(0.2) { 15 } else { ACTOR_COUNT }, rng.random_bool(0.3));
        let invitees = (1..server_count).filter(|&index| index >= ACTOR_COUNT || rng.random_bool(0.6));
        let invitees = Vec::from_iter(invitees.map(|index| get_user(&format!("amina@{index}"))));
        let faults = [Faults::Delays, Faults::Delays, Faults::DiskLosses, Faults::DiskAndKeyLosses][seed as usize % 4];
        let steps = vec![format!("{faults:?} is_signed={is_signed} invitees={invitees:?}")];
        let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
        let room = cluster.commit_plan("amina@0", |directory, store, name| {
            directory.plan_creation(
                store,
                name,
                description,
                invitees,
                RoomOptions { is_signed, ..RoomOptions::default() },
            )
        });
        Self {
            cluster,
            rng,
            room: room.unwrap(),
            server_count,
            faults,
            changes: Vec::new(),
            revocations: Vec::new(),
            texts: Vec::new(),
            exits: BTreeMap::new(),
            appointed_users: [get_user("amina@0")].into(),
            handovers: Vec::new(),
            uncertain_users: BTreeSet::new(),
            steps,
        }
    }

    fn find_view(&self, server: ServerId) -> Option<&Room> {
        self.cluster.servers[usize::from(server.0)].directory.get_table().get_room(self.room).map(|room| &**room)
    }

    fn is_shown(&self, server: ServerId, id: MessageId) -> bool {
        self.cluster.servers[usize::from(server.0)].shown.iter().any(|(message, _)| message.id == id)
    }

    fn draw_user(&mut self) -> UserId {
        let server = ServerId(self.rng.random_range(0..ACTOR_COUNT) as u16);
        UserId { server, name: (*["amina", "jean"].choose(&mut self.rng).unwrap()).into() }
    }

    fn perform_step(&mut self) {
        let (action, target, first_index) =
            (self.rng.random_range(0..20), self.draw_user(), self.cluster.messages.len());
        let candidates = [(); 6].map(|()| self.draw_user());
        let is_administrator =
            |user: &&UserId| self.find_view(user.server).is_some_and(|room| room.is_administrator(user));
        let author = candidates.iter().find(is_administrator).filter(|_| action <= 5).unwrap_or(&candidates[0]).clone();
        let (index, address) = (usize::from(author.server.0), format!("{}@{}", author.name, author.server.0));
        let step = match action {
            0..=3 => self.change_room(author, Change::Invite(target)),
            4 => self.change_room(author, Change::Remove(target)),
            5 => {
                self.change_room(author, Change::SetRole { user: target, role: Role::Administrator, is_granted: true })
            }
            6..=8 => self.change_room(author, Change::Join),
            9..=10 => self.change_room(author, Change::Leave),
            11..=12 => self.cluster.send_text(&address, self.room, "text").ok().map(|message| {
                self.texts
                    .push(SentText { id: message.id, origin_view: self.cluster.get_room(index, self.room).clone() });
                "text".to_owned()
            }),
            13 => {
                self.cluster.now = self.cluster.now.add_seconds(100.0);
                self.run_timers(index);
                Some("timeout".to_owned())
            }
            14 if self.faults != Faults::Delays && self.rng.random_bool(0.3) => {
                self.wipe_server(index);
                Some("wipe".to_owned())
            }
            _ => {
                let end = (0..=first_index).rev().take(8).choose(&mut self.rng).unwrap();
                self.cluster.pass_log(index, target.server, end);
                Some(format!("passes the messages of server {} below {end}", target.server.0))
            }
        };
        let indexes = first_index..self.cluster.messages.len();
        self.steps.extend(step.map(|step| format!("{address}: {step}, sends {indexes:?}")));
    }

    fn change_room(&mut self, author: UserId, change: Change) -> Option<String> {
        let previous = self.find_view(author.server)?.clone();
        self.cluster.change_room(&format!("{}@{}", author.name, author.server.0), self.room, change.clone()).ok()?;
        if previous.has_same_state(self.find_view(author.server)?) {
            return None;
        }
        let exited_user = match &change {
            Change::Remove(user) => Some(user),
            Change::Leave => Some(&author),
            _ => None,
        };
        if exited_user.is_some_and(|user| self.appointed_users.contains(user)) {
            let members = self
                .find_view(author.server)?
                .state
                .list_users()
                .filter(|member| member.is_present() && member.is_named_administrator());
            self.handovers.push(members.map(|member| member.user.clone()).collect());
        }
        if let Change::SetRole { user, .. } = &change {
            self.appointed_users.extend([user.clone(), author.clone()]);
        }
        self.changes.push((author.clone(), self.find_view(author.server)?.state.get_difference(&previous.state)));
        if let Change::Remove(user) = &change
            && user.server != author.server
        {
            self.revocations.push((user.clone(), previous.state.clone()));
        }
        match change.clone() {
            Change::Invite(user) => drop(self.exits.entry(user).and_modify(|is_invited| *is_invited = true)),
            Change::Remove(user) => drop(self.exits.insert(user, false)),
            Change::Leave => drop(self.exits.insert(author, false)),
            _ => {}
        }
        self.record_undone_changes();
        Some(format!("{change:?}"))
    }

    fn has_stayed(&self, user: &UserId) -> bool {
        !self.exits.contains_key(user) && !self.uncertain_users.contains(user)
    }

    /// Records as uncertain each user whom a removed user, or such a user, has invited or appointed without the remover's
    /// knowledge.
    fn record_undone_changes(&mut self) {
        for (administrator, known_state) in &self.revocations {
            let mut authors = BTreeSet::from([administrator.clone()]);
            for (author, difference) in &self.changes {
                let unknown = difference.get_difference(known_state);
                let is_revoked = authors.contains(author);
                for member in unknown.list_users() {
                    let is_grant = member.has_invitation_mark() || member.has_grant(Role::Administrator);
                    if is_revoked && is_grant && member.user != *author {
                        self.uncertain_users.insert(member.user.clone());
                        authors.insert(member.user.clone());
                    }
                }
            }
        }
    }

    /// No user reads a text whose origin knew of an exit that the user's server lacks.
    fn check_readers(&self) -> Result<(), String> {
        for SentText { id, origin_view } in &self.texts {
            for former in origin_view.state.list_users().filter(|member| !member.is_present()) {
                let Some(member) =
                    self.find_view(former.user.server).and_then(|room| room.state.find_member(&former.user))
                else {
                    continue;
                };
                let lacks_exit = former.marks.get_difference(&member.marks).has_active(&marks::MarkKind::EXITS);
                let is_joined = member.get_membership(Access::InviteOnly) == Some(Membership::Joined);
                if lacks_exit && is_joined && self.is_shown(member.user.server, *id) {
                    return Err(format!("{:?} reads message {id}", member.user));
                }
            }
        }
        Ok(())
    }

    /// The first handover leaves no server with a room in which every member acts as administrator.
    fn check_administrators(&self) -> Result<(), String> {
        let is_unadministered = |&server: &ServerId| {
            self.find_view(server).is_some_and(|room| {
                room.has_server(server) && room.get_description().is_some() && !room.state.has_named_administrator()
            })
        };
        let has_successor = matches!(&self.handovers[..], [users] if users.iter().any(|user| self.has_stayed(user)));
        let server = (0..self.server_count as u16).map(ServerId).find(is_unadministered);
        server.filter(|_| has_successor).map_or(Ok(()), |server| Err(format!("{server:?} has no administrator")))
    }

    /// Releasing every message again makes no server send or show anything.
    fn check_replay(&mut self) -> Result<(), String> {
        let count_entries = |cluster: &Cluster| {
            (cluster.messages.len(), cluster.servers.iter().map(|server| server.shown.len()).sum::<usize>())
        };
        let expected = count_entries(&self.cluster);
        for index in 0..self.server_count {
            self.cluster.servers[index]
                .received
                .clone()
                .into_iter()
                .for_each(|other| self.cluster.deliver_message(index, other));
            self.run_timers(index);
        }
        let actual = count_entries(&self.cluster);
        if actual == expected {
            Ok(())
        } else {
            Err(format!("a replay changes the counts of messages from {expected:?} to {actual:?}"))
        }
    }

    fn check_convergence(&self) -> Result<(), String> {
        for server in (0..self.server_count as u16).map(ServerId) {
            let Some(room) = self.find_view(server).filter(|room| room.has_server(server)) else { continue };
            let is_present = |user| room.get_membership(user).is_some_and(Membership::is_reachable);
            if let Some((user, _)) = self.exits.iter().find(|(user, is_invited)| !**is_invited && is_present(user)) {
                return Err(format!("{user:?} is still a member at {server:?}"));
            }
            let differs = |&peer: &ServerId| self.find_view(peer).is_none_or(|other| !other.has_same_state(room));
            if let Some(peer) = room.list_servers().into_iter().find(differs) {
                return Err(format!(
                    "the states differ: {server:?} has {room:?}\n{peer:?} has {:?}",
                    self.find_view(peer)
                ));
            }
            for SentText { id, origin_view } in &self.texts {
                let has_stayed = |member: &member::Member| member.is_present() && self.has_stayed(&member.user);
                if origin_view.state.list_server_members(server).any(has_stayed) && !self.is_shown(server, *id) {
                    return Err(format!("{server:?} lacks message {id}"));
                }
            }
        }
        Ok(())
    }

    /// Delivers all messages and runs the timers, until no server has sent anything for `quiet_round_count` rounds.
    fn synchronize_servers(&mut self, quiet_round_count: usize) -> Result<(), String> {
        let mut quiet_count = 0;
        while quiet_count < quiet_round_count {
            let message_count = self.cluster.messages.len();
            if message_count > MAX_MESSAGE_COUNT {
                return Err("the servers never stop sending".to_owned());
            }
            let mut origins = Vec::from_iter((0..self.server_count as u16).map(ServerId));
            self.cluster.now = self.cluster.now.add_seconds(1000.0);
            for index in 0..self.server_count {
                origins.shuffle(&mut self.rng);
                origins.iter().for_each(|&origin| self.cluster.pass_log(index, origin, message_count));
                self.run_timers(index);
            }
            self.check_readers()?;
            quiet_count = if self.cluster.messages.len() == message_count { quiet_count + 1 } else { 0 };
        }
        Ok(())
    }

    fn run_timers(&mut self, index: usize) {
        let is_own = |&other: &usize| usize::from(self.cluster.messages[other].id.log.origin.0) == index;
        let has_own_messages = !self.cluster.list_missing(index).iter().any(is_own);
        self.cluster.call_directory(index, |directory, now, store| {
            if directory.is_recovering() && has_own_messages {
                directory.finish_recovery(now, store);
            }
            directory.handle_timeout(now, store, || false)
        });
    }

    fn wipe_server(&mut self, index: usize) {
        if self.faults == Faults::DiskAndKeyLosses {
            let private_key = self.rng.random();
            self.cluster.servers[index].private_key = private_key;
            self.cluster.wipe_server(index);
            self.cluster.edit_roster(|roster| {
                roster.replaced_keys.push((ServerId(index as u16), roster.servers[index].public_key));
                roster.servers[index].public_key = derive_public_key(&private_key);
                roster.servers[index].version += 1;
            });
        }
        self.cluster.wipe_server(index);
        self.cluster.call_directory(index, |directory, _, store| directory.handle_rollback(store));
    }

    fn run_to_convergence(&mut self) -> Result<(), String> {
        if self.rng.random_bool(0.7) {
            self.synchronize_servers(1)?;
            self.steps.push(format!("all servers pass the messages below {}", self.cluster.messages.len()));
        }
        for _ in 0..STEP_COUNT {
            self.perform_step();
            self.check_readers()?;
            self.check_administrators()?;
        }
        self.synchronize_servers(QUIET_ROUND_COUNT)?;
        // A record is destroyed if its origin and its recipients all lose their keys.
        if self.faults == Faults::DiskAndKeyLosses {
            Ok(())
        } else {
            self.check_convergence().and_then(|()| self.check_replay())
        }
    }
}

/// `THICKET_FIRST_SEED` and `THICKET_SEED_COUNT` select other seeds.
#[test]
fn concurrent_changes_converge_without_leak_or_loss() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (first_seed, seed_count) = (read_variable("THICKET_FIRST_SEED", 0), read_variable("THICKET_SEED_COUNT", 300));
    let describe_failure = |seed| {
        let mut run = Run::new(seed);
        let cause = run.run_to_convergence().err()?;
        let describe_message =
            |message: &Arc<Message>| format!("{} to {:?}", message.id, message.addressing.recipients);
        let messages = Vec::from_iter(run.cluster.messages.iter().map(describe_message));
        Some(format!("seed {seed}: {cause}\n{}\n{}", run.steps.join("\n"), messages.join("; ")))
    };
    let failures =
        Vec::from_iter((first_seed..first_seed + seed_count).chain(REGRESSION_SEEDS).filter_map(describe_failure));
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
